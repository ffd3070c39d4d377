#include "shared/ledger/transfer_relay.h"

#include "shared/ledger/field_cursor.h"

namespace ipsecgw {
namespace {

constexpr std::size_t address_offset = 19;

}  // namespace

Bytes add_relay_header(const NodeAddress& node, ByteSpan payload) {
  Bytes bytes(relay_header_size + payload.size());
  const ByteSpan address = node.endpoint.address.get_bytes();
  WriteCursor cursor(bytes.data());
  cursor.write_id(node.incarnation);
  cursor.write_integer(node.endpoint.port);
  cursor.write_integer(static_cast<std::uint8_t>(address.size()));
  cursor.write_bytes(address);
  std::ranges::copy(payload, bytes.begin() + relay_header_size);
  return bytes;
}

Expected<NodeMessage, DropReason> remove_relay_header(const NodeMessage& message) {
  if (message.payload.size() < relay_header_size) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  ReadCursor cursor(message.payload.data());
  const auto incarnation = cursor.read_id<IncarnationId>();
  const auto port = cursor.read_integer<std::uint16_t>();
  const bool is_ipv4 = cursor.read_integer<std::uint8_t>() == IpAddress::ipv4_size;
  const std::uint8_t* const bytes = &message.payload[address_offset];
  const IpAddress address = is_ipv4 ? IpAddress::read_ipv4(bytes) : IpAddress::read_ipv6(bytes);
  return NodeMessage{NodeMessageKind::transfer,
                     {incarnation, {address, port}},
                     message.payload.subspan(relay_header_size)};
}

Expected<void, DropReason> relay_transfer(const NodeMessage& message, NodeChannel& channel) {
  if (message.payload.size() > channel.get_max_payload_size()) {
    return make_unexpected(DropReason::packet_too_large);
  }
  ASSIGN_OR_RETURN(const NodeMessage inner, remove_relay_header(message));
  const NodeMessageKind kind = message.kind == NodeMessageKind::claim_to_relay
                                   ? NodeMessageKind::claim_from_relay
                                   : NodeMessageKind::transfer_from_relay;
  channel.queue_message(kind, /*recipient=*/inner.sender,
                        add_relay_header(message.sender, inner.payload));
  channel.flush_messages();
  return {};
}

}  // namespace ipsecgw
