// Ends the sessions of remote users that have no IKE SA, which frees their leases and commitments.
#pragma once

#include <map>

#include "control_plane/store/cluster_state.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

class SessionReaper {
 public:
  // Longer than a half-open IKE SA lives.
  static constexpr Duration handshake_timeout = 45s;
  // Lets the shard answer the client's DELETE before the tunnel is deleted.
  static constexpr Duration disconnection_delay = 1s;

  // It is called until the mirror shows the tunnel as deleted.
  using SessionCloser = std::function<void(const QualifiedName& session)>;

  SessionReaper(EventLoop& loop, const ClusterState& state, SessionCloser close_session);
  SessionReaper(const SessionReaper&) = delete;
  SessionReaper& operator=(const SessionReaper&) = delete;

  // Call it for each tunnel that was stored before this object existed.
  void update_deadline(TunnelIndex index);

 private:
  void close_expired_sessions();

  EventLoop& loop_;
  const ClusterState& state_;
  SessionCloser close_session_;
  std::map<TunnelIndex, TimePoint> deadlines_;
  std::vector<Subscription> subscriptions_;
  Timer timer_;
};

}  // namespace ipsecgw
