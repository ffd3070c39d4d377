#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "control_plane/controller/target_digests.h"
#include "control_plane/store/controller_context.h"
#include "control_plane/store/history_marks.h"

namespace ipsecgw {

// Streams the steering table of their group to the front ends that follow this controller, and
// answers the others with heartbeats. It runs on every controller.
class SteeringPublisher {
 public:
  // Bounds the time that one update takes from this event loop and from the packet thread.
  static constexpr std::size_t max_update_entry_count = 512;
  // The networks of an update end once they have this many prefixes, and so do its tunnels.
  static constexpr int max_update_prefix_count = 1024;
  // While whole updates are pending, this many may be unacknowledged, and otherwise one.
  static constexpr std::size_t max_unacknowledged_count = 4;
  // A front end that has been silent for this long gets a new stream when it returns. If its table
  // was complete at most this long ago, a new stream names only the entries that changed since.
  static constexpr Duration stream_timeout = 10s;
  // A front end gets every tunnel again once its digest has differed in the same way for this long.
  // The differences of moves and failovers end sooner. The interval doubles while it lasts.
  static constexpr Duration min_repair_interval = 2s;
  static constexpr Duration max_repair_interval = 1min;

  // Heartbeats have the result of get_rank.
  explicit SteeringPublisher(
      ControllerContext& context, std::function<std::uint32_t()> get_rank = [] { return 0; });

  // Handles SteeringSubscription and ignores the rest.
  void handle_message(const Member& sender, const proto::ControlMessage& message);
  // Tells the front end whether it is a member.
  void handle_frontend_change(const IncarnationId& frontend);

 private:
  struct Stream {
    std::string group;
    std::uint64_t subscription_id = 0;
    std::uint64_t stream_id = 0;
    bool is_resumed = false;
    Revision missing_revision = 0;      // Set if the stream has_old_configuration.
    std::uint64_t sequence_number = 0;  // Of the last update sent.
    TimePoint expiry_time;
    std::deque<proto::ControlMessage> unacknowledged_messages;
    TimePoint resend_time;

    // What the next updates must name. Values are read when an update is built.
    bool is_membership_pending = true;
    absl::btree_set<OwnerId> pending_owners;
    absl::btree_set<Vni> pending_vnis;
    absl::btree_set<TunnelIndex> pending_tunnels;
    // Pending tunnels take turns, so that those with changing routes cannot starve the others.
    TunnelIndex next_tunnel_index = 0;

    std::uint64_t digest_difference = 0;
    Duration repair_interval = min_repair_interval;
    TimePoint repair_time;

    [[nodiscard]] bool has_pending_entries() const;
    [[nodiscard]] bool can_send_update() const;
  };

  // The keys of one kind that changed after history_revision_, with the revision of the last
  // change.
  template <typename Key>
  struct ChangeHistory {
    absl::btree_set<Key> Stream::*pending_keys;
    absl::flat_hash_map<Key, Revision> revisions;

    void add_pending_keys(Stream& stream, Revision known_revision) const;
    void remove_changes_until(Revision revision);
  };

  void watch_tables();
  // Makes key pending in each stream of group, or in every stream if group is null.
  template <typename Key>
  void mark_pending(ChangeHistory<Key>& history, const Key& key,
                    const std::string* group = nullptr);
  void update_digest(TunnelIndex index);
  void compare_digest(const proto::SteeringSubscription& subscription, Stream& stream);
  void mark_tenant_tunnels(const std::string& tenant);
  void mark_ended_extra_rates();
  void remove_expired_state();
  void schedule_updates();

  void handle_subscription(const IncarnationId& frontend,
                           const proto::SteeringSubscription& subscription);
  // Whether the mirror has every revision that was reported when frontend first asked for a table.
  [[nodiscard]] bool poll_first_table(const IncarnationId& frontend);
  [[nodiscard]] Stream create_stream(const proto::SteeringSubscription& subscription);
  // Repeats the unacknowledged updates if that is due, and sends the next one if there is room.
  void send_updates(const IncarnationId& frontend, Stream& stream);
  [[nodiscard]] proto::ControlMessage build_update(const IncarnationId& frontend,
                                                   Stream& stream) const;

  ControllerContext& context_;
  std::function<std::uint32_t()> get_rank_;
  std::map<IncarnationId, Stream> streams_;
  std::map<IncarnationId, Revision> required_revisions_;
  HistoryVerifier history_verifier_{context_.store};
  std::uint64_t last_stream_id_ = 0;
  ChangeHistory<OwnerId> owner_changes_{&Stream::pending_owners};
  ChangeHistory<Vni> network_changes_{&Stream::pending_vnis};
  ChangeHistory<TunnelIndex> tunnel_changes_{&Stream::pending_tunnels};
  TargetDigests target_digests_;
  Revision history_revision_ = context_.state.get_revision();
  Revision next_history_revision_ = history_revision_;
  WallTime extra_rate_check_time_ = context_.loop.get_wall_time();
  std::vector<Subscription> table_subscriptions_;
  Timer update_timer_;
  Timer expiry_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
