#include "data_plane/packet_io/link/record_assembler.h"

#include <algorithm>

#include "data_plane/packet_io/link/link_format.h"

namespace ipsecgw {

bool RecordAssembler::add_fragment(Extent extent, ByteSpan bytes, Bytes& record,
                                   DropCounters& drops) {
  Fragment* fragment = nullptr;
  Fragment* successor = nullptr;
  for (Fragment& candidate : fragments_) {
    if (candidate.bytes.empty()) continue;
    if (candidate.extent.precedes(extent)) fragment = &candidate;
    if (extent.precedes(candidate.extent)) successor = &candidate;
  }
  if (fragment != nullptr) {
    fragment->append_bytes(extent, bytes);
  } else {
    fragment = &allocate_fragment(successor, drops);
    fragment->extent = extent;
    fragment->bytes.assign(bytes.begin(), bytes.end());
  }
  if (successor != nullptr) {
    fragment->append_bytes(successor->extent, successor->bytes);
    successor->bytes.clear();
  }
  const bool is_complete = fragment->extent.starts_record && find_record_end(fragment->bytes);
  if (is_complete) record.swap(fragment->bytes);
  // No record is larger, since its header has a 16-bit size.
  if (is_complete || fragment->bytes.size() > UINT16_MAX) fragment->bytes.clear();
  return is_complete;
}

void RecordAssembler::Fragment::append_bytes(const Extent& next_extent, ByteSpan next_bytes) {
  extent.last_counter = next_extent.last_counter;
  extent.ends_segment = next_extent.ends_segment;
  bytes.insert(bytes.end(), next_bytes.begin(), next_bytes.end());
}

RecordAssembler::Fragment& RecordAssembler::allocate_fragment(const Fragment* kept_fragment,
                                                              DropCounters& drops) {
  const auto fragment = std::ranges::min_element(fragments_, {}, [&](const Fragment& candidate) {
    return std::tuple(!candidate.bytes.empty(), &candidate == kept_fragment,
                      candidate.extent.last_counter);
  });
  if (fragment != fragments_.end() && fragment->bytes.empty()) return *fragment;
  if (fragments_.size() < max_fragment_count) {
    fragments_.reserve(max_fragment_count);  // Keeps pointers to the elements valid.
    return fragments_.emplace_back();
  }
  drops.count_drop(DropReason::incomplete_record);
  return *fragment;
}

}  // namespace ipsecgw
