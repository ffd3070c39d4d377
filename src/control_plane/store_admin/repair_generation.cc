#include "control_plane/store_admin/repair_generation.h"

#include "control_plane/store/cluster_state.h"
#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {

Expected<std::uint32_t> raise_store_generation(StoreClient& client, const Endpoint& endpoint,
                                               std::uint32_t min_number) {
  RETURN_IF_ERROR(client.synchronize_member(endpoint));
  ASSIGN_OR_RETURN(const auto stored,
                   client.call_method(endpoint, etcd_methods::range, make_generation_request()));
  proto::StoreGeneration generation = read_store_generation(stored);
  if (generation.number() >= min_number) return generation.number();
  generation.set_number(min_number);
  proto::etcd::TxnRequest request;
  add_revision_comparison(request, store_generation_key,
                          stored.kvs().empty() ? 0 : stored.kvs(0).mod_revision());
  // A store in QuotaState::exceeded accepts only nested puts.
  proto::etcd::TxnRequest& writes = *request.add_success()->mutable_txn();
  add_put_operation(writes, store_generation_key, encode_store_generation(generation));
  ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::txn, request));
  if (response.succeeded()) return min_number;
  return make_error(ErrorCode::aborted, "another repair has changed the store's generation");
}

Expected<std::optional<proto::StoreGeneration>> prepare_empty_store(
    StoreClient& client, const std::vector<Endpoint>& endpoints, std::uint32_t min_number) {
  if (min_number == 0) return std::nullopt;
  client.exclude_obsolete_generations(endpoints);
  ASSIGN_OR_RETURN(const Endpoint member, client.find_quorum_member(endpoints));
  RETURN_IF_ERROR(client.synchronize_member(member));
  ASSIGN_OR_RETURN(const auto entries,
                   read_key_range(client, member, get_prefix_range(cluster_record_key)));
  ASSIGN_OR_RETURN(const auto stored,
                   client.call_method(member, etcd_methods::range, make_generation_request()));
  proto::StoreGeneration generation = read_store_generation(stored);
  if (!entries.empty() || generation.number() >= min_number) {
    client.exclude_obsolete_generations(endpoints, min_number);
    return std::nullopt;
  }
  generation.set_number(min_number);
  return generation;
}

}  // namespace ipsecgw
