#include "controller/message_backlog.h"

#include <optional>

#include "ike/datagram.h"

namespace ipsecgw {
namespace {

constexpr std::string_view admin_class = "admin";
constexpr std::string_view load_class = "load";
constexpr std::string_view sa_init_class = "ike_sa_init";
constexpr std::string_view other_ike_class = "ike";

// What a waiting message occupies beyond its serialized size.
constexpr std::size_t message_overhead_size = 256;

// Returns nullopt if message must not wait.
std::optional<std::string_view> classify_message(const proto::ControlMessage& message) {
  if (message.has_admin_request()) return admin_class;
  if (message.has_node_load()) return load_class;
  if (message.has_shard_message()) return other_ike_class;
  if (!message.has_ike_datagram()) return std::nullopt;
  const auto header = ike::parse_header(as_byte_span(message.ike_datagram().payload()));
  return header && header->is_sa_init_request() ? sa_init_class : other_ike_class;
}

}  // namespace

MessageBacklog::MessageBacklog(EventLoop& loop, Transport::MessageHandler handler)
    : handler_(std::move(handler)) {
  for (const std::string_view name : {admin_class, load_class, sa_init_class, other_ike_class}) {
    classes_.try_emplace(name, loop);
  }
}

void MessageBacklog::handle_message(const Member& sender, const proto::ControlMessage& message) {
  const std::optional<std::string_view> name = classify_message(message);
  if (!name) return handler_(sender, message);
  auto& [queue, drop_count] = classes_.at(*name);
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
