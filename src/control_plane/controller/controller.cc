#include "control_plane/controller/controller.h"

#include <absl/container/flat_hash_set.h>

#include "control_plane/controller/frontend_introduction.h"
#include "control_plane/controller/mirror_transfer.h"
#include "control_plane/store/reconnections.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

Metric make_frontend_metric(const FrontendUsageTracker& tracker) {
  std::map<std::pair<std::string, std::string>, double> maximums;
  for (const auto& [name, usage] : tracker.list_usages()) {
    for (const auto& [kind, value] : {std::pair("committed", usage.committed_utilization),
                                      std::pair("measured", usage.utilization)}) {
      double& maximum = maximums[{usage.record->group().name(), kind}];
      maximum = std::max(maximum, value);
    }
  }
  Metric metric{"ipsecgw_controller_frontend_utilization",
                "The highest committed_utilization or utilization of a group's front ends.",
                MetricType::gauge};
  for (const auto& [key, value] : maximums)
    metric.samples.push_back({{{"group", key.first}, {"kind", key.second}}, value});
  return metric;
}

// A group without a tunnel, an endpoint or an active front end has no sample: it may be a retired
// or a future one.
Metric make_active_frontend_metric(const ClusterState& state, const AdminClient& admin_client) {
  std::map<std::string, double> counts;
  for (const std::string& group : admin_client.get_frontend_usage().list_groups_with_tunnels())
    counts.try_emplace(group);
  for (const auto& [vni, entry] : state.endpoints.get_entries()) {
    if (const proto::NetworkRecord* network = state.networks.find_record(vni))
      counts.try_emplace(network->frontend_group());
  }
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    if (admin_client.get_liveness().is_live(incarnation) &&
        admin_client.get_frontend_usage().is_ready(incarnation)) {
      ++counts[entry.record.group().name()];
    }
  }
  for (const auto& [incarnation, record] : state.provisional_frontends) {
    if (state.frontends.find_entry(incarnation) == nullptr) ++counts[record.group().name()];
  }
  Metric metric{"ipsecgw_controller_active_frontends",
                "Front ends of the group that report to this controller and can take traffic.",
                MetricType::gauge};
  for (const auto& [group, count] : counts) metric.samples.push_back({{{"group", group}}, count});
  return metric;
}

}  // namespace

Controller::Controller(ControllerContext& context, const RoleOptions& options,
                       const PoolOptions& pool_options, Provisioner* provisioner)
    : context_(context),
      failure_timeout_(options.failure_timeout),
      provisioner_(provisioner),
      role_manager_(context, options, *this),
      shard_host_(context, std::bind_front(&AdminClient::submit_request, &admin_client_),
                  options.failure_timeout),
      steering_publisher_(context, [this] { return role_manager_.get_monitor().get_rank(); }),
      frontend_monitor_(context, options.failure_timeout,
                        [this](const IncarnationId& frontend) {
                          steering_publisher_.handle_frontend_change(frontend);
                          shard_host_.schedule_unconverged_tunnels();
                        }),
      admin_client_(context, pool_options, options.failure_timeout),
      scheduler_standby_(context, pool_options) {
  shard_host_.start_first_audit();
  context.transport.set_message_handler(
      scope_.bind_callback(std::bind_front(&MessageBacklog::handle_message, &backlog_)));
}

std::vector<Metric> Controller::collect_metrics() const {
  std::vector<Metric> metrics = shard_host_.collect_metrics();
  std::ranges::move(recovery_meter_.collect_metrics(), std::back_inserter(metrics));
  std::ranges::move(backlog_.collect_metrics(), std::back_inserter(metrics));
  std::ranges::move(bgp_meter_.collect_metrics(), std::back_inserter(metrics));
  if (scheduler_) std::ranges::move(scheduler_->collect_metrics(), std::back_inserter(metrics));
  const auto add_gauge = [&](const char* name, const char* help, auto value) {
    metrics.push_back(make_gauge(name, help, value));
  };
  const bool is_store_reachable = !role_manager_.get_monitor().has_lost_store();
  const std::size_t scheduler_count = scheduler_ && is_store_reachable ? 1 : 0;
  add_gauge("ipsecgw_controller_shards", "Shards that this controller runs.",
            role_manager_.count_running_shards());
  add_gauge("ipsecgw_controller_reaches_store", "0 once the store has not answered it for 5 s.",
            is_store_reachable ? 1 : 0);
  add_gauge("ipsecgw_controller_is_scheduler",
            "1 if this controller runs the scheduler and reaches the store.", scheduler_count);
  add_gauge("ipsecgw_controller_is_scheduler_standby",
            "1 if this controller has loaded what it needs to replace the scheduler.",
            scheduler_standby_.is_warm() ? 1 : 0);
  add_gauge("ipsecgw_scheduler_reservations",
            "Reservations of tunnels and of the sources of unfinished moves.",
            scheduler_ ? scheduler_->get_reservation_count() : 0);
  add_gauge("ipsecgw_controller_store_revision", "Latest store revision that it has applied.",
            context_.state.get_revision());
  add_gauge("ipsecgw_controller_damaged_records", "Stored records that it cannot read.",
            context_.state.count_damaged_records());
  add_gauge("ipsecgw_controller_unstored_traffic_bytes",
            "Size of its copies of the nodes' traffic reports that the store lacks.",
            traffic_copies_.count_bytes());
  add_gauge("ipsecgw_controller_reconnecting_tunnels",
            "Tunnels that wait to reconnect since a restore or repair discarded their SAs.",
            count_reconnections(context_.state));
  metrics.push_back(make_frontend_metric(admin_client_.get_frontend_usage()));
  metrics.push_back(make_active_frontend_metric(context_.state, admin_client_));
  add_gauge("ipsecgw_controller_outside_faults",
            "Lost carriers, and paths to responders on which probes get no reply.",
            admin_client_.get_edge_monitor().list_problems().size());
  return metrics;
}

void Controller::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_mirror_request()) {
    return answer_mirror_request(context_, sender.incarnation, message.mirror_request());
  }
  const Revision member_revision =
      std::max({message.steering_subscription().revision(),
                message.steering_subscription().history_mark().revision(),
                message.node_status().directive_revision()});
  revision_observer_(member_revision);
  context_.reported_revision = std::max({context_.reported_revision, member_revision,
                                         message.node_status().history_mark().revision(),
                                         message.controller_heartbeat().revision()});
  if (message.has_node_status()) {
    node_history_verifier_.verify_mark(sender.incarnation, message.node_status().history_mark());
  }
  failure_announcer_.handle_subscription(message.steering_subscription());
  role_manager_.handle_message(sender, message);
  if (message.has_frontend_status()) {
    frontend_monitor_.handle_status(sender.incarnation, message.frontend_status().frontend());
  }
  shard_host_.handle_message(sender, message);
  // Front ends send IKE to each controller that answers them, and this one could not forward it.
  if (!role_manager_.get_monitor().is_isolated())
    steering_publisher_.handle_message(sender, message);
  admin_client_.handle_message(sender, message);
  traffic_copies_.handle_message(sender, message);
  if (scheduler_) scheduler_->handle_message(sender, message);
  if (message.has_frontend_status()) introduce_frontend(context_, message.frontend_status());
  if (message.has_path_check_response()) {
    admin_client_.get_path_checker().handle_response(sender.incarnation,
                                                     message.path_check_response());
  }
}

void Controller::start_scheduler(const Lease& lease) {
  log_info("running the scheduler at epoch {}", lease.epoch);
  scheduler_.emplace(context_, lease, failure_timeout_, scheduler_standby_,
                     admin_client_.get_responses(), provisioner_,
                     std::bind_front(&ShardHost::accept_sign_in, &shard_host_));
  transfer_recorder_.set_lease(lease);
}

void Controller::set_peers(const std::set<IncarnationId>& peers) {
  shard_host_.set_peers(peers);
  if (std::exchange(was_store_reachable_, context_.is_store_reachable) &&
      !context_.is_store_reachable) {
    shard_host_.schedule_unconverged_tunnels();
  }
}

void Controller::stop_scheduler() {
  log_warning("lost the scheduler lease");
  scheduler_.reset();
  transfer_recorder_.set_lease(std::nullopt);
}

}  // namespace ipsecgw
