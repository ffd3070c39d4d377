#include "data_plane/packet_io/link/link_writer.h"

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

void LinkWriter::add_member(LinkMemberId member, const Endpoint& endpoint) {
  const std::size_t segment_size = get_udp_payload_capacity(endpoint.address.get_family(), mtu_);
  links_[member].path = {.endpoint = endpoint,
                         .link_id = make_link_id(local_id_, member),
                         .body_size = segment_size - segment_header_size};
}

MutableByteSpan LinkWriter::reserve_record(LinkMemberId recipient, const LinkRecord& record,
                                           std::size_t payload_size) {
  const auto iterator = links_.find(recipient);
  IPSECGW_CHECK(iterator != links_.end(), "recipient={:x} is not a member",
                static_cast<std::uint64_t>(recipient));
  IPSECGW_CHECK(payload_size <= max_link_payload_size, "payload_size={} exceeds {}", payload_size,
                max_link_payload_size);
  Link& link = iterator->second;
  const std::size_t record_size = get_record_header_size(record) + payload_size;
  if (link.flush_count != flush_count_ || link.burst->free_space.size() < record_size) {
    open_burst(link);
  }
  const MutableByteSpan output = link.burst->free_space.first(record_size);
  link.burst->free_space = link.burst->free_space.subspan(record_size);
  write_record_header(output, record);
  return output.last(payload_size);
}

void LinkWriter::flush_segments() {
  if (used_burst_count_ == 0) return;
  for (std::size_t index = 0; index < used_burst_count_; ++index) append_segments(*bursts_[index]);
  output_.send_batch(segments_);
  segments_.clear();
  used_burst_count_ = 0;
  ++flush_count_;
}

void LinkWriter::open_burst(Link& link) {
  if (used_burst_count_ == bursts_.size()) {
    bursts_.push_back(std::make_unique_for_overwrite<Burst>());
  }
  const std::size_t segment_count = std::min(
      max_gso_segment_count, max_udp_payload_size / (segment_header_size + link.path.body_size));
  link.flush_count = flush_count_;
  link.burst = bursts_[used_burst_count_++].get();
  link.burst->path = link.path;
  link.burst->free_space = std::span(link.burst->stream).first(segment_count * link.path.body_size);
}

void LinkWriter::append_segments(Burst& burst) {
  const ByteSpan stream(burst.stream.data(), burst.free_space.data());
  auto* header = burst.headers.begin();
  std::size_t next_record_offset = 0;
  for (std::size_t offset = 0; offset < stream.size(); offset += burst.path.body_size, ++header) {
    while (next_record_offset < offset) {
      next_record_offset += find_record_end(stream.subspan(next_record_offset)).value();
    }
    const ByteSpan body =
        stream.subspan(offset, std::min(burst.path.body_size, stream.size() - offset));
    const std::size_t continuation_size = std::min(next_record_offset - offset, body.size());
    write_segment_header(*header,
                         {.continuation_size = static_cast<std::uint16_t>(continuation_size),
                          .link_id = burst.path.link_id,
                          .counter = ++segment_count_});
    segments_.push_back({.destination = burst.path.endpoint, .header = *header, .payload = body});
  }
}

}  // namespace ipsecgw
