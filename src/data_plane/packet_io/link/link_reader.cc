#include "data_plane/packet_io/link/link_reader.h"

#include "data_plane/packet_io/direct/aggregate.h"

namespace ipsecgw {

void LinkReader::add_member(LinkMemberId member, const Endpoint& endpoint) {
  Link& link = links_[make_link_id(member, local_id_)];
  link.sender = member;
  link.endpoint = endpoint;
  if (const auto entry = final_counters_.extract(member)) {
    const auto& [segment_counter, steered_counter] = entry.mapped();
    link.seen_counters = ReplayWindow(segment_counter);
    if (steered_counter) link.steered_filter = DuplicateFilter(*steered_counter);
  }
}

void LinkReader::remove_member(LinkMemberId member) {
  const auto iterator = links_.find(make_link_id(member, local_id_));
  if (iterator == links_.end()) return;
  final_counters_[member] = {iterator->second.seen_counters.get_highest_number(),
                             iterator->second.steered_filter.get_highest_counter()};
  links_.erase(iterator);
}

std::span<const ReceivedRecord> LinkReader::read_segments(
    std::span<const ReceivedDatagram> datagrams) {
  records_.clear();
  assembled_count_ = 0;
  for (const ReceivedDatagram& datagram : datagrams) {
    if (const auto result = read_segment(datagram); !result) drops_.count_drop(result.error());
  }
  return records_;
}

LinkReader::Link* LinkReader::find_link(std::uint64_t link_id, const Endpoint& source) {
  const auto iterator = links_.find(link_id);
  return iterator != links_.end() && iterator->second.endpoint == source ? &iterator->second
                                                                         : nullptr;
}

Expected<SteeredPacket, DropReason> LinkReader::read_steered_datagram(
    const ReceivedDatagram& datagram) {
  const ByteSpan payload = datagram.payload;
  if (!has_steered_header(payload)) return make_unexpected(DropReason::malformed_segment);
  Link* link = find_link(read_big_endian<std::uint64_t>(&payload[offsetof(SteeredHeader, link_id)]),
                         datagram.source);
  if (link == nullptr) return make_unexpected(DropReason::unknown_link);
  const auto counter = read_big_endian<std::uint32_t>(&payload[offsetof(SteeredHeader, counter)]);
  const ByteSpan ip_packet = payload.subspan(sizeof(SteeredHeader));
  const bool is_esp = payload[0] == steered_kind_esp;
  const bool is_new = payload[0] == steered_kind_tenant_aggregate && datagram.segment_size == 0
                          ? link->steered_filter.accept_aggregate_part(counter, ip_packet)
                          : link->steered_filter.accept_counter(counter);
  // ESP with a seen counter may be a further part of an aggregate. Its SA rejects duplicates.
  if (!is_new && !is_esp) return make_unexpected(DropReason::duplicate_segment);
  return SteeredPacket{
      .sender = link->sender,
      .is_esp = is_esp,
      .tunnel_index = read_big_endian<std::uint32_t>(payload.data()) & max_tunnel_index,
      .network_uid = read_big_endian<NetworkUid>(&payload[offsetof(SteeredHeader, network_uid)]),
      .ip_packet = ip_packet,
      .segment_size = datagram.segment_size};
}

Expected<void, DropReason> LinkReader::read_segment(const ReceivedDatagram& datagram) {
  const std::optional<SegmentHeader> header = parse_segment_header(datagram.payload);
  if (!header) return make_unexpected(DropReason::malformed_segment);
  Link* link = find_link(header->link_id, datagram.source);
  if (link == nullptr) return make_unexpected(DropReason::unknown_link);
  if (!link->seen_counters.accept_number(header->counter)) {
    return make_unexpected(DropReason::duplicate_segment);
  }
  const std::uint64_t counter = header->counter;
  const MutableByteSpan body = datagram.payload.subspan(segment_header_size);
  const MutableByteSpan stream = body.subspan(header->continuation_size);
  if (!add_fragment(*link,
                    {counter, counter, /*starts_record=*/false, /*ends_segment=*/stream.empty()},
                    body.first(header->continuation_size)) ||
      !read_records(*link, counter, stream)) {
    return make_unexpected(DropReason::malformed_segment);
  }
  return {};
}

bool LinkReader::add_fragment(Link& link, const RecordAssembler::Extent& extent, ByteSpan bytes) {
  if (bytes.empty()) return true;
  if (assembled_count_ == assembled_records_.size()) assembled_records_.emplace_back();
  Bytes& record = assembled_records_[assembled_count_];
  if (!link.assembler.add_fragment(extent, bytes, record, drops_)) return true;
  ++assembled_count_;
  return find_record_end(record) == record.size() && append_record(link, record);
}

bool LinkReader::read_records(Link& link, std::uint64_t counter, MutableByteSpan stream) {
  while (const std::optional<std::size_t> size = find_record_end(stream)) {
    if (!append_record(link, stream.first(*size))) return false;
    stream = stream.subspan(*size);
  }
  return add_fragment(link, {counter, counter, /*starts_record=*/true, /*ends_segment=*/true},
                      stream);
}

bool LinkReader::append_record(const Link& link, MutableByteSpan bytes) {
  ReceivedRecord& record = records_.emplace_back();
  record.sender = link.sender;
  if (parse_record(bytes, record)) return true;
  records_.pop_back();
  return false;
}

}  // namespace ipsecgw
