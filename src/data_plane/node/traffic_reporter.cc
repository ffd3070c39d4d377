#include "data_plane/node/traffic_reporter.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Groups the last counts of tunnels that leave. A drained node must have sent them when it stops.
constexpr Duration departure_report_interval = 100ms;
// The scheduler's requests come about every copy_interval, and each closes the reports itself.
constexpr Duration request_tolerance = 500ms;

}  // namespace

TrafficReporter::TrafficReporter(EventLoop& loop, Transport& transport,
                                 const std::string& saved_counts)
    : loop_(loop), transport_(transport) {
  traffic_.load_counts(saved_counts);
}

void TrafficReporter::start_owner(const OwnerId& owner) {
  owner_ = owner;
  traffic_.start_owner(owner);
}

void TrafficReporter::discard_latest_counts() {
  traffic_.get_outbox().discard_open_sums(to_unix_hour(get_usage_time()));
}

// The first scheduler sets the usage clock while it admits the node.
void TrafficReporter::set_scheduler(const IncarnationId& scheduler) {
  scheduler_ = scheduler;
  if (!clock_epoch_) send_copies();
}

void TrafficReporter::add_batch(const TrafficBatch& batch) {
  const WallTime time = get_usage_time();
  for (const TrafficIncrement& increment : batch.increments) {
    traffic_.get_outbox().add_increment(increment, time);
  }
  if (!batch.has_departure || departure_timer_.is_pending()) return;
  departure_timer_.start_once(departure_report_interval, [this] {
    proto::TrafficResponse response = traffic_.get_outbox().take_response();
    *response.mutable_owner() = to_proto(owner_);
    if (!response.reports().empty()) send_response(scheduler_, std::move(response));
    send_copies();
  });
}

void TrafficReporter::handle_request(const IncarnationId& controller,
                                     const proto::TrafficRequest& request) {
  if (request.has_clock_epoch_unix_milliseconds()) {
    if (controller == scheduler_) {
      clock_epoch_ = WallTime(request.clock_epoch_unix_milliseconds() * 1ms);
    }
    return;
  }
  proto::TrafficResponse response = traffic_.handle_request(request);
  if (!response.reports().empty()) send_response(controller, std::move(response));
  if (request.is_for_copy() || to_owner_id(request.owner()) != owner_) return;
  send_copies();
  copy_timer_.start_once(copy_interval + request_tolerance, [this] { send_copies(); });
}

void TrafficReporter::complete_load(proto::NodeLoad& load) {
  const WallTime time = get_usage_time();
  load.set_unix_milliseconds(time.time_since_epoch() / 1ms);
  load.set_first_unstored_unix_milliseconds(
      std::min(time, traffic_.find_first_unstored_time()).time_since_epoch() / 1ms);
  load.set_has_unstored_traffic(has_unstored_traffic());
  for (proto::TrafficResponse& offer : traffic_.list_offers()) {
    send_response(scheduler_, std::move(offer));
  }
}

WallTime TrafficReporter::get_usage_time() const {
  return clock_epoch_ ? *clock_epoch_ + loop_.get_time().time_since_epoch() : loop_.get_wall_time();
}

void TrafficReporter::send_response(const IncarnationId& controller,
                                    proto::TrafficResponse response) {
  proto::ControlMessage message;
  *message.mutable_traffic_response() = std::move(response);
  transport_.send_message(controller, std::move(message));
}

void TrafficReporter::send_copies() {
  for (proto::TrafficResponse& copy : traffic_.take_copies()) {
    if (to_owner_id(copy.owner()) == owner_) {
      proto::ClockReading& clocks = *copy.mutable_clocks();
      clocks.set_monotonic_milliseconds(loop_.get_time().time_since_epoch() / 1ms);
      clocks.set_system_unix_milliseconds(loop_.get_wall_time().time_since_epoch() / 1ms);
      if (clock_epoch_)
        clocks.set_usage_unix_milliseconds(get_usage_time().time_since_epoch() / 1ms);
    }
    proto::ControlMessage message;
    *message.mutable_traffic_response() = std::move(copy);
    transport_.send_to_controllers(message);
  }
  copy_timer_.start_once(copy_interval, [this] { send_copies(); });
}

}  // namespace ipsecgw
