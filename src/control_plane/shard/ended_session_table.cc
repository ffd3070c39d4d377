#include "control_plane/shard/ended_session_table.h"

#include "control_plane/shard/ike_datagrams.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void EndedSessionTable::add_message(const std::string& payload) {
  constexpr std::size_t overhead_byte_count = 256;
  const Expected<ike::Header> header = ike::parse_header(as_byte_span(payload));
  if (!header) return;
  const auto [entry, is_new] = entries_.try_emplace({header->initiator_spi, header->responder_spi});
  if (is_new) insertion_order_.push_back(entry->first);
  entry->second.payloads.emplace_back(payload.begin(), payload.end());
  entry->second.byte_count += payload.size() + overhead_byte_count;
  byte_count_ += payload.size() + overhead_byte_count;
  while (byte_count_ > max_byte_count) {
    byte_count_ -= entries_.extract(insertion_order_.front()).mapped().byte_count;
    insertion_order_.pop_front();
  }
}

bool EndedSessionTable::answer_request(const ike::Header& header,
                                       const proto::IkeDatagram& datagram) {
  const auto entry = entries_.find({header.initiator_spi, header.responder_spi});
  if (header.is_response || entry == entries_.end() ||
      entry->second.answer_count == max_answer_count) {
    return false;
  }
  ++entry->second.answer_count;
  const ike::Path path = to_ike_datagram(datagram).path;
  for (const Bytes& payload : entry->second.payloads)
    send_ike_datagram(transport_, to_incarnation_id(datagram.frontend()), {path, payload});
  return true;
}

}  // namespace ipsecgw
