#include "simulator/laptop_run.h"

#include "control_plane/ike/testing/test_authority.h"
#include "control_plane/scheduler/testing/admin_requests.h"
#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"
#include "shared/crypto/mschapv2.h"
#include "simulator/convergence.h"
#include "simulator/fault_injector.h"
#include "simulator/laptop.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::array<Vni, 2> laptop_vnis{1, 2};
constexpr std::uint32_t laptops_per_tenant = 2;
constexpr std::uint16_t laptop_vtep_port = 4789;
constexpr Duration laptop_packet_interval = 100ms;
// The cluster is healthy by then. This allows for a DELETE or a rekey that the gateway repeats.
constexpr Duration max_false_session_time = 30s;

QualifiedName get_endpoint_name(Vni vni) { return {fmt::format("company{}", vni), "network"}; }

class LaptopRun {
 public:
  explicit LaptopRun(Simulation& simulation)
      : simulation_(simulation),
        cluster_(simulation.cluster),
        sampler_(cluster_.sampler),
        state_(cluster_.store.get_state()) {
    Transaction transaction;
    state_.gateway_authority.add_put(
        transaction, "",
        encrypt_gateway_authority(cluster_.master_key, sampler_,
                                  {ike::TestAuthority(cluster_.loop.get_wall_time()).root,
                                   ike::get_test_key(crypto::KeyType::rsa)}));
    cluster_.store.apply_transaction(transaction);
    for (const Vni vni : laptop_vnis) create_tenant(vni);
    cluster_.edge.set_external_handler(std::bind_front(&LaptopRun::handle_datagrams, this));
    traffic_timer_.start_periodic(laptop_packet_interval, [this] {
      for (Laptop& laptop : laptops_) laptop.send_packets();
    });
  }

  void run_operations(std::size_t operation_count) {
    for (; operation_count > 0 && !laptops_.empty(); --operation_count) {
      run_operation(sampler_.sample_element(laptops_));
      simulation_.run_for(sampler_.sample_log_uniform(1ms, 1s));
    }
  }

  // A laptop whose session has ended signs in again, as its liveness check would make it.
  void connect_all_laptops() {
    simulation_.wait_until([this] { return check_membership(cluster_); });
    std::map<SaId, TimePoint> check_times;
    simulation_.wait_until([&] {
      Expected<void> result;
      const TimePoint current_time = cluster_.loop.get_time();
      for (Laptop& laptop : laptops_) {
        if (!is_shown_as_up(laptop)) {
          if (!laptop.is_signing_in() && sampler_.sample_bool(0.2)) laptop.sign_in();
          result = make_error(ErrorCode::unavailable, "laptop {} is not up", laptop.get_index());
          continue;
        }
        const TimePoint check_time =
            check_times.try_emplace(laptop.get_child_id().value(), current_time).first->second;
        if (laptop.has_delivered_since(check_time)) continue;
        result =
            make_error(ErrorCode::unavailable, "laptop {} is shown as up, and exchanges no packets",
                       laptop.get_index());
        if (current_time - check_time > max_false_session_time)
          cluster_.trace.report_violation("coverage", "{}", result.error().message);
      }
      return result;
    });
    std::set<std::pair<Vni, IpAddress>> addresses;
    for (const Laptop& laptop : laptops_) {
      if (addresses.emplace(laptop.get_vni(), laptop.get_assigned_address()).second) continue;
      cluster_.trace.report_violation("address uniqueness", "two laptops have {}",
                                      laptop.get_assigned_address().to_string());
    }
  }

  void delete_tenants() {
    traffic_timer_.cancel();
    for (const Vni vni : laptop_vnis) {
      const QualifiedName name = get_endpoint_name(vni);
      proto::AdminRequest request;
      request.mutable_delete_user()->set_tenant(name.tenant);
      request.mutable_delete_user()->set_name("alice");
      apply_change(request);
      request.mutable_delete_endpoint()->set_tenant(name.tenant);
      request.mutable_delete_endpoint()->set_name(name.name);
      apply_change(request);
      apply_change(make_delete_network(name));
      apply_change(make_delete_tenant(name.tenant));
    }
  }

 private:
  void apply_change(proto::AdminRequest request) {
    is_change_pending_ = true;
    simulation_.fleet.apply_change(std::move(request), [this] { is_change_pending_ = false; });
    simulation_.wait_until([this]() -> Expected<void> {
      if (!is_change_pending_) return {};
      return make_error(ErrorCode::unavailable, "a change is unanswered");
    });
  }

  // The pool and the user's limit leave no room for a session that has leaked.
  void create_tenant(Vni vni) {
    const QualifiedName name = get_endpoint_name(vni);
    apply_change(make_create_tenant(name.tenant));
    proto::AdminRequest request = make_create_network(name, vni);
    request.mutable_create_network()->set_frontend_group(std::string(frontend_group_name));
    *request.mutable_create_network()->mutable_routes(0)->mutable_vtep() =
        to_proto(Endpoint{make_indexed_address("100.96.0.0", vni), laptop_vtep_port});
    apply_change(request);

    proto::RemoteEndpointRecord& endpoint = *request.mutable_create_endpoint();
    endpoint.set_tenant(name.tenant);
    endpoint.set_name(name.name);
    endpoint.set_uid(sampler_.sample_bits());
    *endpoint.add_address_pools() = to_proto(IpPrefix::parse("10.9.0.0/30").value());
    proto::Rate& rate = *endpoint.mutable_tunnel_template()->mutable_committed_rate();
    rate.set_bits_per_second(1'000'000);
    rate.set_packets_per_second(1000);
    apply_change(request);

    proto::UserRecord& user = *request.mutable_create_user();
    user.set_tenant(name.tenant);
    user.set_name("alice");
    user.set_uid(sampler_.sample_bits());
    user.add_networks(name.name);
    user.set_max_sessions(laptops_per_tenant);
    user.set_encrypted_password_hash(cluster_.master_key.encrypt_secret(
        get_password_context(user), crypto::compute_nt_password_hash(Laptop::password).value(),
        sampler_));
    apply_change(request);
    if (cluster_.trace.has_violation()) return;
    for (std::uint32_t count = 0; count < laptops_per_tenant; ++count) {
      laptops_.emplace_back(cluster_, laptops_.size(), *state_.endpoints.find_record(vni), "alice");
    }
  }

  void run_operation(Laptop& laptop) {
    const std::vector<std::pair<std::string_view, Task>> operations{
        {"signs in", [&] { laptop.sign_in(); }},
        {"signs out", [&] { laptop.sign_out(); }},
        {"shuts down", [&] { laptop.shut_down(); }},
        {"gets another NAT mapping", [&] { laptop.rebind_nat(); }},
        {"has its packets replayed", [&] { simulation_.replayer.replay_esp_packets(); }},
        {"has its messages replayed", [&] { simulation_.replayer.replay_ike_messages(); }}};
    const auto& [description, run_task] =
        laptop.get_child_id() ? sampler_.sample_element(operations) : operations.front();
    cluster_.trace.print_event("workload: laptop {} {}", laptop.get_index(), description);
    run_task();
  }

  [[nodiscard]] bool is_shown_as_up(const Laptop& laptop) const {
    for (const auto& [index, session] : state_.sessions.get_entries()) {
      if (session.record.child_sa_count() == 0) continue;
      for (const proto::ChildSaSummary& child : session.record.child_sas()) {
        if (child.sa_id() == laptop.get_child_id()) return true;
      }
    }
    return false;
  }

  void handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
    for (const ReceivedDatagram& datagram : datagrams) {
      if (datagram.destination.port == laptop_vtep_port) {
        laptops_.at(Laptop::read_laptop_index(datagram.payload))
            .handle_vxlan_datagram(datagram.payload);
      }
      for (Laptop& laptop : laptops_) {
        if (datagram.destination.address == laptop.get_public_address())
          laptop.handle_datagram(datagram);
      }
    }
  }

  Simulation& simulation_;
  Cluster& cluster_;
  Sampler& sampler_;
  const ClusterState& state_;
  std::deque<Laptop> laptops_;
  bool is_change_pending_ = false;
  Timer traffic_timer_{cluster_.loop};
};

}  // namespace

RunResult run_laptops(std::uint64_t seed, bool is_verbose) {
  Sampler sampler(seed);
  Simulation simulation({.seed = sampler.sample_bits(),
                         .is_verbose = is_verbose,
                         .controller_count = sampler.sample_integer(1, 3),
                         .frontend_count = sampler.sample_integer(1, 2),
                         .node_count = sampler.sample_integer(3, 5),
                         .direct_path_ratio = sampler.sample_value({0.0, 0.5, 1.0}),
                         .store_latency = sampler.sample_log_uniform(200us, 10ms),
                         .jitter = sampler.sample_value<Duration>({0s, 2ms})});
  LaptopRun run(simulation);
  simulation.cluster.trace.count_event("laptop runs");
  run.run_operations(sampler.sample_integer(2, 6));
  {
    const FaultInjector injector(simulation.cluster);
    run.run_operations(sampler.sample_integer(8, 24));
  }
  run.connect_all_laptops();
  run.run_operations(sampler.sample_integer(1, 8));
  run.connect_all_laptops();
  run.delete_tenants();
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
