// The link records that carry the messages of proto/failover.proto.
#pragma once

#include "data_plane/packet_io/link/link_port.h"
#include "proto/failover.pb.h"
#include "shared/common/message_validation.h"

namespace ipsecgw {

// A sender adds no further element to a message of this size, so the last one still fits a record.
inline constexpr std::size_t max_failover_message_size = 12'000;

// Writes nothing if message exceeds a record.
inline void write_failover_message(LinkPort& port, LinkMemberId recipient,
                                   const google::protobuf::Message& message) {
  const std::size_t size = message.ByteSizeLong();
  if (size > max_link_payload_size) return;
  message.SerializeWithCachedSizesToArray(
      port.reserve_record(recipient, {.type = LinkRecordType::failover_message}, size).data());
}

template <typename Message>
[[nodiscard]] Expected<Message, DropReason> parse_failover_message(const ReceivedRecord& record) {
  Message message;
  if (!message.ParseFromArray(record.payload.data(), static_cast<int>(record.payload.size())) ||
      !has_valid_addresses(message)) {
    return make_unexpected(DropReason::unexpected_record);
  }
  return message;
}

}  // namespace ipsecgw
