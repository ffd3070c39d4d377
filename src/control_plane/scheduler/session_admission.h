// Decides which sessions of remote users exist. See journal/session-ownership.md.
#pragma once

#include <set>
#include <span>

#include "control_plane/scheduler/child_origin_selector.h"
#include "control_plane/scheduler/resource_model.h"
#include "control_plane/scheduler/session_prober.h"
#include "control_plane/store/sign_in_acceptor.h"

namespace ipsecgw {

// One transaction stores a session's tunnel, addresses, reservation and IKE SA. The session ends on
// request, or when its shard has stored that it has no IKE SA left, which is final. No sign-in ends
// a session: it probes those that it conflicts with, and waits until each has answered or ended.
class SessionAdmission {
 public:
  // For each address family, a sign-in that finds a pool or a quota exhausted probes at most this
  // many sessions of other users.
  static constexpr std::size_t max_sampled_session_count = 16;

  SessionAdmission(ControllerContext& context, ResourceModel& model, const CommitQueue& commits,
                   SignInAcceptor accept_sign_in);

  // Returns nullopt while the sign-in must wait. Its sender repeats the request.
  [[nodiscard]] std::optional<Expected<Change>> poll_outcome(
      const proto::OpenSessionRequest& request);
  void handle_probe_answer(const proto::SessionProbeAnswer& answer) {
    prober_.handle_answer(answer);
  }

  // Call it once the model is loaded. From then on, it closes each session that is disconnected.
  void start_closing();

 private:
  using Access = RemoteAccessCatalog::Access;
  using Sessions = std::vector<const proto::TunnelRecord*>;

  struct ProbeResult {
    const proto::TunnelRecord* client_session = nullptr;  // It answered from the sign-in's source.
    bool is_pending = false;
  };

  struct AddressSelection {
    std::vector<IpAddress> addresses;
    std::vector<IpAddress> unavailable_addresses;  // The requested ones whose pools are exhausted.
    bool awaits_release = false;
  };

  [[nodiscard]] AddressSelection select_addresses(
      const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint) const;
  // sessions are the user's own.
  [[nodiscard]] ProbeResult probe_sessions(const proto::OpenSessionRequest& request, Vni vni,
                                           const Sessions& sessions, bool is_displacing);
  // Returns whether every session of the sample has answered.
  [[nodiscard]] bool probe_pools(const proto::OpenSessionRequest& request,
                                 const proto::RemoteEndpointRecord& endpoint,
                                 std::span<const IpAddress> requested_addresses);
  void probe_restarted_clients(const proto::OpenSessionRequest& request, const Access& access);

  [[nodiscard]] Expected<Change> create_session(const proto::OpenSessionRequest& request,
                                                const Access& access,
                                                std::span<const IpAddress> addresses);
  [[nodiscard]] Expected<Change> renew_session(const proto::OpenSessionRequest& request,
                                               const Access& access,
                                               const proto::TunnelRecord& session);
  [[nodiscard]] bool is_disconnected(TunnelIndex index) const;
  void review_session(TunnelIndex index);
  void schedule_closing();
  void close_sessions();

  ControllerContext& context_;
  ResourceModel& model_;
  const CommitQueue& commits_;
  SignInAcceptor accept_sign_in_;
  ChildOriginSelector child_origins_{context_};
  SessionProber prober_{context_};
  bool is_closing_ = false;
  std::set<TunnelIndex> disconnected_sessions_;
  Timer closing_timer_{context_.loop};
  IncrementalJob review_job_{context_.loop};
  Subscription subscription_;
};

}  // namespace ipsecgw
