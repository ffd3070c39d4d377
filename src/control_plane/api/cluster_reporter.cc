#include "control_plane/api/cluster_reporter.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "control_plane/catalog/not_found_error.h"
#include "control_plane/membership/membership.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/placement/node_pool.h"
#include "control_plane/store/activated_worker.h"
#include "control_plane/store/lost_members.h"
#include "control_plane/store/reconnections.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// The smallest witness set that survives the loss of any one node.
constexpr int sufficient_witness_count = 2;

Json describe_rate(const Rate& rate) {
  return {{"rate", rate.bits_per_second}, {"packet_rate", rate.packets_per_second}};
}

void add_unready_reason(Json& cluster, std::string reason) {
  cluster["unready_reasons"].push_back(std::move(reason));
}

// A killed node counts as live for seconds, in which its successor may already be a member.
bool has_complete_witness_set(const proto::NodeRecord& record, int required_count,
                              const std::set<IncarnationId>& member_incarnations,
                              const LivenessTracker& liveness) {
  const auto& witnesses = record.witness_set().witnesses();
  return record.proposed_witness_set().generation() == 0 && witnesses.size() >= required_count &&
         std::all_of(witnesses.begin(), witnesses.end(), [&](const proto::Witness& witness) {
           const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
           return liveness.is_live(incarnation) &&
                  (witness.is_tie_breaker() || member_incarnations.contains(incarnation));
         });
}

Json describe_cost_model(const proto::CostModel& model) {
  if (model.costs().empty()) return nullptr;
  Json json{{"cpu_share", model.cpu_share()}, {"link_rate", nullptr}};
  if (model.link_bits_per_second() > 0)
    json["link_rate"] = std::llround(model.link_bits_per_second() * committable_share);
  for (const proto::CipherCost& cost : model.costs()) {
    json["costs"].push_back({{"cipher", proto::EspCipher_Name(cost.cipher())},
                             {"nanoseconds_per_packet", cost.nanoseconds_per_packet()},
                             {"nanoseconds_per_byte", cost.nanoseconds_per_byte()}});
  }
  return json;
}

Json describe_version(const LivenessTracker& liveness, const IncarnationId& incarnation) {
  const std::optional<std::string> version = liveness.find_version(incarnation);
  return version ? Json(*version) : Json();
}

std::string describe_store_outage(const ClusterState& state) {
  return fmt::format(
      "the store does not answer: tunnels still rekey and fail over, but changes and sign-ins are "
      "refused, and a node that restarts cannot rejoin; {} records wait to be stored",
      state.placements.get_unstored_keys().size() + state.sessions.get_unstored_keys().size());
}

}  // namespace

ClusterReporter::ClusterReporter(
    EventLoop& loop, const ClusterState& state, const LivenessTracker& liveness,
    const FrontendUsageTracker& frontend_usage, const EdgeMonitor& edge_monitor,
    std::reference_wrapper<const std::size_t> configured_controller_count)
    : state_(state),
      liveness_(liveness),
      frontend_usage_(frontend_usage),
      edge_monitor_(edge_monitor),
      redundancy_(state, configured_controller_count),
      interruptions_(loop, state) {
  const auto on_change = [this](TunnelIndex index, const auto*... /*entries*/) {
    count_tunnel(index);
  };
  subscriptions_ = {state.placements.watch_entries(on_change),
                    state.tunnels.add_listener(on_change)};
}

Json ClusterReporter::list_nodes() const {
  std::set<std::string> names;
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    names.insert(entry.record.node().name());
  }
  return list_nodes(names);
}

Json ClusterReporter::list_nodes(const std::set<std::string>& names) const {
  Json page{{"items", Json::array()}, {"next_page_token", nullptr}};
  for (const auto& [name, summary] : summarize_nodes()) {
    if (names.contains(name)) page["items"].push_back(describe_node(summary));
  }
  return page;
}

Expected<Json> ClusterReporter::get_node(const std::string& name) const {
  const NodeSummaries summaries = summarize_nodes();
  const auto iterator = summaries.find(parse_node_name(name).value_or(name));
  if (iterator == summaries.end()) return make_not_found_error("node", name);
  return describe_node(iterator->second);
}

std::vector<NodeUsage> ClusterReporter::list_node_usages() const {
  absl::flat_hash_map<OwnerId, const proto::OwnerLoad*> loads;
  if (const proto::PoolLoadRecord* record = state_.pool_load.find_record("")) {
    for (const proto::OwnerLoad& load : record->owners()) loads[to_owner_id(load.owner())] = &load;
  }
  std::vector<NodeUsage> usages;
  const Rate shared_rate = frontend_usage_.sum_shared_commitments();
  const NodeSummaries summaries = summarize_nodes();
  for (const auto& [name, summary] : summaries) {
    const proto::NodeDescriptor& node = summary.latest->record.node();
    NodeUsage usage{node.name(), node.failure_domain(), get_state(summary),
                    summary.usage.tunnel_count};
    const CapacityModel capacity = CapacityModel::from_node(node).divide_link(node.workers_size());
    usage.committed_utilization =
        (summary.usage.committed.get_utilization(capacity) +
         shared_rate.get_utilization(capacity) / static_cast<double>(summaries.size())) /
        std::max(node.workers_size(), 1);
    if (const auto load = loads.find(summary.latest_owner); load != loads.end()) {
      usage.utilization = load->second->utilization();
      usage.bits_per_second = load->second->bits_per_second();
    }
    usages.push_back(usage);
  }
  for (const auto& [name, record] : list_lost_nodes(state_)) {
    usages.push_back({name, record->failure_domain(), "failed"});
  }
  std::ranges::sort(usages, {}, &NodeUsage::name);
  return usages;
}

Json ClusterReporter::describe_cluster(bool is_store_available,
                                       const StoreDiagnosis& store_diagnosis) const {
  Json cluster{{"unready_reasons", Json::array()},
               {"is_store_available", is_store_available},
               {"revision", state_.get_revision()},
               {"tenant_count", state_.tenants.get_entries().size()},
               {"network_count", state_.networks.get_entries().size()},
               {"tunnel_count", state_.get_tunnels_by_name().size()}};
  if (!is_store_available) add_unready_reason(cluster, describe_store_outage(state_));
  add_controller_status(cluster);
  add_node_status(cluster);
  add_frontend_status(cluster);
  cluster["is_operational"] = cluster["unready_reasons"].empty();
  for (std::string& problem : edge_monitor_.list_problems()) {
    add_unready_reason(cluster, std::move(problem));
  }
  for (const auto& [name, entry] : state_.node_settings.get_entries()) {
    if (!entry.record.is_lossy()) continue;
    add_unready_reason(
        cluster, fmt::format("node {} is drained because its internal link loses packets", name));
  }
  if (!store_diagnosis.cause.empty()) add_unready_reason(cluster, store_diagnosis.cause);
  for (std::string& loss : redundancy_.list_losses(cluster["controllers"].size())) {
    add_unready_reason(cluster, std::move(loss));
  }
  if (const std::size_t count = interruptions_.count_tunnels(); count > 0) {
    add_unready_reason(cluster, fmt::format("{} of {} tunnels have not resumed after a failure",
                                            count, state_.assignments.get_entries().size()));
  }
  if (const std::size_t count = count_reconnections(state_); count > 0) {
    add_unready_reason(
        cluster, fmt::format("{} of {} tunnels wait to reconnect after a restore or repair", count,
                             state_.assignments.get_entries().size()));
  }
  cluster["is_ready"] = cluster["unready_reasons"].empty();
  return cluster;
}

Expected<std::string> ClusterReporter::parse_node_name(std::string_view text) const {
  constexpr std::size_t max_size = 253;
  const std::string_view typed_name = trim_whitespace(text);
  if (typed_name.empty() || typed_name.size() > max_size) {
    return make_error(ErrorCode::invalid_argument, "expected a node name, got {}",
                      quote_text(text));
  }
  std::string result(typed_name);
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    const std::string& name = entry.record.node().name();
    if (name == typed_name) return name;
    if (equals_ignoring_case(name, typed_name)) result = name;
  }
  return result;
}

void ClusterReporter::count_tunnel(TunnelIndex index) {
  if (const auto previous = counted_tunnels_.extract(index)) {
    Usage& usage = usage_[previous.mapped().owner];
    usage.committed -= previous.mapped().rate;
    if (--usage.tunnel_count == 0) usage_.erase(previous.mapped().owner);
  }
  const auto worker = find_activated_worker(state_.placements.find_record(index));
  if (!worker) return;
  const Rate rate =
      Rate::create_in_tier(/*tier=*/0, get_commitment(*state_.tunnels.find_record(index)));
  counted_tunnels_[index] = {worker->owner, rate};
  Usage& usage = usage_[worker->owner];
  usage.committed += rate;
  ++usage.tunnel_count;
}

ClusterReporter::NodeSummaries ClusterReporter::summarize_nodes() const {
  NodeSummaries summaries;
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    NodeSummary& summary = summaries[entry.record.node().name()];
    if (summary.latest == nullptr || entry.create_revision > summary.latest->create_revision) {
      summary.latest = &entry;
      summary.latest_owner = owner;
    }
    if (const auto usage = usage_.find(owner); usage != usage_.end()) {
      summary.usage.tunnel_count += usage->second.tunnel_count;
      summary.usage.committed += usage->second.committed;
    }
    summary.is_referenced |= state_.is_owner_referenced(owner);
  }
  return summaries;
}

Json ClusterReporter::describe_node(const NodeSummary& summary) const {
  const proto::NodeRecord& record = summary.latest->record;
  const proto::NodeDescriptor& node = record.node();
  return {{"name", node.name()},
          {"state", get_state(summary)},
          {"failure_domain", node.failure_domain()},
          {"rack", node.rack()},
          {"version", describe_version(liveness_, get_incarnation(record))},
          {"worker_count", node.workers_size()},
          {"witness_count", record.witness_set().witnesses_size()},
          {"tunnel_count", summary.usage.tunnel_count},
          {"is_draining", state_.is_node_draining(node.name())},
          {"is_drained", is_drained(summary)},
          {"capacity", describe_rate(to_rate(node.capacity()))},
          {"cost_model", describe_cost_model(node.cost_model())},
          {"committed", describe_rate(summary.usage.committed)}};
}

bool ClusterReporter::is_drained(const NodeSummary& summary) const {
  const std::string& name = summary.latest->record.node().name();
  return state_.is_node_draining(name) && !summary.is_referenced &&
         !is_in_any_witness_set(state_, name) &&
         !liveness_.has_unstored_traffic(get_incarnation(summary.latest->record));
}

const char* ClusterReporter::get_state(const NodeSummary& summary) const {
  const proto::NodeRecord& record = summary.latest->record;
  if (const char* state = find_inactive_state(record)) return state;
  if (!state_.is_node_draining(record.node().name())) return "active";
  return is_drained(summary) ? "drained" : "draining";
}

const char* ClusterReporter::find_inactive_state(const proto::NodeRecord& record) const {
  if (!is_live(record)) return "failed";
  if (!liveness_.is_live(get_incarnation(record))) return "unresponsive";
  return record.state() == proto::OWNER_STATE_ACTIVE ? nullptr : "joining";
}

void ClusterReporter::add_controller_status(Json& cluster) const {
  std::map<IncarnationId, std::string> live_names;
  std::map<std::string, std::size_t> shard_counts;
  Json versions;
  for (const Member& controller : liveness_.list_live_controllers()) {
    live_names[controller.incarnation] = controller.name;
    shard_counts[controller.name] = 0;
    versions[controller.name] = describe_version(liveness_, controller.incarnation);
  }
  std::size_t leased_shard_count = 0;
  for (const auto& [incarnation, name] : live_names) {
    shard_counts[name] = state_.shard_holders.count_shards(incarnation);
    leased_shard_count += shard_counts[name];
  }
  cluster["scheduler"] = nullptr;
  if (const proto::LeaseRecord* lease = state_.leases.find_record(scheduler_lease_index)) {
    const auto holder = live_names.find(to_incarnation_id(lease->holder()));
    if (holder != live_names.end()) cluster["scheduler"] = holder->second;
  }
  for (const auto& [name, count] : shard_counts) {
    cluster["controllers"].push_back(
        {{"name", name}, {"shard_count", count}, {"version", versions[name]}});
  }
  cluster["shard_count"] = shard_count;
  cluster["leased_shard_count"] = leased_shard_count;
  if (cluster["scheduler"].is_null()) {
    add_unready_reason(cluster, "the scheduler has no live controller");
  }
  if (leased_shard_count < shard_count) {
    add_unready_reason(cluster, fmt::format("{} shards have no live controller",
                                            shard_count - leased_shard_count));
  }
}

void ClusterReporter::add_node_status(Json& cluster) const {
  std::vector<const proto::NodeRecord*> members;
  std::set<IncarnationId> member_incarnations;
  std::size_t undrained_count = 0;
  for (const auto& [name, summary] : summarize_nodes()) {
    const proto::NodeRecord& record = summary.latest->record;
    if (!is_live(record)) continue;
    members.push_back(&record);
    member_incarnations.insert(to_incarnation_id(record.node().incarnation()));
    if (!state_.is_node_draining(name)) ++undrained_count;
  }
  std::size_t ready_count = 0;
  for (const proto::NodeRecord* record : members) {
    const std::string& name = record->node().name();
    const bool has_other_node = undrained_count > (state_.is_node_draining(name) ? 0 : 1);
    const int required_count = has_other_node ? sufficient_witness_count : 0;
    if (const char* state = find_inactive_state(*record)) {
      add_unready_reason(cluster, fmt::format("node '{}' is {}", name, state));
    } else if (!has_complete_witness_set(*record, required_count, member_incarnations, liveness_)) {
      add_unready_reason(cluster, fmt::format("node '{}' has an incomplete witness set", name));
    } else {
      ++ready_count;
    }
  }
  if (members.empty()) add_unready_reason(cluster, "no node has joined");
  cluster["ready_node_count"] = ready_count;
  cluster["lost_nodes"] = Json::array();
  for (const auto& [name, record] : list_lost_nodes(state_)) cluster["lost_nodes"].push_back(name);
}

void ClusterReporter::add_frontend_status(Json& cluster) const {
  std::map<std::string, const proto::FrontendRecord*> live_frontends;
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    const std::string& name = entry.record.name();
    if (liveness_.is_live(incarnation)) {
      live_frontends[name] = &entry.record;
      if (frontend_usage_.is_ready(incarnation)) continue;
      add_unready_reason(cluster,
                         fmt::format("front end '{}' takes no traffic: it is starting or stopping, "
                                     "lacks most nodes, or has a failed outside link",
                                     name));
    } else if (std::ranges::none_of(state_.provisional_frontends, [&](const auto& other) {
                 return other.second.name() == name;
               })) {
      add_unready_reason(cluster, fmt::format("front end '{}' is unresponsive", name));
    }
  }
  for (const auto& [incarnation, record] : state_.provisional_frontends) {
    live_frontends[record.name()] = &record;
  }
  if (live_frontends.empty()) add_unready_reason(cluster, "no front end has joined");

  std::map<std::string, std::size_t> frontend_counts;
  cluster["frontends"] = Json::array();
  for (const auto& [name, frontend] : live_frontends) {
    const std::string& group = frontend->group().name();
    ++frontend_counts[group];
    cluster["frontends"].push_back(
        {{"name", name},
         {"failure_domain", frontend->failure_domain()},
         {"group", group},
         {"version", describe_version(liveness_, to_incarnation_id(frontend->incarnation()))}});
  }
  cluster["frontend_groups"] = Json::array();
  for (const auto& [name, entry] : state_.frontend_groups.get_entries()) {
    cluster["frontend_groups"].push_back(
        {{"name", name},
         {"frontend_count", frontend_counts[name]},
         {"ike_endpoint", to_endpoint(entry.record.ike_endpoint()).to_string()},
         {"nat_t_endpoint", to_endpoint(entry.record.nat_t_endpoint()).to_string()},
         {"vxlan_endpoint", to_endpoint(entry.record.vxlan_endpoint()).to_string()}});
  }
}

}  // namespace ipsecgw
