#include "control_plane/shard/shard_host.h"

#include <absl/container/node_hash_map.h>

#include <bit>
#include <bitset>

#include "control_plane/shard/connection_meter.h"
#include "control_plane/shard/host_packet_router.h"
#include "control_plane/shard/ike_router.h"
#include "control_plane/shard/inventory_auditor.h"
#include "control_plane/shard/node_commands.h"
#include "control_plane/shard/placement_revision.h"
#include "control_plane/shard/remote_access/first_session.h"
#include "control_plane/shard/route_publisher.h"
#include "control_plane/shard/tunnel_lifecycle.h"
#include "shared/common/low_priority_queue.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Between the tunnels of one tenant. It bounds the commands and store writes that follow a change.
constexpr Duration fan_out_interval = 250us;
// A standby that has not reported its takeover by then gets the whole acquire.
constexpr Duration standby_answer_timeout = 200ms;
// By then a scheduler that reaches the store has replaced the standbys on a failed node.
constexpr Duration standby_scan_delay = 2s;

// The previous holder of a shard may have an unannounced commit or an uninstalled spec, so its
// successor queries the node of every tunnel, behind all other work. The time depends only on
// the node, so that the queries of all shards to one node share a message.
TimePoint get_audit_time(const TunnelRecords& records, TimePoint current_time) {
  constexpr Duration time_per_tunnel = 4us;
  const Duration audit_period =
      std::bit_ceil(records.state.tunnels.get_entries().size()) * time_per_tunnel;
  const Duration phase(records.placement->worker().owner().low() % audit_period.count());
  return current_time +
         (phase + audit_period - current_time.time_since_epoch() % audit_period) % audit_period;
}

}  // namespace

class ShardHost::Implementation {
 public:
  Implementation(ControllerContext& context, AdminSubmitter submit_request,
                 Duration failure_timeout)
      : state_(context.state),
        services_(
            context, [this](TunnelIndex index) { return reconcile_tunnel(index); },
            [this](TunnelIndex index) { schedule_fan_out(index); }),
        router_(
            context, services_.telemetry,
            [this](const proto::ShardMessage& message) { return deliver_message(message); },
            std::move(submit_request)),
        auditor_(context, failure_timeout) {
    subscribe_to_tables();
  }

  void start_shard(ShardIndex shard_index) {
    shards_.at(shard_index).emplace();
    services_.placements.set_shard_held(shard_index, true);
    services_.sessions.set_shard_held(shard_index, true);
    auditor_.repeat_requests();
    shard_scans_.post_task([this, shard_index] { schedule_shard_tunnels(shard_index); });
  }

  void stop_shard(ShardIndex shard_index) {
    shards_.at(shard_index).reset();
    services_.placements.set_shard_held(shard_index, false);
    services_.sessions.set_shard_held(shard_index, false);
    for (const TunnelIndex index : services_.index.get_shard_tunnels(shard_index)) {
      unconverged_tunnels_.erase(index);
    }
  }

  [[nodiscard]] bool is_shard_busy(ShardIndex shard_index) const {
    const std::optional<Shard>& shard = shards_.at(shard_index);
    return shard && std::ranges::any_of(shard->tunnels,
                                        [](const auto& entry) { return entry.second.is_busy(); });
  }

  void schedule_unconverged_tunnels() {
    for (const TunnelIndex index : unconverged_tunnels_) schedule_tunnel(index);
  }

  void start_first_audit() { auditor_.start_first_audit(); }
  ShardServices& get_services() { return services_; }

  void handle_message(const Member& sender, const proto::ControlMessage& message) {
    if (message.has_tunnel_statuses()) {
      for (const auto& status : message.tunnel_statuses().statuses()) handle_status(status);
      for (const auto& status : message.tunnel_statuses().standbys()) handle_standby_status(status);
      for (const auto& response : message.tunnel_statuses().record_responses()) {
        handle_record_response(response);
      }
      if (message.tunnel_statuses().has_inventory())
        handle_inventory(message.tunnel_statuses().inventory());
      services_.outbox.flush_messages();
    } else if (message.has_node_status()) {
      auditor_.handle_node_status(sender.incarnation, message.node_status());
    } else if (message.has_steer_acknowledgement()) {
      for (const auto& target : message.steer_acknowledgement().targets()) {
        handle_steer_acknowledgement(sender.incarnation, target);
      }
    } else if (message.shard_message().has_record_batch()) {
      services_.placements.handle_batch(sender.incarnation, message.shard_message().record_batch());
      services_.sessions.handle_batch(sender.incarnation, message.shard_message().record_batch());
    } else if (message.has_route_table_request()) {
      route_publisher_.handle_request(sender.incarnation, message.route_table_request());
    } else if (message.has_host_packets() && sender.role == Role::frontend) {
      for (const auto& packet : message.host_packets().packets()) {
        router_.get_radius().handle_packet(packet);
      }
    } else if (message.has_host_packets()) {
      host_packet_router_.route_packets(sender, message.host_packets());
    } else if (message.has_ike_datagram()) {
      router_.handle_datagram(message.ike_datagram());
    } else if (message.shard_message().has_lifetime_clock()) {
      services_.lifetime_clock.handle_message(sender.incarnation,
                                              message.shard_message().lifetime_clock());
    } else if (message.has_shard_message()) {
      router_.handle_shard_message(message.shard_message());
    }
  }

  [[nodiscard]] std::vector<Metric> collect_metrics() const {
    std::size_t tunnel_count = 0;
    for (const std::optional<Shard>& shard : shards_) {
      if (shard) tunnel_count += shard->tunnels.size();
    }
    std::vector<Metric> metrics = services_.telemetry.collect_metrics();
    metrics.push_back(
        make_gauge("ipsecgw_shard_tunnels", "Tunnels in this controller's shards.", tunnel_count));
    metrics.push_back(make_gauge("ipsecgw_shard_unconverged_tunnels",
                                 "Of those, tunnels that are not active on their assigned worker.",
                                 unconverged_tunnels_.size()));
    metrics.push_back(make_gauge("ipsecgw_shard_partial_tunnels",
                                 "Of those, tunnels that are up and lack a child SA for a prefix.",
                                 std::ranges::count_if(partial_tunnels_, [this](TunnelIndex index) {
                                   return is_partial_tunnel(index);
                                 })));
    metrics.push_back(connection_meter_.make_metric(
        [this](ShardIndex index) { return shards_.at(index).has_value(); }));
    metrics.push_back(make_gauge(
        "ipsecgw_controller_unstored_records",
        "Placements and sessions that are ahead of the store.",
        state_.placements.get_unstored_keys().size() + state_.sessions.get_unstored_keys().size()));
    metrics.push_back(make_gauge("ipsecgw_ike_half_open_sas", "Handshakes that are not yet stored.",
                                 router_.get_half_open_count()));
    metrics.push_back(make_gauge("ipsecgw_ike_handshake_copies",
                                 "Other controllers' handshakes of which it is the backup.",
                                 router_.get_copy_count()));
    metrics.push_back(make_gauge("ipsecgw_radius_pending_sign_ins",
                                 "Sign-ins that wait for the answer of a tenant's RADIUS server.",
                                 router_.count_radius_sign_ins()));
    metrics.push_back(host_packet_router_.make_metric());
    return metrics;
  }

 private:
  struct Shard {
    // An element is created on first use.
    absl::node_hash_map<TunnelIndex, TunnelLifecycle> tunnels;
  };

  struct RunningTunnel {
    TunnelLifecycle& lifecycle;
    TunnelContext context;
  };

  std::optional<Shard>& find_shard(TunnelIndex index) { return shards_.at(get_shard_index(index)); }

  std::optional<RunningTunnel> find_tunnel(TunnelIndex index) {
    std::optional<Shard>& shard = find_shard(index);
    if (!shard) return std::nullopt;
    const std::optional<TunnelRecords> records = TunnelRecords::find(state_, index);
    if (!records) return std::nullopt;
    return RunningTunnel{shard->tunnels[index],
                         {*records, services_, services_.controller.loop.get_time()}};
  }

  void schedule_tunnel(TunnelIndex index) {
    if (find_shard(index)) services_.work_queue.add_ready(index);
  }

  void schedule_shard_tunnels(ShardIndex shard_index) {
    const std::optional<Shard>& shard = shards_.at(shard_index);
    if (!shard) return;
    const TimePoint current_time = services_.controller.loop.get_time();
    for (const TunnelIndex index : services_.index.get_shard_tunnels(shard_index)) {
      const std::optional<TunnelRecords> records = TunnelRecords::find(state_, index);
      if (records && records->is_placement_converged()) {
        services_.work_queue.advance_deadline(index, get_audit_time(*records, current_time));
      } else {
        services_.work_queue.add_ready(index);
      }
    }
  }

  // For a change that many tunnels share, and that must not delay another tenant's failover.
  void schedule_fan_out(TunnelIndex index) {
    const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
    if (tunnel == nullptr || !find_shard(index)) return;
    fan_outs_.add_task(tunnel->tenant(), index, [this, index] {
      services_.work_queue.set_deadline(index, reconcile_tunnel(index));
      return fan_out_interval;
    });
  }

  [[nodiscard]] bool is_partial_tunnel(TunnelIndex index) const {
    const proto::SessionRecord* session = state_.sessions.find_record(index);
    return shards_.at(get_shard_index(index)) && session != nullptr &&
           !session->is_liveness_unconfirmed() && !session->missing_selectors().empty();
  }

  TimePoint reconcile_tunnel(TunnelIndex index) {
    if (is_partial_tunnel(index)) {
      partial_tunnels_.insert(index);
    } else {
      partial_tunnels_.erase(index);
    }
    const std::optional<RunningTunnel> tunnel = find_tunnel(index);
    const bool is_closing = tunnel && tunnel->context.tunnel.record.is_deleted() &&
                            tunnel->context.assignment == nullptr;
    if (is_closing) closing_tunnels_.add_entry(tunnel->context.tunnel.record.vni(), index);
    if (tunnel && !is_closing && !tunnel->context.is_placement_converged()) {
      unconverged_tunnels_.insert(index);
    } else {
      unconverged_tunnels_.erase(index);
    }
    outdated_standbys_.erase(index);
    if (!tunnel) return no_deadline;
    // A failover from an old placement would start a lineage, and displace the tenure that runs.
    const proto::PlacementRecord* placement = state_.placements.find_record(index);
    if (placement != nullptr && !state_.is_owner_active(to_owner_id(placement->worker().owner())) &&
        !auditor_.poll_failover_permission()) {
      return tunnel->context.current_time + standby_answer_timeout;
    }
    const TimePoint deadline = tunnel->lifecycle.reconcile_records(tunnel->context);
    if (tunnel->lifecycle.get_standby().is_copy_outdated()) outdated_standbys_.insert(index);
    return deadline;
  }

  void handle_status(const proto::TunnelStatus& status) {
    if (!find_shard(status.tunnel_index())) return;
    discard_if_obsolete(services_, status);
    if (const std::optional<RunningTunnel> tunnel = find_tunnel(status.tunnel_index())) {
      // A status of the placement's own epoch may be that of a takeover which is about to yield.
      if (status.epoch() > tunnel->context.get_epoch()) follow_status(tunnel->context, status);
      tunnel->lifecycle.handle_status(tunnel->context, status);
    }
    schedule_tunnel(status.tunnel_index());
  }

  void handle_inventory(const proto::NodeInventory& inventory) {
    absl::flat_hash_set<std::pair<TunnelIndex, Epoch>> tenures;
    for (const proto::TunnelStatus& status : inventory.tenures()) {
      const std::optional<TunnelRecords> records =
          TunnelRecords::find(state_, status.tunnel_index());
      const bool is_held = find_shard(status.tunnel_index()).has_value();
      // Any controller adopts, so that a shard which starts later has the placement already.
      if (records && (status.epoch() > records->get_epoch() || records->implied_acquire ||
                      (is_held && !status.is_takeover()))) {
        follow_status(*records, status);
      }
      if (!is_held) continue;
      tenures.emplace(status.tunnel_index(), status.epoch());
      discard_if_obsolete(services_, status);
    }
    auditor_.handle_inventory(to_owner_id(inventory.owner()));
    // The answer to a query says how far the worker has gone on.
    const OwnerId owner = to_owner_id(inventory.owner());
    if (!state_.is_owner_active(owner)) return;
    for (const TunnelIndex index : services_.index.list_owner_tunnels(owner)) {
      const proto::PlacementRecord& placement = *state_.placements.find_record(index);
      if (!placement.is_active() || tenures.contains({index, placement.epoch()})) continue;
      if (const auto tunnel = find_tunnel(index)) std::ignore = send_acquire(tunnel->context, {});
    }
  }

  void follow_status(const TunnelRecords& records, const proto::TunnelStatus& status) {
    const WorkerId worker = to_worker_id(status.worker());
    // A takeover that has inherited nothing counts only if the placement asks for it.
    if (status.tunnel_uid() == records.tunnel.record.uid() &&
        state_.is_owner_active(worker.owner) &&
        (!status.is_takeover() || status.phase() == proto::TUNNEL_PHASE_ACTIVE)) {
      follow_tenure(records, {worker, status.epoch(), status.lineage()});
    }
  }

  void follow_tenure(const TunnelRecords& records, const ReportedTenure& tenure) {
    if (services_.placements.is_publishing(records.index)) return;
    if (std::optional<proto::PlacementRecord> placement = revise_placement(records, tenure)) {
      services_.telemetry.count_acquire("repair");
      services_.placements.publish_record(records.index, std::move(*placement));
    }
  }

  void handle_standby_status(const proto::TunnelStatus& status) {
    const TunnelIndex index = status.tunnel_index();
    if (!find_shard(index)) return;
    if (status.sa_set_version() != 0 || !status.proposed_record_ids().empty()) {
      wipe_copy_if_obsolete(services_, index, to_worker_id(status.worker()), status.epoch());
    }
    const std::optional<RunningTunnel> tunnel = find_tunnel(index);
    if (!tunnel) return;
    const bool needs_keys = tunnel->context.implied_acquire &&
                            status.sa_set_version() != tunnel->context.session.sa_set_version();
    if (tunnel->lifecycle.handle_standby_status(status) || needs_keys) schedule_tunnel(index);
  }

  void handle_record_response(const proto::RecordResponse& response) {
    const std::optional<RunningTunnel> tunnel = find_tunnel(response.request().tunnel_index());
    if (!tunnel) return;
    tunnel->lifecycle.handle_record_response(tunnel->context, response);
    schedule_tunnel(tunnel->context.index);
  }

  void handle_steer_acknowledgement(const IncarnationId& frontend,
                                    const proto::TunnelTarget& target) {
    // It arrives once per front end, so the usual one looks up only the placement.
    std::optional<Shard>& shard = find_shard(target.tunnel_index());
    const proto::PlacementRecord* placement = state_.placements.find_record(target.tunnel_index());
    if (!shard || placement == nullptr) return;
    const ReportedTenure tenure{to_worker_id(target.worker()), target.epoch()};
    const bool is_standby = tenure.epoch == get_standby_epoch(*placement) &&
                            tenure.worker == to_worker_id(placement->standby());
    if (!is_standby && (tenure.epoch != placement->epoch() ||
                        tenure.worker != to_worker_id(placement->worker()))) {
      const std::optional<RunningTunnel> tunnel = find_tunnel(target.tunnel_index());
      if (tunnel && tunnel->context.tunnel.record.uid() == target.tunnel_uid()) {
        follow_tenure(tunnel->context, tenure);
      }
      return;
    }
    const auto tunnel = shard->tunnels.find(target.tunnel_index());
    if (tunnel == shard->tunnels.end()) return;
    tunnel->second.handle_steer_acknowledgement(frontend, target.epoch());
    schedule_tunnel(target.tunnel_index());
  }

  bool deliver_message(const proto::ShardMessage& message) {
    const std::optional<RunningTunnel> tunnel = find_tunnel(message.tunnel_index());
    if (!tunnel || tunnel->context.tunnel.record.uid() != message.tunnel_uid() ||
        tunnel->context.tunnel.mod_revision < message.min_tunnel_revision()) {
      return false;
    }
    if (!tunnel->lifecycle.handle_ike_message(tunnel->context, message)) {
      schedule_tunnel(message.tunnel_index());
    }
    return true;
  }

  bool deliver_host_packet(const proto::HostPacket& packet) {
    const TunnelIndex index = packet.tunnel_index();
    const std::optional<RunningTunnel> tunnel = find_tunnel(index);
    if (!tunnel) return false;
    tunnel->lifecycle.handle_host_packet(tunnel->context, packet);
    schedule_tunnel(index);
    return true;
  }

  void subscribe_to_tables() {
    const auto schedule_key = [this](TunnelIndex key, const auto*... /*entries*/) {
      schedule_tunnel(key);
    };
    subscriptions_ = {
        state_.assignments.add_listener(schedule_key),
        state_.placements.add_listener(schedule_key),
        state_.sessions.add_listener(schedule_key),
        state_.reconnections.add_listener(schedule_key),
        state_.tunnels.add_listener(std::bind_front(&Implementation::handle_tunnel_change, this)),
        state_.networks.add_listener(std::bind_front(&Implementation::handle_network_change, this)),
        state_.tenants.add_listener([this](const std::string& tenant, const auto*... /*entries*/) {
          schedule_tenant_tunnels(tenant, /*vni=*/std::nullopt);
        }),
        state_.endpoints.add_listener(
            [this](Vni vni, const auto* /*previous*/, const auto* current) {
              if (current != nullptr) schedule_tenant_tunnels(current->record.tenant(), vni);
            }),
        state_.nodes.add_listener(std::bind_front(&Implementation::handle_node_change, this)),
        state_.frontends.add_listener([this](const auto&...) { schedule_unconverged_tunnels(); })};
  }

  void handle_tunnel_change(TunnelIndex index, const Stored<proto::TunnelRecord>* previous,
                            const Stored<proto::TunnelRecord>* current) {
    if (previous != nullptr) closing_tunnels_.remove_entry(previous->record.vni(), index);
    std::optional<Shard>& shard = find_shard(index);
    if (!shard) return;
    // One update can hold both a deletion and the creation of another tunnel with the same index.
    if (previous != nullptr &&
        (current == nullptr || current->record.uid() != previous->record.uid())) {
      shard->tunnels.erase(index);
    }
    schedule_tunnel(index);
  }

  void handle_network_change(Vni vni, const Stored<proto::NetworkRecord>* previous,
                             const Stored<proto::NetworkRecord>* current) {
    if (current == nullptr) {
      for (const TunnelIndex index : closing_tunnels_.list_values(vni)) schedule_fan_out(index);
    }
    if (previous == nullptr || current == nullptr) return;
    schedule_tenant_tunnels(current->record.tenant(), vni);
  }

  // vni limits them to one network.
  void schedule_tenant_tunnels(const std::string& tenant, std::optional<Vni> vni) {
    const auto& tunnels = state_.get_tunnels_by_name();
    for (auto iterator = tunnels.lower_bound({tenant, ""});
         iterator != tunnels.end() && iterator->first.tenant == tenant; ++iterator) {
      const TunnelIndex index = iterator->second;
      if (!vni || state_.tunnels.find_record(index)->vni() == vni) schedule_fan_out(index);
    }
  }

  // A converged tunnel depends only on its own node and its standby.
  void handle_node_change(const OwnerId& owner, const Stored<proto::NodeRecord>* previous,
                          const Stored<proto::NodeRecord>* current) {
    if (previous != nullptr && current != nullptr &&
        previous->record.state() == current->record.state()) {
      return;
    }
    // The tunnels' next workers are already claiming the counters.
    if (previous != nullptr && previous->record.state() == proto::OWNER_STATE_FAILED &&
        current != nullptr && current->record.state() == proto::OWNER_STATE_SEALED) {
      return;
    }
    const bool has_failed =
        current != nullptr && current->record.state() >= proto::OWNER_STATE_FAILED;
    for (const TunnelIndex index : services_.index.list_owner_tunnels(owner)) {
      if (!has_failed || !has_current_standby(index)) schedule_tunnel(index);
    }
    if (has_failed) {
      const auto schedule_tunnels = [this, owner] {
        for (const TunnelIndex index : services_.index.list_owner_tunnels(owner)) {
          if (!unconverged_tunnels_.contains(index)) schedule_tunnel(index);
        }
      };
      services_.controller.loop.post_delayed_task(standby_answer_timeout,
                                                  scope_.bind_callback(schedule_tunnels));
      if (!standby_scan_timer_.is_pending()) {
        standby_scan_timer_.start_once(standby_scan_delay, [this] { scan_standbys(); });
      }
    }
    schedule_unconverged_tunnels();
  }

  // Without the store no assignment changes, so nothing else schedules these tunnels.
  void scan_standbys() {
    for (ShardIndex shard_index = 0; shard_index < shard_count; ++shard_index) {
      if (!shards_.at(shard_index)) continue;
      shard_scans_.post_task([this, shard_index] {
        for (const TunnelIndex index : services_.index.get_shard_tunnels(shard_index)) {
          const proto::PlacementRecord* placement = state_.placements.find_record(index);
          if (placement != nullptr && placement->has_standby() &&
              !state_.is_owner_active(to_owner_id(placement->standby().owner()))) {
            schedule_fan_out(index);
          }
        }
      });
    }
  }

  // Such a standby takes over by itself.
  [[nodiscard]] bool has_current_standby(TunnelIndex index) const {
    const proto::PlacementRecord* placement = state_.placements.find_record(index);
    return placement != nullptr && !outdated_standbys_.contains(index) &&
           state_.is_owner_active(to_owner_id(placement->standby().owner()));
  }

  const ClusterState& state_;
  ConnectionMeter connection_meter_{state_};
  ShardServices services_;
  RoutePublisher route_publisher_{services_.controller, services_.networks};
  TenantPacedQueue<TunnelIndex> fan_outs_{services_.controller.loop,
                                          [this] { services_.outbox.flush_messages(); }};
  // A takeover that visited all its tunnels in one task would delay the heartbeats.
  LowPriorityQueue shard_scans_{services_.controller.loop};
  Timer standby_scan_timer_{services_.controller.loop};
  IkeRouter router_;
  HostPacketRouter host_packet_router_{services_.controller, services_.outbox,
                                       std::bind_front(&Implementation::deliver_host_packet, this)};
  InventoryAuditor auditor_;
  std::array<std::optional<Shard>, shard_count> shards_;
  absl::btree_set<TunnelIndex> unconverged_tunnels_;
  SecondaryIndex<Vni, TunnelIndex> closing_tunnels_;    // Deleted ones that only have IKE SAs left.
  absl::flat_hash_set<TunnelIndex> partial_tunnels_;    // May have some of shards that it lost.
  absl::flat_hash_set<TunnelIndex> outdated_standbys_;  // Tunnels whose copy is unconfirmed.
  std::vector<Subscription> subscriptions_;
  CallbackScope scope_;
};

ShardHost::ShardHost(ControllerContext& context, AdminSubmitter submit_request,
                     Duration failure_timeout)
    : implementation_(
          std::make_unique<Implementation>(context, std::move(submit_request), failure_timeout)) {}

ShardHost::~ShardHost() = default;

void ShardHost::start_shard(ShardIndex shard_index) { implementation_->start_shard(shard_index); }

void ShardHost::stop_shard(ShardIndex shard_index) { implementation_->stop_shard(shard_index); }

bool ShardHost::is_shard_busy(ShardIndex shard_index) const {
  return implementation_->is_shard_busy(shard_index);
}

void ShardHost::schedule_unconverged_tunnels() { implementation_->schedule_unconverged_tunnels(); }

void ShardHost::start_first_audit() { implementation_->start_first_audit(); }

void ShardHost::set_peers(const std::set<IncarnationId>& peers) {
  implementation_->get_services().placements.set_peers(peers);
  implementation_->get_services().sessions.set_peers(peers);
  implementation_->get_services().commit_waiters.schedule_ready_tunnels();
  implementation_->get_services().recovery_waiters.schedule_ready_tunnels();
}

void ShardHost::handle_message(const Member& sender, const proto::ControlMessage& message) {
  implementation_->handle_message(sender, message);
}

Expected<Transaction> ShardHost::accept_sign_in(const proto::TunnelRecord& tunnel,
                                                const proto::AssignmentRecord& assignment,
                                                const proto::ShardMessage& handshake) {
  return create_first_session_write(implementation_->get_services(), tunnel, assignment, handshake);
}

std::vector<Metric> ShardHost::collect_metrics() const {
  return implementation_->collect_metrics();
}

}  // namespace ipsecgw
