#include "load/process_metrics.h"

#include <absl/strings/str_split.h>

#include <boost/asio/ip/tcp.hpp>

#include "shared/common/file.h"
#include "shared/common/identifiers.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

// Returns the rest of each line of the HTTP response for path that begins with prefix.
std::vector<std::string> fetch_lines(const Endpoint& endpoint, std::string_view path,
                                     std::string_view prefix) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(1s);
  stream.connect(endpoint.address.to_string(), std::to_string(endpoint.port));
  stream << "GET " << path << " HTTP/1.0\r\n\r\n" << std::flush;
  std::vector<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(prefix)) lines.push_back(line.substr(prefix.size()));
  }
  return lines;
}

std::vector<std::string> fetch_samples(const Endpoint& endpoint, std::string_view prefix) {
  return fetch_lines(endpoint, "/metrics", prefix);
}

// Returns the samples of a metric with at most one label, by the value of that label.
std::map<std::string, double> fetch_values(const LocalProcess& process, std::string_view name) {
  std::map<std::string, double> values;
  for (const std::string& sample : fetch_samples(process.metrics_endpoint, name)) {
    const std::vector<std::string> parts = absl::StrSplit(sample, '"');
    values[parts.size() > 1 ? parts[1] : ""] = std::strtod(&sample[sample.rfind(' ') + 1], nullptr);
  }
  return values;
}

}  // namespace

std::optional<ControllerCounts> fetch_controller_counts(std::span<const LocalProcess> processes) {
  std::optional<ControllerCounts> counts;
  const auto raise_count = [](std::uint64_t& count, double value) {
    count = std::max(count, static_cast<std::uint64_t>(value));
  };
  for (const LocalProcess& process : processes) {
    if (!process.pid || process.role != ProcessRole::controller) continue;
    const auto rekey_counts = fetch_values(process, "ipsecgw_rekeys_during_moves_total");
    if (rekey_counts.empty()) continue;
    if (!counts) counts.emplace();
    raise_count(counts->overlapping_rekey_count, rekey_counts.begin()->second);
    for (const auto& [name, count] : fetch_values(process, "ipsecgw_evictions_total")) {
      raise_count(counts->eviction_counts[name], count);
    }
  }
  return counts;
}

std::map<std::string, WallTime> fetch_failover_steps(const LocalProcess& controller) {
  std::map<std::string, WallTime> steps;
  for (const auto& [name, seconds] :
       fetch_values(controller, "ipsecgw_failover_step_timestamp_seconds")) {
    steps[name] = WallTime(std::chrono::round<Duration>(std::chrono::duration<double>(seconds)));
  }
  return steps;
}

double fetch_packet_count(const LocalProcess& node) {
  double total = 0;
  for (const auto& [direction, count] : fetch_values(node, "ipsecgw_node_packets_total")) {
    total += count;
  }
  return total;
}

std::set<std::string> fetch_witness_names(const LocalProcess& node) {
  std::set<std::string> names;
  for (const auto& [name, value] : fetch_values(node, "ipsecgw_node_witness{")) {
    if (value > 0) names.insert(name);
  }
  return names;
}

bool hold_all_leases(std::span<const LocalProcess> controllers) {
  double held_shard_count = 0;
  for (const LocalProcess& controller : controllers) {
    held_shard_count += fetch_values(controller, "ipsecgw_controller_shards")[""];
  }
  return held_shard_count >= shard_count && std::ranges::any_of(controllers, is_leader);
}

DropCounts fetch_drop_counts(std::span<const LocalProcess> processes) {
  DropCounts counts;
  for (const LocalProcess& process : processes) {
    if (!process.pid || process.role == ProcessRole::store) continue;
    for (const auto& sample :
         fetch_samples(process.metrics_endpoint, "ipsecgw_dropped_packets_total{reason=\"")) {
      const std::string reason = sample.substr(0, sample.rfind('"'));
      const std::uint64_t count = parse_count(sample.substr(sample.rfind(' ') + 1)).value_or(0);
      if (count == 0) continue;
      counts[fmt::format("{}.{}", get_process_role_name(process.role), reason)] += count;
    }
  }
  return counts;
}

bool is_leader(const LocalProcess& process) {
  if (process.role == ProcessRole::store) {
    return !fetch_samples(process.metrics_endpoint, "etcd_server_is_leader 1").empty();
  }
  return process.role == ProcessRole::controller &&
         !fetch_samples(process.metrics_endpoint, "ipsecgw_controller_is_scheduler 1").empty();
}

bool is_frontend_healthy(const Endpoint& metrics_endpoint) {
  return !fetch_samples(metrics_endpoint, "ipsecgw_frontend_health{check=\"most_nodes\"} 1")
              .empty();
}

bool is_ready(const LocalProcess& process) {
  if (process.role == ProcessRole::store) return is_voting(process);
  const std::vector<std::string> statuses =
      fetch_lines(process.metrics_endpoint, "/readyz", "HTTP/1.");
  if (statuses.empty() || statuses.front().find(" 200") == std::string::npos) return false;
  if (process.role != ProcessRole::controller) return true;
  // In a large cluster, the scheduler and its standby run no shards.
  const auto is_working = [](const std::string& sample) {
    return (sample.starts_with("shards ") || sample.starts_with("is_scheduler")) &&
           !sample.ends_with(" 0");
  };
  return std::ranges::any_of(fetch_samples(process.metrics_endpoint, "ipsecgw_controller_"),
                             is_working);
}

bool is_voting(const LocalProcess& member) {
  // Until the member votes, its process is `ipsecgw serve store`, with etcd as a child.
  return read_text_file(fmt::format("/proc/{}/comm", member.pid.value_or(0))).value_or("") ==
             "etcd\n" &&
         !fetch_samples(member.metrics_endpoint, "etcd_server_has_leader 1").empty();
}

}  // namespace ipsecgw::load
