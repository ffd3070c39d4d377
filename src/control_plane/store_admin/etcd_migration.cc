#include "control_plane/store_admin/etcd_migration.h"

#include <boost/asio/ip/tcp.hpp>

#include "control_plane/migration/store_migration.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store_admin/key_range.h"
#include "shared/common/version.h"

namespace ipsecgw {
namespace {

class EtcdMigrationStore final : public migration::MigrationStore {
 public:
  EtcdMigrationStore(StoreClient& client, const std::vector<Endpoint>& endpoints,
                     const Endpoint& quorum_member)
      : client_(client), endpoints_(endpoints), quorum_member_(quorum_member) {}

  Expected<std::vector<StoreEvent>> read_prefix(std::string_view prefix) override {
    ASSIGN_OR_RETURN(auto entries,
                     read_key_range(client_, quorum_member_, get_prefix_range(prefix)));
    std::vector<StoreEvent> events;
    for (proto::etcd::KeyValue& entry : entries) {
      events.push_back({entry.key(), std::move(*entry.mutable_value()), entry.create_revision(),
                        entry.mod_revision()});
    }
    return events;
  }

  std::vector<std::string> read_copies(const StoreEvent& entry) override {
    proto::etcd::RangeRequest request;
    request.set_key(entry.key);
    std::vector<std::string> values;
    std::erase_if(endpoints_, [&](const Endpoint& endpoint) {
      const auto response = client_.check_quorum(endpoint).and_then(
          [&] { return client_.call_method(endpoint, etcd_methods::range, request); });
      if (response && !response->kvs().empty() &&
          response->kvs(0).mod_revision() == entry.mod_revision) {
        values.push_back(response->kvs(0).value());
      }
      return !response;  // Each further request would wait for its timeout.
    });
    return values;
  }

  // A full store applies the writes of a nested transaction, and its controllers must start too.
  Expected<Revision> commit_transaction(const Transaction& transaction) override {
    proto::etcd::TxnRequest request;
    for (const StoreCondition& condition : transaction.conditions) {
      add_revision_comparison(request, condition.key, condition.mod_revision);
    }
    proto::etcd::TxnRequest& writes = *request.add_success()->mutable_txn();
    for (const StoreWrite& write : transaction.writes) {
      if (write.value) {
        add_put_operation(writes, write.key, *write.value);
      } else {
        writes.add_success()->mutable_delete_range()->set_key(write.key);
      }
    }
    ASSIGN_OR_RETURN(const auto response,
                     client_.call_method(quorum_member_, etcd_methods::txn, request));
    return response.succeeded() ? response.header().revision() : 0;
  }

 private:
  StoreClient& client_;
  std::vector<Endpoint> endpoints_;
  Endpoint quorum_member_;
};

bool accepts_tcp_connection(const Endpoint& endpoint) {
  boost::asio::io_context context;
  boost::asio::ip::tcp::socket socket(context);
  bool is_connected = false;
  socket.async_connect({boost::asio::ip::make_address(endpoint.address.to_string()), endpoint.port},
                       [&](const boost::system::error_code& error) { is_connected = !error; });
  context.run_for(500ms);
  return is_connected;
}

Expected<bool> has_earlier_format(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto entries,
                   read_key_range(client, endpoint, get_prefix_range(cluster_record_key)));
  return !entries.empty() && migration::needs_migration(entries.front().value());
}

}  // namespace

Expected<void> migrate_etcd_store(StoreClient& client, const std::vector<Endpoint>& store_endpoints,
                                  const std::vector<Endpoint>& controller_endpoints,
                                  const MasterKey& master_key) {
  const auto running_controller =
      std::ranges::find_if(controller_endpoints, accepts_tcp_connection);
  ASSIGN_OR_RETURN(const Endpoint member, client.find_quorum_member(store_endpoints));
  ASSIGN_OR_RETURN(const bool needs_migration, has_earlier_format(client, member));
  if (!needs_migration) return {};
  if (running_controller != controller_endpoints.end()) {
    return make_error(ErrorCode::unavailable,
                      "the controller at {} runs a release before {}; stop every process of that "
                      "release",
                      running_controller->to_string(), get_program_version());
  }
  EtcdMigrationStore store(client, store_endpoints, member);
  SecureRandom random;
  return migration::migrate_store(store, master_key, random);
}

Expected<void> check_store_format(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const bool needs_migration, has_earlier_format(client, endpoint));
  if (!needs_migration) return {};
  return make_error(ErrorCode::failed_precondition,
                    "the store has the format of a release before {0}; start a controller of {0}, "
                    "which converts it",
                    get_program_version());
}

}  // namespace ipsecgw
