#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/store/cluster_state.h"
#include "proto/admin.pb.h"

namespace ipsecgw {

// Names one AdminRequest, however often and by whichever controllers it is sent.
using RequestId = Id128<struct RequestTag>;

[[nodiscard]] inline RequestId to_request_id(const proto::Id128& id) {
  return {id.high(), id.low()};
}

[[nodiscard]] proto::AdminResponse make_admin_response(const RequestId& request_id,
                                                       const Expected<void>& outcome);
[[nodiscard]] Expected<void> to_outcome(const proto::AdminResponse& response);

// Finds the stored response to a request.
class ResponseIndex {
 public:
  using Listener = std::function<void(const proto::AdminResponse&)>;

  // Calls listener for each response that state has or later receives.
  ResponseIndex(const ClusterState& state, Listener listener);
  ResponseIndex(const ResponseIndex&) = delete;
  ResponseIndex& operator=(const ResponseIndex&) = delete;

  // Returns null if there is none. The result is valid until the next update of the state.
  [[nodiscard]] const proto::AdminResponse* find_response(const RequestId& request_id) const;

  // Whether find_response() still finds every response that was stored after revision.
  [[nodiscard]] bool has_responses_after(Revision revision) const {
    return revision >= overwritten_revision_;
  }

 private:
  void add_record(std::uint32_t key, const proto::SchedulerCommitRecord& record);
  void remove_record(const proto::SchedulerCommitRecord& record);

  const ClusterState& state_;
  Listener listener_;
  absl::flat_hash_map<RequestId, std::uint32_t> record_keys_;
  Revision overwritten_revision_ = 0;  // No later record has been overwritten.
  std::uint64_t last_sequence_number_ = 0;
  Subscription subscription_;
};

}  // namespace ipsecgw
