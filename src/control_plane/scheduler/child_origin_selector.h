#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "control_plane/store/controller_context.h"
#include "proto/remote_access.pb.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

// Gives the first child SA of each sign-in one origin at most, without relying on the store. Its
// keys depend only on IKE_SA_INIT, and its request may be executed again after a rollback. So the
// sign-in names one scheduler, which remembers its choice. One object serves one scheduler lease.
class ChildOriginSelector {
 public:
  static constexpr std::size_t max_entry_count = 65'536;

  // context must outlive this object, and its state must show the lease.
  explicit ChildOriginSelector(const ControllerContext& context);

  // Returns an origin in lineage, or that of an earlier call for the same sign-in. If another one
  // may have been selected, the result names no lineage, and the child SA is replaced at once.
  [[nodiscard]] proto::SaOrigin select_origin(const proto::OpenSessionRequest& request,
                                              TenureId lineage);

 private:
  struct Entry {
    std::uint64_t sign_in_id = 0;
    Revision sa_init_revision = 0;
  };

  const ControllerContext& context_;
  Epoch lease_epoch_ = 0;
  absl::flat_hash_map<std::uint64_t, SaOrigin> origins_;  // By sign_in_id.
  std::deque<Entry> entries_;                             // Oldest first.
  Revision min_sa_init_revision_ = 0;                     // Above that of every evicted entry.
};

}  // namespace ipsecgw
