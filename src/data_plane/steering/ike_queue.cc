#include "data_plane/steering/ike_queue.h"

#include "shared/common/proto_conversion.h"
#include "shared/packet/ike_header.h"

namespace ipsecgw {

Expected<void, DropReason> IkeQueue::add_datagram(const ReceivedDatagram& datagram,
                                                  bool is_nat_t_port, TimePoint current_time) {
  const ByteSpan payload = datagram.payload.subspan(is_nat_t_port ? non_esp_marker.size() : 0);
  if (payload.size() < ike_header_size) return make_unexpected(DropReason::malformed_ike);

  const auto unit_count = static_cast<std::int64_t>((payload.size() + unit_size - 1) / unit_size);
  if (unit_count_ + unit_count > max_unit_count ||
      !select_limiter(payload).take_tokens(datagram.source.address, current_time, unit_count)) {
    return make_unexpected(DropReason::ike_overload);
  }
  if (datagrams_.empty()) {
    relay_time_ = batch_limiter_.get_available_time();
    batch_limiter_.take_tokens(std::max(current_time, relay_time_));
  }
  unit_count_ += unit_count;
  proto::IkeDatagram& message = datagrams_.emplace_back();
  *message.mutable_peer() = to_proto(datagram.source);
  *message.mutable_gateway() = to_proto(datagram.destination);
  message.set_is_nat_t_port(is_nat_t_port);
  message.set_payload(payload.data(), payload.size());
  return {};
}

// A cookie is the first payload of its request (RFC 7296, section 2.6).
SourceRateLimiter& IkeQueue::select_limiter(ByteSpan message) {
  if (read_big_endian<std::uint64_t>(&message[responder_spi_offset]) != 0) return other_limiter_;
  if (message.size() > unit_size) return large_sa_init_limiter_;
  return message[first_payload_type_offset] == notify_payload_type ? cookie_limiter_
                                                                   : sa_init_limiter_;
}

std::vector<proto::IkeDatagram> IkeQueue::take_datagrams() {
  unit_count_ = 0;
  return std::exchange(datagrams_, {});
}

}  // namespace ipsecgw
