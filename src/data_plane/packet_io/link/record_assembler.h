#pragma once

#include <vector>

#include "shared/common/bytes.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// Joins the fragments of the records that span the segments of one link, in any order of arrival.
// The segments of a record have consecutive counters. Buffers are exchanged and never freed, so it
// stops allocating.
class RecordAssembler {
 public:
  // Beyond this, the fragment with the lowest counter is dropped as DropReason::incomplete_record.
  static constexpr std::size_t max_fragment_count = 16;

  // The position of some contiguous bytes of one record.
  struct Extent {
    std::uint64_t first_counter = 0;
    std::uint64_t last_counter = 0;
    bool starts_record = false;
    bool ends_segment = false;

    [[nodiscard]] bool precedes(const Extent& next) const {
      return ends_segment && !next.starts_record && last_counter + 1 == next.first_counter;
    }
  };

  // Returns whether a record has reached the size in its header, and has then swapped it into
  // record. bytes is not empty.
  [[nodiscard]] bool add_fragment(Extent extent, ByteSpan bytes, Bytes& record,
                                  DropCounters& drops);

 private:
  struct Fragment {
    Extent extent;
    Bytes bytes;  // Empty if the fragment is unused.

    void append_bytes(const Extent& next_extent, ByteSpan next_bytes);
  };

  Fragment& allocate_fragment(const Fragment* kept_fragment, DropCounters& drops);

  std::vector<Fragment> fragments_;
};

}  // namespace ipsecgw
