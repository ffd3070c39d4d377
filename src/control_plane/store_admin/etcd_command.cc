#include "control_plane/store_admin/etcd_command.h"

#include <unistd.h>

namespace ipsecgw {
namespace {

std::string format_initial_cluster(const StoreConfig& config) {
  std::string text =
      config.local_member.name + "=" + format_store_url(config.local_member.peer_endpoint);
  for (const StoreMember& member : config.other_members) {
    text += "," + member.name + "=" + format_store_url(member.peer_endpoint);
  }
  return text;
}

}  // namespace

std::string format_store_url(const Endpoint& endpoint) { return "https://" + endpoint.to_string(); }

Expected<Endpoint> parse_store_url(std::string_view url) {
  return Endpoint::parse(url.substr(url.rfind('/') + 1));
}

// --pre-vote: a member that was cut off does not depose the leader when it returns.
// --election-timeout: a failover writes to the store, so an election counts toward its 3 s.
// --strict-reconfig-check: it refuses a learner, which has no vote, while another member is down.
// --auto-compaction-mode: every rekey and move adds revisions, and a full store refuses writes.
// --max-wals: a log segment that no snapshot needs may hold secrets under a retired master key.
std::vector<std::string> make_etcd_command(const StoreConfig& config,
                                           const std::vector<std::string>& overrides) {
  const std::string client_url = format_store_url(config.local_member.client_endpoint);
  const std::string peer_url = format_store_url(config.local_member.peer_endpoint);
  std::vector<std::string> command{
      "etcd",
      "--name=" + config.local_member.name,
      "--data-dir=" + config.data_directory.string(),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      "--initial-cluster=" + format_initial_cluster(config),
      "--peer-cert-allowed-cn=store",
      "--pre-vote",
      "--heartbeat-interval=25",
      "--election-timeout=300",
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      fmt::format("--auto-compaction-retention={}s", config.history_retention / 1s),
      fmt::format("--quota-backend-bytes={}", config.quota_bytes),
      fmt::format("--snapshot-count={}", etcd_snapshot_entry_count),
      "--max-wals=1",
      "--enable-grpc-gateway=false",
      "--logger=zap"};
  for (const std::string prefix : {"--", "--peer-"}) {
    command.push_back(prefix + "client-cert-auth");
    command.push_back(prefix + "trusted-ca-file=" + config.tls.ca_file.string());
    command.push_back(prefix + "cert-file=" + config.tls.certificate_file.string());
    command.push_back(prefix + "key-file=" + config.tls.key_file.string());
  }
  if (config.metrics_endpoint) {
    command.push_back("--listen-metrics-urls=http://" + config.metrics_endpoint->to_string());
  }
  command.insert(command.end(), overrides.begin(), overrides.end());
  return command;
}

void clear_etcd_environment() {
  std::vector<std::string> names;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (text.starts_with("ETCD_")) names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

}  // namespace ipsecgw
