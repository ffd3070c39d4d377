// Nodes and front ends that outlive a rollback of the store keep epochs and SAs that it has lost,
// and would ignore its commands. Their marks reveal that, and the cluster then starts a new
// generation. That only restores service: no counter is used twice even if a rollback goes
// unnoticed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "control_plane/store/store.h"
#include "proto/membership.pb.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

[[nodiscard]] proto::HistoryMark to_proto(HistoryMark mark);

class HistoryVerifier {
 public:
  // store must outlive this object.
  explicit HistoryVerifier(Store& store) : store_(store) {}

  // Returns whether the store has the first mark that member reported. Until then, each call asks
  // it.
  bool verify_mark(const IncarnationId& member, const proto::HistoryMark& mark);
  void forget_member(const IncarnationId& member) { unverified_marks_.erase(member); }

 private:
  Store& store_;
  absl::flat_hash_map<IncarnationId, std::optional<HistoryMark>> unverified_marks_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
