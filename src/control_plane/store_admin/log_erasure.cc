#include "control_plane/store_admin/log_erasure.h"

#include <future>
#include <thread>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// etcd 3.4 fixes these three.
constexpr std::size_t log_segment_size = 64'000'000;
constexpr int retained_entry_count = 5000;  // Before a snapshot. A joining member may receive them.
constexpr Duration purge_interval = 30s;

constexpr Duration purge_margin = 3s;
constexpr std::size_t writer_count = 10;
constexpr int round_entry_count = 500;

// A deletion of an absent key enters the log, but not the database.
Expected<void> write_empty_entries(StoreClient& client, const Endpoint& endpoint, std::size_t count,
                                   std::size_t entry_size) {
  etcd::TxnRequest request;
  request.add_success()->mutable_delete_range()->set_key("absent" + std::string(entry_size, '-'));
  for (std::size_t index = 0; index < count; ++index) {
    RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, request));
  }
  return {};
}

// A member that fell far behind would receive a snapshot instead of the entries.
Expected<void> wait_for_members(StoreClient& client, const std::vector<Endpoint>& endpoints) {
  etcd::RangeRequest request;
  request.set_key("absent");
  for (const Endpoint& endpoint : endpoints) {
    RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::range, request));
  }
  return {};
}

Expected<void> replicate_empty_entries(StoreClient& client, const std::vector<Endpoint>& endpoints,
                                       int entry_count, std::size_t entry_size) {
  // Concurrent entries share a sync of the log. The copies share the connections of client.
  for (int count = 0; count < entry_count; count += round_entry_count) {
    std::vector<std::future<Expected<void>>> results;
    results.reserve(writer_count);
    for (std::size_t index = 0; index < writer_count; ++index) {
      results.push_back(std::async(std::launch::async, [&, writer = client]() mutable {
        return write_empty_entries(writer, endpoints.front(), round_entry_count / writer_count,
                                   entry_size);
      }));
    }
    for (auto& result : results) RETURN_IF_ERROR(result.get());
    RETURN_IF_ERROR(wait_for_members(client, endpoints));
  }
  return {};
}

}  // namespace

Expected<bool> has_retired_master_key(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto entries,
                   read_key_range(client, endpoint, get_prefix_range(cluster_record_key)));
  const auto cluster = decode_cluster_record(entries.empty() ? "" : entries.front().value());
  return cluster && !cluster->encrypted_retired_keys().empty();
}

Expected<void> erase_raft_logs(StoreClient& client, const std::vector<Endpoint>& endpoints) {
  RETURN_IF_ERROR(wait_for_members(client, endpoints));
  // These end the present segment. The next ones cause a snapshot, which releases that segment.
  RETURN_IF_ERROR(replicate_empty_entries(client, endpoints, retained_entry_count,
                                          log_segment_size / retained_entry_count));
  RETURN_IF_ERROR(replicate_empty_entries(client, endpoints, etcd_snapshot_entry_count + 1, 0));
  std::this_thread::sleep_for(purge_interval + purge_margin);
  return wait_for_members(client, endpoints);
}

}  // namespace ipsecgw
