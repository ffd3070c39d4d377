#include "control_plane/controller/message_backlog.h"

#include <optional>

#include "control_plane/ike/encoding/datagram.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr std::string_view admin_class = "admin";
constexpr std::string_view sign_in_class = "sign_in";  // So that no API change waits behind a wave.
constexpr std::string_view load_class = "load";
constexpr std::string_view sa_init_class = "ike_sa_init";
// A wave of sign-ins can fill it, and established tunnels' messages must not be dropped for that.
constexpr std::string_view auth_class = "ike_auth";
constexpr std::string_view other_ike_class = "ike";
constexpr std::string_view routed_ike_class = "routed_ike";
constexpr std::string_view host_packet_class = "host_packet";

// What a waiting message occupies beyond its serialized size.
constexpr std::size_t message_overhead_size = 256;
// Above this backlog of other IKE messages, new handshakes wait. Otherwise they would cause drops
// of liveness checks and of IKE_AUTH requests, whose key exchange is already paid for.
constexpr std::size_t max_ike_byte_count_for_handshakes = MessageBacklog::max_byte_count / 16;
constexpr Duration handshake_throttle_duration = 20ms;
// A failover is a chain of round trips, each of which would otherwise wait behind a slice.
constexpr Duration failover_throttle_duration = 150ms;
// The standbys forward by then. The records of thousands of tunnels follow for seconds, and must
// not hold every handshake and change meanwhile.
constexpr Duration max_failover_throttle_duration = 1s;

bool is_failover(const ClusterState& state, const Stored<proto::PlacementRecord>* placement) {
  if (placement == nullptr || placement->record.predecessors().empty()) return false;
  const proto::NodeRecord* node = state.nodes.find_record(
      to_owner_id(placement->record.predecessors().rbegin()->worker().owner()));
  // A tunnel whose counters are lost needs IKE to resume.
  return node != nullptr && node->state() >= proto::OWNER_STATE_FAILED &&
         node->state() != proto::OWNER_STATE_LOST;
}

// Returns nullopt if message must not wait.
std::optional<std::string_view> classify_message(const proto::ControlMessage& message) {
  if (message.admin_request().has_open_session()) return sign_in_class;
  if (message.has_admin_request() || message.has_capacity_query()) return admin_class;
  if (message.has_host_packets()) return host_packet_class;
  if (message.has_node_load() || message.has_node_demand() || message.has_traffic_response()) {
    return load_class;
  }
  if (message.shard_message().has_record_batch()) return std::nullopt;
  if (message.has_shard_message()) return routed_ike_class;
  if (!message.has_ike_datagram()) return std::nullopt;
  const auto header = ike::parse_header(as_byte_span(message.ike_datagram().payload()));
  if (header && header->is_sa_init_request()) return sa_init_class;
  return header && header->continues_handshake() ? auth_class : other_ike_class;
}

}  // namespace

MessageBacklog::MessageBacklog(EventLoop& loop, const ClusterState& state,
                               Transport::MessageHandler handler)
    : loop_(loop), handler_(std::move(handler)) {
  for (const std::string_view name :
       {admin_class, sign_in_class, load_class, sa_init_class, auth_class, other_ike_class,
        routed_ike_class, host_packet_class}) {
    classes_.try_emplace(name, loop);
  }
  const auto watch_node = [this](const OwnerId& /*owner*/, const auto* /*previous*/,
                                 const auto* current) {
    if (current != nullptr && current->record.state() >= proto::OWNER_STATE_FAILED) {
      max_throttle_end_time_ = loop_.get_time() + max_failover_throttle_duration;
      throttle_for_failover();
    }
  };
  const auto watch_placement = [this, &state](TunnelIndex /*index*/, const auto* previous,
                                              const auto* current) {
    if (is_failover(state, previous) || is_failover(state, current)) throttle_for_failover();
  };
  subscriptions_ = {state.nodes.add_listener(watch_node),
                    state.placements.add_listener(watch_placement)};
}

void MessageBacklog::throttle_for_failover() {
  const TimePoint end_time =
      std::min(loop_.get_time() + failover_throttle_duration, max_throttle_end_time_);
  for (auto& [name, entry] : classes_) entry.queue.throttle_until(end_time);
}

void MessageBacklog::handle_message(const Member& sender, const proto::ControlMessage& message) {
  const std::optional<std::string_view> name = classify_message(message);
  if (!name) return handler_(sender, message);
  auto& [queue, drop_count] = classes_.at(*name);
  if ((name == auth_class || name == other_ike_class || name == routed_ike_class) &&
      queue.get_byte_count() > max_ike_byte_count_for_handshakes) {
    classes_.at(sa_init_class).queue.throttle_until(loop_.get_time() + handshake_throttle_duration);
  }
  if (queue.get_byte_count() >= max_byte_count) {
    ++drop_count;
    return;
  }
  queue.post_task([this, sender = sender, message = message] { handler_(sender, message); },
                  message.ByteSizeLong() + message_overhead_size);
}

std::vector<Metric> MessageBacklog::collect_metrics() const {
  Metric backlog{"ipsecgw_controller_backlog_bytes", "Messages that wait behind more urgent work.",
                 MetricType::gauge};
  Metric drops{"ipsecgw_controller_dropped_messages_total",
               "Messages dropped because the backlog of their class was full.",
               MetricType::counter};
  for (const auto& [name, entry] : classes_) {
    const auto add_sample = [label = std::string(name)](Metric& metric, std::uint64_t value) {
      metric.samples.push_back({{{"class", label}}, static_cast<double>(value)});
    };
    add_sample(backlog, entry.queue.get_byte_count());
    add_sample(drops, entry.drop_count);
  }
  return {backlog, drops};
}

}  // namespace ipsecgw
