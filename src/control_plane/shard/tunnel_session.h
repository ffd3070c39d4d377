// Runs one tunnel's IKE session so that the peer learns nothing that a successor would not know.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "control_plane/ike/session.h"
#include "control_plane/shard/liveness_schedule.h"
#include "control_plane/shard/remote_access/client_probe.h"
#include "control_plane/shard/session_committer.h"
#include "control_plane/shard/tunnel_bgp.h"
#include "control_plane/shard/tunnel_context.h"
#include "control_plane/shard/tunnel_initiation.h"

namespace ipsecgw {

// The session in memory runs ahead of the committed record, and its datagrams are held until the
// mirror has caught up. If the mirror gets any other record, another controller's commit has won.
// The session is then restored from that record, and handles the uncommitted messages again.
class TunnelSession {
 public:
  // Input is dropped while this many steps and datagrams wait. Its sender repeats it.
  // Fragments may exceed the limit by those of one message.
  static constexpr std::size_t max_backlog_size = 32;
  // Datagrams wait this long at most for a reachable store to get their committed record. After a
  // crash of the whole cluster, the stored IKE SAs then agree with the devices'.
  static constexpr Duration store_timeout = 500ms;

  // Returns true if it has answered a liveness check, which needs no reconcile_records().
  [[nodiscard]] bool handle_message(const TunnelContext& context,
                                    const proto::ShardMessage& message);
  // Queues steps for reconcile_records().
  void handle_status(const TunnelContext& context, const proto::TunnelStatus& status);
  // Makes reconcile_records() commit the session, which also replaces an unreadable record.
  void request_commit(const TunnelContext& context);
  [[nodiscard]] SessionCommitter& get_committer() { return committer_; }
  // reconcile_records() commits its proposals.
  [[nodiscard]] TunnelBgp& get_bgp() { return bgp_; }

  // Runs the queued steps and the timeout, commits the result, and sends the datagrams that may
  // leave. If the tunnel is deleted, it deletes the IKE SAs. Returns the time of the next timeout.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context, bool is_sa_set_installed);
  // Whether a step's result or a datagram would be lost with this object.
  [[nodiscard]] bool is_busy() const { return is_output_delayed() || !queued_steps_.empty(); }
  [[nodiscard]] bool has_held_datagrams() const { return !held_datagrams_.empty(); }

  // Tells the peer, without storing anything, that the tunnel is deleted. The session
  // must not be used afterwards.
  void send_delete_requests(const TunnelContext& context);

 private:
  struct Step {
    std::function<ike::Effects(ike::Session&, const ike::StepContext&)> function;
    bool may_need_key_exchange = false;        // Or a signature: it runs on the thread pool.
    std::optional<ike::Policy> policy;         // The default is create_ike_policy().
    std::optional<Revision> sa_init_revision;  // Set, with policy, if it accepts a handshake.
    bool is_fragment = false;
    bool may_be_liveness_check = false;
    bool is_message = false;               // From the peer.
    std::optional<SaOrigin> child_origin;  // The default is that of the records.
  };

  struct FormerGroup {
    std::string name;
    IpAddress address;
  };

  struct HeldDatagram {
    void add_path(const ike::Path& path);

    ike::Datagram datagram;
    bool must_install = false;
    std::vector<ike::Path> paths;  // Of its latest transmissions. They replace datagram.path.
  };

  [[nodiscard]] Expected<Step> create_message_step(const TunnelContext& context,
                                                   const proto::ShardMessage& message) const;
  void queue_step(const TunnelContext& context, Step step);
  // Whether nothing is queued, running or uncommitted, and session_ is of the owner's record.
  [[nodiscard]] bool is_idle(const TunnelContext& context) const;
  void queue_lost_child_removal(const TunnelContext& context);
  void queue_distrusted_sa_removal(const TunnelContext& context);
  void queue_deletion(const TunnelContext& context);
  void queue_reset(const TunnelContext& context);
  void queue_probe(const TunnelContext& context);
  void queue_policy_change(const TunnelContext& context);
  void queue_group_change(const TunnelContext& context);
  void queue_handshake(const TunnelContext& context);
  void schedule_handshake(const TunnelContext& context);
  void queue_timeout_if_due(const TunnelContext& context);
  // Returns false while the timeout, which may send to an unauthenticated peer_address, must wait.
  [[nodiscard]] bool poll_initiation_token(const TunnelContext& context);
  // Whether a running step, a commit or the node delays what the session sends.
  [[nodiscard]] bool is_output_delayed() const;
  [[nodiscard]] TimePoint get_timeout_deadline(const TunnelContext& context) const;

  void track_record(const TunnelContext& context);
  void restore_session(const TunnelContext& context);
  // Returns the owner's lineage, or the one that it is expected to have.
  [[nodiscard]] TenureId get_current_lineage(const TunnelContext& context) const;
  // Whether the session has IKE SAs, and its owner has started a lineage since its last step.
  [[nodiscard]] bool needs_recovery(const TunnelContext& context) const;
  // Marks the session as outdated if it needs a recovery.
  void track_lineage(const TunnelContext& context);
  void propose_session(const TunnelContext& context);
  void run_step(const TunnelContext& context, Step step);
  void apply_effects(const TunnelContext& context, ike::Effects effects);
  // Returns whether the held datagrams must wait for the store, or else for a commit quorum.
  [[nodiscard]] bool poll_store_wait(const TunnelContext& context);
  void release_datagrams(const TunnelContext& context, bool is_sa_set_installed);
  void send_datagram(const TunnelContext& context, const ike::Datagram& datagram) const;

  // Both are null until the first step, so a takeover decrypts no IKE state.
  std::unique_ptr<ike::Session> session_;
  std::shared_ptr<ike::IvAllocator> iv_allocator_;

  std::list<Step> queued_steps_;
  bool is_step_running_ = false;
  // The last step began during a reconnection, whose handshake a device need not answer.
  bool is_response_optional_ = false;
  std::optional<ike::Effects> unapplied_effects_;

  std::uint64_t base_record_id_ = 0;  // The mirror's record, from which session_ derives.
  TimePoint base_record_time_;        // At which that record was first seen.
  std::optional<std::uint64_t> uncommitted_record_id_;  // Set while session_ is ahead of it.
  std::optional<Revision> uncommitted_handshake_revision_;
  Revision sa_init_revision_ = 0;  // Of the latest handshake. Another mirror may have been ahead.
  std::list<Step> uncommitted_message_steps_;  // The latest ones.
  std::vector<HeldDatagram> held_datagrams_;
  std::optional<TimePoint> store_deadline_;  // Of held_datagrams_.
  SessionCommitter committer_;
  TimePoint next_proposal_time_;
  TunnelBgp bgp_;

  Revision policy_revision_ = 0;  // The spec revision that session_ reflects, or a later one.
  TenureId lineage_ = 0;          // The one that session_ reflects.
  std::optional<std::uint64_t> reset_count_;  // The tunnel's that session_ reflects.
  std::uint64_t min_serial_number_ = 0;       // Above the deletion watermark of the worker.
  InitiationSchedule initiation_;
  std::shared_ptr<const InitiationLimiter::TokenRequest> token_request_;
  unsigned refusal_count_ = 0;  // Of the gateway's IKE_AUTH requests, by the peer.
  LivenessSchedule liveness_;
  std::unique_ptr<ClientProbe> probe_;  // Null unless one is running.

  std::string frontend_group_;
  std::string sa_group_;  // Of the SAs of session_. It lags until their deletion has run.
  std::optional<FormerGroup> former_group_;
  IncarnationId last_ingress_frontend_;
  std::shared_ptr<const TimeoutPacer::Permit> timeout_permit_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
