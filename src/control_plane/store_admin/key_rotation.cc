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
// A controller that has just stopped stays in the roster until the scheduler misses it.
constexpr Duration takeover_timeout = 5s;
constexpr Duration rotation_poll_interval = 250ms;

Expected<void> check_controllers_have_key(const ClusterState& state, const StoreUpdate& snapshot,
                                          const MasterKey& master_key) {
  std::set<IncarnationId> controllers;
  if (const proto::ControllerRosterRecord* roster = state.controller_roster.find_record("")) {
    for (const proto::Id128& id : roster->controllers()) controllers.insert(to_incarnation_id(id));
  }
  const auto missing_count =
      std::ranges::count_if(controllers, [&](const IncarnationId& controller) {
        const StoreWrite announcement =
            make_key_announcement(/*controller_name=*/"", controller, master_key);
        return std::ranges::count(snapshot.events, announcement.value, &StoreEvent::value) == 0;
      });
  if (missing_count == 0) return {};
  return make_field_error(
      ErrorCode::failed_precondition, "master_key_file",
      "{} of {} running controllers lack its last key; give them the file and restart them",
      missing_count, controllers.size());
}

struct RotationPass {
  std::vector<Transaction> transactions;
  Expected<void> precondition;  // An error means that a controller may lack the new key.
};

// Plans the write of the cluster record if that is still to do, and otherwise those of secrets.
Expected<RotationPass> plan_pass(const ClusterState& state, const StoreUpdate& snapshot,
                                 const SecretBytes& key_versions) {
  SecureRandom random;
  MasterKey master_key(key_versions);
  const proto::ClusterRecord& cluster = *state.cluster.find_record("");
  RETURN_IF_ERROR(open_master_key(cluster, master_key));
  ASSIGN_OR_RETURN(const auto replacement, replace_master_key(cluster, key_versions, random));
  if (replacement.master_key_check() == cluster.master_key_check()) {
    return RotationPass{plan_reencryption(state, master_key, random)};
  }
  RotationPass pass{.precondition = check_controllers_have_key(state, snapshot, master_key)};
  state.cluster.add_put(pass.transactions.emplace_back(), "", replacement);
  return pass;
}

}  // namespace

Expected<std::size_t> rotate_master_key(StoreClient& client, const Endpoint& endpoint,
                                        const SecretBytes& key_versions) {
  std::size_t record_count = 0;
  const auto takeover_deadline = Clock::now() + takeover_timeout;
  for (int pass_count = 0; pass_count < max_pass_count;) {
    ClusterState state;
    ASSIGN_OR_RETURN(const StoreUpdate snapshot, load_state(client, endpoint, state));
    ASSIGN_OR_RETURN(const RotationPass pass, plan_pass(state, snapshot, key_versions));
    if (!pass.precondition && Clock::now() < takeover_deadline) {
      std::this_thread::sleep_for(rotation_poll_interval);
      continue;
    }
    RETURN_IF_ERROR(pass.precondition);
    if (pass.transactions.empty()) return record_count;
    ASSIGN_OR_RETURN(const auto count,
                     commit_in_batches(client, endpoint, state, pass.transactions));
    record_count += count;
    ++pass_count;
  }
  return make_error(ErrorCode::unavailable,
                    "secrets under an old key remain after {} passes, so run it again",
                    max_pass_count);
}

}  // namespace ipsecgw
