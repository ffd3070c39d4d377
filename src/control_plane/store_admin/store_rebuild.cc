#include "control_plane/store_admin/store_rebuild.h"

#include <algorithm>
#include <map>
#include <thread>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "control_plane/store/reconnections.h"
#include "control_plane/store/unknown_vnis.h"
#include "control_plane/store_admin/data_directory.h"
#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/peer_probe.h"
#include "control_plane/store_admin/raft_log.h"
#include "control_plane/store_admin/tunnel_order.h"
#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/random.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration rebuild_poll_interval = 20ms;
constexpr Duration start_timeout = 5min;

// Returns the result of operation, which takes the client endpoint of an etcd on the staging
// directory. Neither controllers nor other members find it there.
template <typename Operation>
std::invoke_result_t<Operation, Endpoint> run_with_private_etcd(const StoreConfig& config,
                                                                StoreClient& client,
                                                                std::vector<std::string> overrides,
                                                                Operation operation) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, find_private_endpoint());
  overrides.push_back("--data-dir=" +
                      DataDirectory(config.data_directory).get_rebuild_path().string());
  overrides.emplace_back(no_quota_option);
  overrides.emplace_back("--listen-peer-urls=https://127.0.0.1:0");
  overrides.push_back("--listen-client-urls=" + format_store_url(endpoint));
  const TimePoint deadline = Clock::now() + start_timeout;
  for (ChildProcess etcd(make_etcd_command(config, overrides));
       etcd.is_running() && Clock::now() < deadline;
       std::this_thread::sleep_for(rebuild_poll_interval)) {
    if (client.check_quorum(endpoint)) return operation(endpoint);
  }
  return make_error(ErrorCode::internal, "etcd did not start on the staged data");
}

// A store that is in the middle of a restore stays so.
void start_new_generation(std::vector<etcd::KeyValue>& entries) {
  std::map<std::string, std::string> reconnections;
  for (const etcd::KeyValue& entry : entries) {
    if (auto write = plan_reconnection(entry.key(), entry.value())) {
      reconnections[write->key] = std::move(*write->value);
    }
  }
  std::erase_if(entries, [&](const auto& entry) { return reconnections.contains(entry.key()); });
  for (const auto& [key, value] : reconnections) {
    entries.emplace_back().set_key(key);
    entries.back().set_value(value);
  }
  for (const std::string_view table_name : generation_table_names) {
    std::erase_if(entries, [prefix = get_table_prefix(table_name)](const etcd::KeyValue& entry) {
      return entry.key().starts_with(prefix);
    });
  }
  for (etcd::KeyValue& entry : entries) {
    if (entry.key() != cluster_record_key) continue;
    if (auto cluster = decode_cluster_record(entry.value())) {
      SecureRandom random;
      cluster->set_generation(generate_cluster_generation(
          cluster->generation(), std::chrono::system_clock::now(), random));
      entry.set_value(encode_cluster_record(*cluster));
    }
  }
}

// This disk may lack the creation of a network that a lost node or front end still forwards.
void reserve_unknown_vnis(std::vector<etcd::KeyValue>& entries) {
  const auto record = encode_unknown_vnis_record();
  std::erase_if(entries, [&](const etcd::KeyValue& entry) { return entry.key() == record.first; });
  entries.emplace_back().set_key(record.first);
  entries.back().set_value(record.second);
}

Expected<void> write_entries_by_age(StoreClient& client, const Endpoint& endpoint,
                                    const std::vector<etcd::KeyValue>& entries) {
  etcd::CompactionRequest compaction;
  for (const etcd::TxnRequest& request : plan_puts_by_age(entries)) {
    ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::txn, request));
    compaction.set_revision(response.header().revision());
  }
  // This flushes the database, from which the next start reads the generation without the log.
  compaction.set_physical(true);
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::compact, compaction));
  return {};
}

}  // namespace

// After --force-new-cluster, the database can hold writes that the log no longer does, and members
// that replay the log would diverge. So that cluster is only read (journal/store-member-start.md).
Expected<void> stage_rebuilt_store(const StoreConfig& config, StoreClient& client,
                                   const proto::StoreGeneration& generation) {
  log_warning("continuing from this member's data alone, without any SA");
  const DataDirectory directory(config.data_directory);
  RETURN_IF_ERROR(directory.copy_for_rebuild());
  RETURN_IF_ERROR(commit_raft_log(directory.get_rebuild_path() / "member"));
  ASSIGN_OR_RETURN(
      std::vector<etcd::KeyValue> entries,
      run_with_private_etcd(config, client, {"--force-new-cluster"}, [&](const Endpoint& endpoint) {
        return read_key_range(client, endpoint, get_prefix_range(store_key_prefix));
      }));
  RETURN_IF_ERROR(directory.resolve_staged_copies());

  start_new_generation(entries);
  reserve_unknown_vnis(entries);
  sort_tunnels_by_age(entries);
  entries.emplace_back().set_key(std::string(store_generation_key));
  entries.back().set_value(encode_store_generation(generation));
  return run_with_private_etcd(
      config, client,
      {fmt::format("--initial-cluster={}={}", config.local_member.name,
                   format_store_url(config.local_member.peer_endpoint)),
       fmt::format("--initial-cluster-token={}", SecureRandom().generate_integer<std::uint64_t>())},
      [&](const Endpoint& endpoint) { return write_entries_by_age(client, endpoint, entries); });
}

}  // namespace ipsecgw
