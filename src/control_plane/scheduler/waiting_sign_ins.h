#pragma once

#include "control_plane/scheduler/response_index.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Keeps the sign-ins that wait for their user's other sessions, and retries each when one of those
// has answered, ended or released its addresses. So their senders can repeat them rarely.
class WaitingSignIns {
 public:
  // A sign-in is dropped after between one and two times this long without add_request().
  static constexpr Duration retention = 2s;

  // state must outlive this object. retry_request is never called from a listener of state.
  WaitingSignIns(EventLoop& loop, const ClusterState& state,
                 std::function<void(const proto::AdminRequest&)> retry_request);

  // request has open_session.
  void add_request(const proto::AdminRequest& request);
  void remove_request(const proto::AdminRequest& request);
  void handle_probe_answer(const proto::SessionProbeAnswer& answer);

 private:
  using SignInId = std::uint64_t;
  struct Entry {
    proto::AdminRequest request;
    bool is_in_use = true;  // Since the last call of remove_unused_entries().
  };

  void schedule_retry(SignInId id);
  void retry_requests();
  void remove_unused_entries();

  std::function<void(const proto::AdminRequest&)> retry_request_;
  std::map<SignInId, Entry> entries_;
  std::set<std::pair<QualifiedName, SignInId>> ids_by_user_;
  std::set<SignInId> due_ids_;
  Timer retry_timer_;
  Timer expiry_timer_;
  Subscription subscription_;
};

}  // namespace ipsecgw
