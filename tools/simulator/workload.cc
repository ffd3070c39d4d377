#include "simulator/workload.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "simulator/tenant_rate_run.h"

namespace ipsecgw::simulator {
namespace {

// Few tunnels make operations and faults meet on the same one, and keep a run cheap.
constexpr std::size_t max_tunnel_count = 5;

}  // namespace

Workload::Workload(Simulation& simulation, Kind kind)
    : simulation_(simulation),
      cluster_(simulation.cluster),
      sampler_(cluster_.sampler),
      kind_(kind),
      operations_{
          &Workload::create_tunnel, &Workload::replace_tunnel,     &Workload::move_tunnel,
          &Workload::move_tunnel,   &Workload::drain_node,         &Workload::rekey_child_sa,
          &Workload::rekey_ike_sa,  &Workload::replay_esp_packets, &Workload::replay_ike_messages},
      max_interval_(sampler_.sample_log_uniform(150ms, 1500ms)),
      timer_(cluster_.loop) {
  operations_.push_back(&Workload::change_tenant_rates);
  if (kind == Kind::unrestricted) {
    operations_.push_back(&Workload::restart_peer);
    operations_.push_back(&Workload::rebind_nat);
  }
  if (kind == Kind::fixed_tunnels) {
    operations_ = {&Workload::move_tunnel,    &Workload::move_tunnel,  &Workload::drain_node,
                   &Workload::rekey_child_sa, &Workload::rekey_ike_sa, &Workload::restart_peer};
  }
  operations_ = sampler_.sample_subset(operations_);
  for (std::size_t count = sampler_.sample_integer(1, 3); count > 0; --count) create_tunnel();
  schedule_operation();
}

void Workload::finish_operations() {
  timer_.cancel();
  simulation_.wait_until([this]() -> Expected<void> {
    if (unanswered_request_count_ == 0 && draining_nodes_.empty()) return {};
    return make_error(ErrorCode::unavailable,
                      "{} requests are unanswered and {} nodes are draining",
                      unanswered_request_count_, draining_nodes_.size());
  });
}

void Workload::schedule_operation() {
  timer_.start_once(sampler_.sample_duration(max_interval_), [this] {
    (this->*sampler_.sample_element(operations_))();
    schedule_operation();
  });
}

TunnelOptions Workload::sample_tunnel_options() {
  using peer::RekeyInitiator;
  TunnelOptions options;
  peer::PeerProfile& profile = options.profile;
  profile.esp_cipher = sampler_.sample_value({ike::Cipher::aes_128_gcm, ike::Cipher::aes_256_gcm});
  if (sampler_.sample_bool(0.25) && crypto::check_ml_kem_support()) {
    profile.kem = sampler_.sample_bool(0.5) ? ike::Kem::ml_kem_768 : ike::Kem::ml_kem_1024;
  }
  profile.uses_pfs = sampler_.sample_bool(profile.kem == ike::Kem::none ? 0.2 : 0.6);
  profile.uses_esn = sampler_.sample_bool();
  profile.is_behind_nat = sampler_.sample_bool();
  profile.rekey_initiator =
      sampler_.sample_value({RekeyInitiator::peer, RekeyInitiator::gateway, RekeyInitiator::both});
  profile.lifetimes = {.child = sampler_.sample_value<Duration>({2s, 4s, 1h, 1h}),
                       .ike = sampler_.sample_value<Duration>({3s, 8h, 8h, 8h})};
  // Nothing can reach a peer that stays silent after its NAT mapping has changed.
  if (sampler_.sample_bool(0.3) || kind_ == Kind::fixed_tunnels ||
      std::ranges::count(operations_, &Workload::rebind_nat) != 0) {
    profile.liveness_interval = sampler_.sample_log_uniform(100ms, 5s);
  }
  // Most of its traffic then depends on its tenant's rates.
  if (std::ranges::count(operations_, &Workload::change_tenant_rates) != 0 &&
      sampler_.sample_bool()) {
    options.commitment.packets_per_second = 2;
  }
  if (sampler_.sample_bool()) {
    options.wan = {.delay = sampler_.sample_log_uniform(1ms, 40ms),
                   .jitter = 2ms,
                   .reordering_ratio = 0.05,
                   .duplication_ratio = 0.05};
  }
  if (kind_ != Kind::unrestricted) {
    options.packets_per_second = {20, 20};
    return options;
  }
  profile.sends_on_unconfirmed_child = sampler_.sample_bool();
  if (options.wan) options.wan->loss_ratio = sampler_.sample_value({0.0, 0.05});
  options.packets_per_second = {sampler_.sample_value({0.0, 1.0, 10.0, 40.0}),
                                sampler_.sample_value({0.0, 1.0, 10.0, 40.0})};
  options.shape = {
      .sizes = {{.min_size = 40, .max_size = sampler_.sample_value({100U, 100U, 1400U})}},
      .max_run_length = sampler_.sample_value({1U, 4U})};
  return options;
}

std::optional<TunnelId> Workload::sample_tunnel() {
  const std::set<TunnelId>& tunnels = simulation_.fleet.get_open_tunnels();
  if (tunnels.empty()) return std::nullopt;
  return sampler_.sample_element(tunnels);
}

void Workload::command_peer(std::string_view description, const peer::TunnelCommand& command) {
  if (const std::optional<TunnelId> id = sample_tunnel()) {
    cluster_.trace.print_event("workload: the peer of t{} {}", *id, description);
    simulation_.fleet.apply_command(*id, command);
  }
}

void Workload::submit_request(proto::AdminRequest request, Task on_outcome) {
  ++unanswered_request_count_;
  cluster_.submit_request(
      std::move(request),
      scope_.bind_callback([this, on_outcome = std::move(on_outcome)](const auto& /*outcome*/) {
        --unanswered_request_count_;
        on_outcome();
      }));
}

void Workload::create_tunnel() {
  TunnelFleet& fleet = simulation_.fleet;
  if (fleet.get_open_tunnels().size() + fleet.get_pending_change_count() >= max_tunnel_count)
    return;
  const TunnelId id = fleet.create_tunnel(sample_tunnel_options());
  cluster_.trace.print_event("workload: create t{}", id);
}

// The new tunnel often gets the index of this or an earlier deleted one.
void Workload::replace_tunnel() {
  if (const std::optional<TunnelId> id = sample_tunnel()) {
    cluster_.trace.print_event("workload: delete t{}", *id);
    simulation_.fleet.delete_tunnel(*id);
  }
  create_tunnel();
}

void Workload::move_tunnel() {
  if (const std::optional<TunnelId> id = sample_tunnel()) {
    const std::string& node = sampler_.sample_element(cluster_.nodes).get_name();
    cluster_.trace.print_event("workload: move t{} to {}", *id, node);
    submit_request(make_move_tunnel(TunnelFleet::get_tunnel_name(*id), node), [] {});
  }
}

void Workload::drain_node() {
  const std::string& node = sampler_.sample_element(cluster_.nodes).get_name();
  // P3 needs two undrained nodes.
  if (kind_ == Kind::steady && (!draining_nodes_.empty() || cluster_.nodes.size() < 3)) return;
  if (!draining_nodes_.insert(node).second) return;
  cluster_.trace.print_event("workload: drain {}", node);
  const Task undrain_node = scope_.bind_callback([this, node] {
    cluster_.trace.print_event("workload: undrain {}", node);
    submit_request(make_set_draining({node}, false), [this, node] { draining_nodes_.erase(node); });
  });
  submit_request(make_set_draining({node}, true), [this, undrain_node] {
    cluster_.loop.post_delayed_task(sampler_.sample_log_uniform(10ms, 2s), undrain_node);
  });
}

// Each peak rate exceeds any tunnel's traffic.
void Workload::change_tenant_rates() {
  if (const std::optional<TunnelId> id = sample_tunnel()) {
    const auto committed_rate = sampler_.sample_value<std::uint64_t>({0, 100'000, 2'000'000});
    const auto peak_rate = sampler_.sample_value<std::uint64_t>({0, 2'000'000, 50'000'000});
    cluster_.trace.print_event("workload: the tenant of t{} commits {} with peak_rate={}", *id,
                               committed_rate, peak_rate);
    cluster_.trace.count_event("changes of tenants' rates");
    submit_request(make_tenant_rates_request(*id, committed_rate, peak_rate), [] {});
  }
}

void Workload::rekey_child_sa() {
  command_peer("rekeys its child SA", &peer::SimulatedTunnel::rekey_child_sa);
}

void Workload::rekey_ike_sa() {
  command_peer("rekeys its IKE SA", &peer::SimulatedTunnel::rekey_ike_sa);
}

void Workload::replay_esp_packets() {
  cluster_.trace.print_event("workload: replay ESP packets");
  simulation_.replayer.replay_esp_packets();
}

void Workload::replay_ike_messages() {
  cluster_.trace.print_event("workload: replay IKE messages");
  simulation_.replayer.replay_ike_messages();
}

void Workload::restart_peer() { command_peer("restarts", &peer::SimulatedTunnel::restart_peer); }

void Workload::rebind_nat() {
  command_peer("gets another NAT mapping", &peer::SimulatedTunnel::rebind_nat);
}

}  // namespace ipsecgw::simulator
