#include "load/store_writes.h"

#include "control_plane/store/record_key.h"
#include "control_plane/store_admin/store_client.h"
#include "management/local_cluster/readiness.h"

namespace ipsecgw::load {
namespace {

constexpr std::int64_t records_per_page = 1000;
// The scheduler writes usage_status once an hour.
constexpr auto periodic_table_names =
    std::to_array<std::string_view>({"leases", "clients", "usage_status"});

// Calls visit with each page of the range, until that returns false.
Expected<void> read_store(const LocalCluster& cluster,
                          const std::function<bool(const proto::etcd::RangeResponse&)>& visit) {
  ASSIGN_OR_RETURN(StoreClient client, create_store_client(cluster));
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, cluster.list_processes());
  std::vector<Endpoint> endpoints;
  for (const LocalProcess& process : processes) {
    if (process.role != ProcessRole::store) continue;
    endpoints.push_back({process.metrics_endpoint.address, process.server_ports.front()});
  }
  ASSIGN_OR_RETURN(const Endpoint endpoint, client.find_quorum_member(endpoints));
  proto::etcd::RangeRequest request;
  request.set_key(std::string(store_key_prefix));
  request.set_range_end(std::string(store_key_prefix) + '\xff');
  request.set_limit(records_per_page);
  while (true) {
    ASSIGN_OR_RETURN(const auto page, client.call_method(endpoint, etcd_methods::range, request));
    if (!visit(page) || !page.more()) return {};
    if (request.revision() == 0) request.set_revision(page.header().revision());
    request.set_key(page.kvs().rbegin()->key() + '\0');
  }
}

}  // namespace

Expected<Revision> read_store_revision(const LocalCluster& cluster) {
  Revision revision = 0;
  RETURN_IF_ERROR(read_store(cluster, [&](const proto::etcd::RangeResponse& page) {
    revision = page.header().revision();
    return false;
  }));
  return revision;
}

Expected<std::map<std::string, std::uint64_t>> count_written_records(const LocalCluster& cluster,
                                                                     Revision revision) {
  std::map<std::string, std::uint64_t> counts;
  RETURN_IF_ERROR(read_store(cluster, [&](const proto::etcd::RangeResponse& page) {
    for (const proto::etcd::KeyValue& record : page.kvs()) {
      const std::string path = record.key().substr(store_key_prefix.size());
      const std::string table_name = path.substr(0, path.find('/'));
      if (record.mod_revision() > revision &&
          std::ranges::count(periodic_table_names, table_name) == 0) {
        ++counts[table_name];
      }
    }
    return true;
  }));
  return counts;
}

}  // namespace ipsecgw::load
