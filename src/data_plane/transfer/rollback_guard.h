// Decides whether the counters that a worker has collected for a tunnel are complete, without
// trusting the store. A store that has returned to an older state names deleted SAs and former
// owners, and repeats epochs. The evidence against that is what workers and their ledgers remember:
//
// - An SA for which no source has counters is new only if it was created after every SA that the
//   target and its predecessors have deleted.
// - Counters are outdated if a source has released them to a worker that the acquire does not name.
#pragma once

#include <span>
#include <vector>

#include "shared/common/identifiers.h"

namespace ipsecgw {

inline constexpr unsigned worker_tag_bits = 24;

// Returns worker_tag_bits of the random identity of worker, which no store can repeat.
[[nodiscard]] std::uint32_t get_worker_tag(const WorkerId& worker);

// The target of a release: its epoch above its worker tag, so that a later one is greater. Zero
// means none.
using Successor = std::uint64_t;

[[nodiscard]] Successor make_successor(Epoch epoch, const WorkerId& worker);

// For one tunnel index on one worker. It must last as long as the Ownership.
class RollbackGuard {
 public:
  // The source.
  void record_deletion(Revision creation_revision);
  [[nodiscard]] Revision get_deletion_watermark() const { return deletion_watermark_; }
  // Returns the latest other successor. The target of a repeated release gets the same result.
  Successor record_release(Successor successor);

  // The target. holders are the worker and its predecessors, which together are the targets of
  // every epoch from first_epoch to epoch. A first_epoch of zero means that it is unknown.
  void start_acquire(Epoch first_epoch, Epoch epoch, std::span<const WorkerId> holders);
  void merge_source_watermark(Revision watermark);
  void merge_source_successor(Successor successor);
  // The sources say nothing about an SA that arrives later.
  void finish_acquire() { acquire_ = {}; }

  // has_counters says that the worker or a source has the SA's counters. A creation_revision of
  // zero means that it is unknown.
  [[nodiscard]] bool can_use_sa(Revision creation_revision, bool has_counters) const;

 private:
  struct Acquire {
    Epoch first_epoch = 0;
    Epoch epoch = 0;
    std::vector<std::uint32_t> holder_tags;
    Revision source_watermark = 0;
    bool has_unknown_successor = false;
  };

  Revision deletion_watermark_ = 0;
  Successor successor_ = 0;
  Successor previous_successor_ = 0;
  Acquire acquire_;
};

}  // namespace ipsecgw
