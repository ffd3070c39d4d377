#include "control_plane/scheduler/scheduler.h"

#include "control_plane/membership/membership.h"
#include "control_plane/scheduler/admin_service.h"
#include "control_plane/scheduler/capacity_report.h"
#include "control_plane/scheduler/free_capacity.h"
#include "control_plane/scheduler/load_publisher.h"
#include "control_plane/scheduler/member_roster.h"
#include "control_plane/scheduler/traffic_collector.h"
#include "control_plane/scheduler/usage_trimmer.h"
#include "shared/common/liveness_timings.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

struct Scheduler::Components {
  Components(ControllerContext& context, const Lease& lease, Duration failure_timeout,
             SchedulerStandby& standby, const ResponseIndex& responses, Provisioner* provisioner,
             SignInAcceptor accept_sign_in)
      : transport(context.transport),
        admin_service(context, lease, standby, responses, provisioner, std::move(accept_sign_in)),
        membership(context, lease, failure_timeout),
        report_watermark(context, lease),
        traffic_collector(context, lease, report_watermark),
        usage_trimmer(context, lease, report_watermark),
        load_publisher(context, lease),
        free_capacity_publisher(context, lease, admin_service.get_reservations(),
                                [this] { return admin_service.is_loaded(); }),
        member_roster(context, lease),
        loss_timer(context.loop) {
    loss_timer.start_periodic(LivenessTimings(failure_timeout).heartbeat_interval, [this] {
      admin_service.get_pool_manager().get_drains().drain_lossy_nodes(
          membership.list_lossy_nodes());
    });
  }

  void answer_query(const IncarnationId& sender, const proto::CapacityQuery& query) {
    if (!admin_service.is_loaded() || query.cipher_tier() > max_cipher_tier) return;
    proto::ControlMessage message;
    *message.mutable_capacity_report() =
        make_capacity_report(admin_service.get_reservations().get_pool(), query);
    transport.send_message(sender, std::move(message));
  }

  Transport& transport;
  AdminService admin_service;
  Membership membership;
  ReportWatermark report_watermark;
  TrafficCollector traffic_collector;
  UsageTrimmer usage_trimmer;
  LoadPublisher load_publisher;
  FreeCapacityPublisher free_capacity_publisher;
  MemberRoster member_roster;
  Timer loss_timer;
};

Scheduler::Scheduler(ControllerContext& context, const Lease& lease, Duration failure_timeout,
                     SchedulerStandby& standby, const ResponseIndex& responses,
                     Provisioner* provisioner, SignInAcceptor accept_sign_in)
    : components_(std::make_unique<Components>(context, lease, failure_timeout, standby, responses,
                                               provisioner, std::move(accept_sign_in))) {}

Scheduler::~Scheduler() = default;

void Scheduler::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_admin_request()) {
    components_->admin_service.handle_request(sender.incarnation, message.admin_request());
  } else if (message.has_capacity_query()) {
    components_->answer_query(sender.incarnation, message.capacity_query());
  } else if (message.has_session_probe_answer()) {
    components_->admin_service.handle_probe_answer(message.session_probe_answer());
  } else if (message.has_node_load()) {
    components_->admin_service.get_pool_manager().handle_load(message.node_load());
    components_->load_publisher.handle_load(message.node_load());
    components_->report_watermark.handle_load(message.node_load());
    components_->traffic_collector.handle_load(sender.incarnation, message.node_load());
  } else if (message.has_node_demand()) {
    components_->admin_service.get_pool_manager().handle_demand(message.node_demand());
  } else if (message.has_steering_subscription()) {
    components_->admin_service.get_retired_vnis().handle_subscription(
        sender.incarnation, message.steering_subscription());
  } else if (message.has_traffic_response()) {
    components_->traffic_collector.handle_response(sender, message.traffic_response());
  } else {
    if (message.has_node_status())
      components_->admin_service.get_pool_manager().handle_node_status(message.node_status());
    if (message.has_frontend_status())
      components_->admin_service.handle_frontend_status(message.frontend_status());
    components_->membership.handle_message(sender, message);
  }
}

std::vector<Metric> Scheduler::collect_metrics() const {
  const AdminService& service = components_->admin_service;
  if (!service.is_loaded()) return {};
  return {make_capacity_metric(service.get_reservations().get_pool())};
}

std::size_t Scheduler::get_reservation_count() const {
  return components_->admin_service.get_reservations().get_reservation_count();
}

}  // namespace ipsecgw
