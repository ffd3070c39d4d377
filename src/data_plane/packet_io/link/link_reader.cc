#include "data_plane/packet_io/link/link_reader.h"

namespace ipsecgw {

void LinkReader::add_member(LinkMemberId member, const Endpoint& endpoint) {
  Link& link = links_[make_link_id(member, local_id_)];
  link.sender = member;
  link.endpoint = endpoint;
  if (const auto entry = final_counters_.extract(member)) {
    link.seen_counters = ReplayWindow(entry.mapped());
  }
}

void LinkReader::remove_member(LinkMemberId member) {
  const auto iterator = links_.find(make_link_id(member, local_id_));
  if (iterator == links_.end()) return;
  final_counters_[member] = iterator->second.seen_counters.get_highest_number();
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

Expected<void, DropReason> LinkReader::read_segment(const ReceivedDatagram& datagram) {
  const std::optional<SegmentHeader> header = parse_segment_header(datagram.payload);
  if (!header) return make_unexpected(DropReason::malformed_segment);
  const auto iterator = links_.find(header->link_id);
  if (iterator == links_.end() || iterator->second.endpoint != datagram.source) {
    return make_unexpected(DropReason::unknown_link);
  }
  Link& link = iterator->second;
  if (!link.seen_counters.accept_number(header->counter)) {
    return make_unexpected(DropReason::duplicate_segment);
  }
  const std::uint64_t counter = header->counter;
  const MutableByteSpan body = datagram.payload.subspan(segment_header_size);
  const MutableByteSpan stream = body.subspan(header->continuation_size);
  if (!add_fragment(link,
                    {counter, counter, /*starts_record=*/false, /*ends_segment=*/stream.empty()},
                    body.first(header->continuation_size)) ||
      !read_records(link, counter, stream)) {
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
