#include "control_plane/scheduler/testing/admin_harness.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Longer than the default watch delay of MemoryStoreClient.
constexpr Duration propagation_delay = 2ms;
// Above that of any pool, so that only the nodes limit the group "default".
const Rate frontend_capacity{1'000'000'000'000'000, 1'000'000'000'000};

// Returns an empty string unless the worker's node is active and not draining.
std::string find_usable_domain(const ClusterState& state, const OwnerId& owner) {
  if (!state.is_owner_active(owner)) return "";
  const proto::NodeDescriptor& node = state.nodes.find_record(owner)->node();
  return state.is_node_draining(node.name()) ? "" : node.failure_domain();
}

void check_domain_loss(const ClusterState& state, const std::string& lost_domain,
                       std::vector<std::string>& violations) {
  std::map<WorkerId, std::pair<std::uint64_t, std::uint64_t>> loads;
  for (const auto& [name, index] : state.get_tunnels_by_name()) {
    const proto::AssignmentRecord& assignment = *state.assignments.find_record(index);
    WorkerId worker = to_worker_id(assignment.worker());
    if (find_usable_domain(state, worker.owner) == lost_domain) {
      worker = to_worker_id(assignment.fallback());
    }
    const std::string domain = find_usable_domain(state, worker.owner);
    if (domain.empty() || domain == lost_domain) {
      violations.push_back(fmt::format("{} has no node if {} is lost", name.name, lost_domain));
      continue;
    }
    const proto::Rate& rate = state.tunnels.find_record(index)->committed_rate();
    loads[worker].first += rate.bits_per_second();
    loads[worker].second += rate.packets_per_second();
  }
  for (const auto& [worker, load] : loads) {
    const proto::NodeDescriptor& node = state.nodes.find_record(worker.owner)->node();
    if (load.first * node.workers_size() > node.capacity().bits_per_second() ||
        load.second * node.workers_size() > node.capacity().packets_per_second()) {
      violations.push_back(fmt::format("{} is overloaded if {} is lost", node.name(), lost_domain));
    }
  }
}

}  // namespace

AdminHarness::AdminHarness(const PoolOptions& options) : control_plane(loop, options, &fleet) {
  control_plane.add_frontend("default", frontend_capacity);
  const bool is_created = run_request(make_create_tenant("acme")) &&
                          run_request(make_create_network({"acme", "prod"}, 1));
  IPSECGW_CHECK(is_created, "cannot create the network acme/prod");
}

void AdminHarness::add_nodes(int node_count, TestNodeOptions options) {
  for (int count = 0; count < node_count; ++count) {
    options.name = fmt::format("n{}", owners.size());
    owners.push_back(control_plane.add_node(options));
  }
  loop.run_for(propagation_delay);
}

proto::AdminRequest AdminHarness::assign_request_id(proto::AdminRequest request) {
  *request.mutable_request_id() = to_proto(RequestId::generate(random));
  return request;
}

std::vector<Expected<void>> AdminHarness::run_requests(
    const std::vector<proto::AdminRequest>& requests) {
  std::vector<Expected<void>> outcomes(requests.size());
  std::size_t outcome_count = 0;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const proto::AdminRequest& request = requests[index];
    control_plane.get_controller((index + 1) % TestControlPlane::controller_count)
        .client.submit_request(request.has_request_id() ? request : assign_request_id(request),
                               [&, index](const Expected<void>& outcome) {
                                 outcomes[index] = outcome;
                                 ++outcome_count;
                               });
  }
  const bool is_complete = loop.run_until([&] { return outcome_count == requests.size(); },
                                          2 * AdminClient::max_request_duration);
  IPSECGW_CHECK(is_complete, "{} of {} requests have an outcome", outcome_count, requests.size());
  loop.run_for(propagation_delay);
  return outcomes;
}

Expected<void> AdminHarness::run_request(const proto::AdminRequest& request) {
  return run_requests({request}).front();
}

int AdminHarness::create_tunnels(int tunnel_count, TestTunnelOptions options) {
  std::vector<proto::AdminRequest> requests;
  for (int count = 0; count < tunnel_count; ++count) {
    options.number = next_tunnel_number++;
    requests.push_back(make_create_tunnel(options));
  }
  return count_successes(run_requests(requests));
}

std::string AdminHarness::get_node_name(const proto::WorkerId& worker) const {
  return state.nodes.get_entries().at(to_owner_id(worker.owner())).record.node().name();
}

const proto::AssignmentRecord& AdminHarness::get_assignment(const QualifiedName& tunnel) const {
  return *state.assignments.find_record(state.get_tunnels_by_name().at(tunnel));
}

AdminHarness::CountsByNode AdminHarness::count_tunnels_by_node() const {
  CountsByNode counts;
  for (const auto& [name, index] : state.get_tunnels_by_name()) {
    ++counts[get_node_name(get_assignment(name).worker())];
  }
  return counts;
}

std::vector<std::string> AdminHarness::list_violations() const {
  std::set<std::string> domains;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    domains.insert(find_usable_domain(state, owner));
  }
  domains.erase("");
  if (domains.size() == 1) domains.clear();
  domains.insert("nothing");
  std::vector<std::string> violations;
  for (const std::string& domain : domains) check_domain_loss(state, domain, violations);
  return violations;
}

int count_successes(const std::vector<Expected<void>>& outcomes) {
  return static_cast<int>(std::count_if(outcomes.begin(), outcomes.end(),
                                        [](const auto& outcome) { return outcome.has_value(); }));
}

std::string format_outcome(const Expected<void>& outcome) {
  return outcome ? "ok" : outcome.error().to_string();
}

}  // namespace ipsecgw
