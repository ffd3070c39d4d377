#include "simulator/ike_monitor.h"

namespace ipsecgw::simulator {
namespace {

// RFC 7296, sections 3.1 and 3.14.
constexpr std::size_t next_payload_offset = 16;
constexpr std::uint8_t encrypted_payload_type = 46;
constexpr std::size_t iv_offset = ike::Header::size + 4;
// RFC 7383, section 2.5.
constexpr std::uint8_t fragment_payload_type = 53;
constexpr std::size_t fragment_iv_offset = iv_offset + 4;

}  // namespace

IkeMonitor::IkeMonitor(Cluster& cluster) : trace_(cluster.trace) {
  cluster.network.add_message_observer([this](const Member& sender, const Member& /*recipient*/,
                                              const proto::ControlMessage& message) {
    if (sender.role == Role::controller && message.has_ike_datagram()) {
      check_message(as_byte_span(message.ike_datagram().payload()));
    }
  });
}

void IkeMonitor::check_message(ByteSpan message) {
  const ike::Header header = ike::parse_header(message).value();
  const ike::IkeSpi spi = header.responder_spi;
  if (header.exchange_type == ike::ExchangeType::ike_intermediate) {
    trace_.count_event("ML-KEM handshake datagrams");
  } else if (header.exchange_type == ike::ExchangeType::ike_followup_ke) {
    trace_.count_event("ML-KEM rekey datagrams");
  }
  const bool is_fragment = message[next_payload_offset] == fragment_payload_type;
  if (!is_fragment && message[next_payload_offset] != encrypted_payload_type) return;
  const auto iv =
      read_big_endian<std::uint64_t>(&message[is_fragment ? fragment_iv_offset : iv_offset]);
  const std::size_t hash = std::hash<std::string_view>()(as_string_view(message));
  if (message_hashes_.try_emplace({spi, iv}, hash).first->second != hash) {
    trace_.report_violation("IKE nonce uniqueness", "IKE SA {:#x} used IV {:#x} for two messages",
                            spi, iv);
  }
}

}  // namespace ipsecgw::simulator
