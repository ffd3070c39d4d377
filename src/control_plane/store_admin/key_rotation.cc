#include "control_plane/store_admin/key_rotation.h"

#include <algorithm>
#include <thread>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/reencryption.h"
#include "control_plane/store_admin/record_rewrite.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr int max_pass_count = 20;
// Just after a controller's restart, the store can still name its previous process as a lease
// holder, or lack the new one's announcement.
constexpr Duration restart_timeout = 5s;
constexpr Duration poll_interval = 250ms;

Expected<void> check_controllers_have_key(const ClusterState& state, const StoreUpdate& snapshot,
                                          const MasterKey& master_key) {
  std::set<IncarnationId> holders;
  for (const auto& [index, lease] : state.leases.get_entries()) {
    holders.insert(to_incarnation_id(lease.record.holder()));
  }
  const auto missing_count = std::ranges::count_if(holders, [&](const IncarnationId& holder) {
    const StoreWrite announcement =
        make_key_announcement(/*controller_name=*/"", holder, master_key);
    return std::ranges::count(snapshot.events, announcement.value, &StoreEvent::value) == 0;
  });
  if (missing_count == 0) return {};
  return make_field_error(
      ErrorCode::failed_precondition, "master_key_file",
      "{} of {} running controllers lack its last key; give them the file and restart them",
      missing_count, holders.size());
}

// Returns the write of the cluster record if that is still to do, and otherwise those of secrets.
Expected<std::vector<Transaction>> plan_pass(const ClusterState& state, const StoreUpdate& snapshot,
                                             const SecretBytes& key_versions) {
  SecureRandom random;
  MasterKey master_key(key_versions);
  const proto::ClusterRecord& cluster = *state.cluster.find_record("");
  RETURN_IF_ERROR(open_master_key(cluster, master_key));
  ASSIGN_OR_RETURN(const auto replacement, replace_master_key(cluster, key_versions, random));
  if (replacement.master_key_check() == cluster.master_key_check()) {
    return plan_reencryption(state, master_key, random);
  }
  RETURN_IF_ERROR(check_controllers_have_key(state, snapshot, master_key));
  std::vector<Transaction> transactions(1);
  state.cluster.add_put(transactions.front(), "", replacement);
  return transactions;
}

}  // namespace

Expected<std::size_t> rotate_master_key(StoreClient& client, const Endpoint& endpoint,
                                        const SecretBytes& key_versions) {
  std::size_t record_count = 0;
  const auto restart_deadline = std::chrono::steady_clock::now() + restart_timeout;
  for (int pass_count = 0; pass_count < max_pass_count;) {
    ClusterState state;
    ASSIGN_OR_RETURN(const StoreUpdate snapshot, load_state(client, endpoint, state));
    auto plan = plan_pass(state, snapshot, key_versions);
    if (!plan && plan.error().code == ErrorCode::failed_precondition &&
        std::chrono::steady_clock::now() < restart_deadline) {
      std::this_thread::sleep_for(poll_interval);
      continue;
    }
    ASSIGN_OR_RETURN(const auto transactions, std::move(plan));
    if (transactions.empty()) return record_count;
    ASSIGN_OR_RETURN(const auto count, commit_in_batches(client, endpoint, state, transactions));
    record_count += count;
    ++pass_count;
  }
  return make_error(ErrorCode::unavailable,
                    "secrets under an old key remain after {} passes, so run it again",
                    max_pass_count);
}

}  // namespace ipsecgw
