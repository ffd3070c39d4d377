#include "data_plane/packet_io/link/link_reader.h"

namespace ipsecgw {

void LinkReader::add_member(LinkMemberId member, const Endpoint& endpoint) {
  cached_link_ = nullptr;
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
  cached_link_ = nullptr;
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

void LinkReader::cache_link(std::uint64_t link_id) {
  const auto iterator = links_.find(link_id);
  cached_link_id_ = link_id;
  cached_link_ = iterator != links_.end() ? &iterator->second : nullptr;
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
