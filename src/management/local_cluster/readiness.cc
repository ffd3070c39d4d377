#include "management/local_cluster/readiness.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "control_plane/migration/store_migration.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/maintenance.h"
#include "control_plane/store_admin/store_config.h"
#include "management/local_cluster/process_launcher.h"
#include "shared/common/field_reader.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

constexpr Duration start_timeout = 60s;
constexpr Duration scrape_timeout = 1s;
constexpr Duration poll_interval = 25ms;

Expected<void> check_process(const std::filesystem::path& directory, const ProcessRecord& process) {
  if (process.identity.pid == 0 || process.is_running()) return {};
  const std::filesystem::path log_path = get_log_path(directory, process);
  std::ifstream log(log_path);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return make_error(ErrorCode::internal, "{} exited during startup; {} ends with: {}",
                    process.get_name(), log_path.string(), last_line);
}

// Requires every member to vote. Fails with failed_precondition if waiting would not help.
Expected<void> check_store_members(StoreClient& client, const Manifest& manifest) {
  Expected<void> status;
  for (const ProcessRecord& process : manifest.processes) {
    if (process.role != ProcessRole::store) continue;
    const StoreMemberReport report =
        inspect_store_member(client, manifest.get_layout(process).get_endpoint(ProcessPort::rpc));
    if (report.is_in_quorum()) continue;
    status =
        make_error(report.needs_operator ? ErrorCode::failed_precondition : ErrorCode::unavailable,
                   "{} does not vote: {}", process.get_name(), report.problem);
    if (report.needs_operator) break;
  }
  return status;
}

Expected<void> check_readiness(ApiClient& client, const LocalClusterOptions& options) {
  ASSIGN_OR_RETURN(const nlohmann::json cluster, client.get_resource("/v1/cluster"));
  auto reasons = cluster.at("unready_reasons").get<std::vector<std::string>>();
  const auto check_count = [&](std::string_view role, std::size_t count, std::size_t expected) {
    if (count < expected)
      reasons.push_back(fmt::format("{} of {} {} are ready", count, expected, role));
  };
  if (cluster.value("is_operational", false)) reasons.clear();
  check_count("controllers", cluster.at("controllers").size(), options.controller_count);
  check_count("front ends", cluster.at("frontends").size(), options.frontend_count);
  check_count("nodes", cluster.at("ready_node_count"), options.node_count);
  if (reasons.empty()) return {};
  return make_error(ErrorCode::unavailable, "{}", fmt::join(reasons, "; "));
}

// During a rotation of the API token, commands use only the controllers that have the new one.
Expected<void> check_controllers(std::span<const std::unique_ptr<ApiClient>> clients,
                                 const LocalClusterOptions& options) {
  std::size_t unauthenticated_count = 0;
  for (const auto& client : clients) {
    Expected<void> readiness = check_readiness(*client, options);
    if (!readiness && (readiness.error().code != ErrorCode::unauthenticated ||
                       ++unauthenticated_count == clients.size())) {
      return readiness;
    }
  }
  return {};
}

// A front end joins the cluster first, and opens its edge sockets when it has a steering table.
Expected<void> check_edge_sockets(const Manifest& manifest,
                                  std::span<const ProcessRecord> processes) {
  for (const ProcessRecord& process : processes) {
    if (process.role != ProcessRole::frontend || process.identity.pid == 0) continue;
    const Endpoint endpoint = manifest.get_layout(process).get_endpoint(ProcessPort::metrics);
    boost::asio::ip::tcp::iostream stream;
    stream.expires_after(scrape_timeout);
    stream.connect(endpoint.address.to_string(), std::to_string(endpoint.port));
    stream << "GET /metrics HTTP/1.0\r\n\r\n" << std::flush;
    for (std::string line; line != "ipsecgw_frontend_edge_open 1";) {
      if (!std::getline(stream, line)) {
        return make_error(ErrorCode::unavailable, "{} has no edge sockets", process.get_name());
      }
    }
  }
  return {};
}

}  // namespace

Expected<StoreClient> create_store_client(const LocalCluster& cluster) {
  ASSIGN_OR_RETURN(FieldReader file,
                   FieldReader::load_yaml_file(cluster.get_config_path("store-1")));
  ASSIGN_OR_RETURN(const StoreConfig config, read_store_config(file));
  return StoreClient(config.tls.credentials);
}

Expected<void> wait_until_ready(const LocalCluster& cluster, const Manifest& manifest) {
  // Each controller has its own view of who reports, and the next command may ask any of them.
  ASSIGN_OR_RETURN(ApiClientConfig config, cluster.get_api_config());
  std::vector<std::unique_ptr<ApiClient>> clients;
  for (const std::string& endpoint : std::exchange(config.endpoints, {})) {
    config.endpoints = {endpoint};
    ASSIGN_OR_RETURN(auto client, ApiClient::create(config));
    clients.push_back(std::move(client));
  }
  ASSIGN_OR_RETURN(StoreClient store_client, create_store_client(cluster));
  // Each step of a start can wait for a heartbeat or a probe.
  ASSIGN_OR_RETURN(const Duration failure_timeout,
                   parse_duration(*manifest.options.settings.get_text("failure_timeout")));
  const Duration timeout = std::max(start_timeout, 10 * failure_timeout);
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + timeout;
  const PoolOptions pool = manifest.options.get_pool_options();
  LocalClusterOptions options = manifest.options;
  while (true) {
    std::this_thread::sleep_for(poll_interval);
    // After scale_in_delay, the autoscaler may have stopped some of the initial nodes.
    if (pool.max_node_count > 0 && Clock::now() - start_time > pool.scale_in_delay) {
      options.node_count = std::min<std::uint32_t>(options.node_count, pool.min_node_count);
      if (pool.max_frontend_count > 0) {
        options.frontend_count = std::min(options.frontend_count, pool.min_frontend_count);
      }
    }
    for (const ProcessRecord& process : manifest.processes) {
      RETURN_IF_ERROR(check_process(cluster.get_state_directory(), process));
    }
    Expected<void> readiness = check_store_members(store_client, manifest);
    if (!readiness && readiness.error().code == ErrorCode::failed_precondition) return readiness;
    if (readiness) readiness = check_controllers(clients, options);
    if (readiness) readiness = check_edge_sockets(manifest, manifest.processes);
    if (readiness) return {};
    if (Clock::now() > deadline) {
      return make_error(ErrorCode::unavailable, "the cluster is not ready after {}: {}",
                        format_duration(timeout), readiness.error().to_string());
    }
  }
}

Expected<bool> needs_restore(const LocalCluster& cluster, const Manifest& manifest) {
  ASSIGN_OR_RETURN(StoreClient client, create_store_client(cluster));
  std::vector<Endpoint> endpoints;
  for (const ProcessRecord& process : manifest.processes) {
    if (process.role == ProcessRole::store)
      endpoints.push_back(manifest.get_layout(process).get_endpoint(ProcessPort::rpc));
  }
  ASSIGN_OR_RETURN(const Endpoint endpoint, client.find_quorum_member(endpoints));
  ASSIGN_OR_RETURN(const auto entries,
                   read_key_range(client, endpoint, get_prefix_range(cluster_record_key)));
  if (entries.empty() || migration::needs_migration(entries.front().value())) return false;
  const auto record = decode_cluster_record(entries.front().value());
  return !record || record->is_restoring();
}

Expected<void> wait_for_edge_sockets(const LocalCluster& cluster, const Manifest& manifest,
                                     const ProcessRecord& frontend) {
  for (const TimePoint deadline = Clock::now() + start_timeout;;
       std::this_thread::sleep_for(poll_interval)) {
    RETURN_IF_ERROR(check_process(cluster.get_state_directory(), frontend));
    Expected<void> readiness = check_edge_sockets(manifest, {&frontend, 1});
    if (readiness || Clock::now() > deadline) return readiness;
  }
}

}  // namespace ipsecgw
