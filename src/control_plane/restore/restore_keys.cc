#include "control_plane/restore/restore_keys.h"

#include <algorithm>

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/cluster_record.h"

namespace ipsecgw {
namespace {

// Returns a cluster record for the store's key, or nullopt if master_key lacks that key. Without
// the store's own record, its gateway authority shows the key.
std::optional<proto::ClusterRecord> find_stored_keys(const ClusterState& stored,
                                                     const MasterKey& master_key) {
  const proto::ClusterRecord* stored_cluster = stored.cluster.find_record("");
  if (stored_cluster != nullptr && !stored_cluster->master_key_check().empty()) {
    if (!find_key_version(*stored_cluster, master_key)) return std::nullopt;
    return *stored_cluster;
  }
  const proto::GatewayAuthorityRecord* authority = stored.gateway_authority.find_record("");
  for (std::size_t index = master_key.get_version_count(); index-- > 0;) {
    const MasterKey version(copy_to_secret(master_key.get_version(index)));
    if (authority != nullptr && !decrypt_gateway_authority(version, *authority)) continue;
    SecureRandom random;
    proto::ClusterRecord cluster;
    set_master_key(cluster, version, random);
    return cluster;
  }
  return std::nullopt;
}

// Returns each of the keys once, in order, except current_key.
std::vector<SecretBytes> merge_retired_keys(std::vector<SecretBytes> first_keys,
                                            const std::vector<SecretBytes>& second_keys,
                                            ByteSpan current_key) {
  for (const SecretBytes& key : second_keys) {
    if (std::ranges::count(first_keys, key) == 0) first_keys.push_back(key);
  }
  std::erase(first_keys, copy_to_secret(current_key));
  return first_keys;
}

}  // namespace

Expected<RestoreKeys> select_restore_keys(const proto::ClusterRecord& backup_cluster,
                                          const ClusterState& stored, const SecretBytes& versions) {
  const MasterKey master_key(versions);
  ASSIGN_OR_RETURN(const std::size_t backup_index, find_key_version(backup_cluster, master_key));
  const std::optional<proto::ClusterRecord> stored_keys = find_stored_keys(stored, master_key);
  // A store without tenants has no secret to keep, and its key may have been discarded.
  if (!stored_keys && !stored.tenants.get_entries().empty()) {
    return make_field_error(ErrorCode::failed_precondition, "master_key_file",
                            "lacks the store's current key, which a restore keeps; add that key");
  }
  const proto::ClusterRecord& keys = stored_keys ? *stored_keys : backup_cluster;
  ASSIGN_OR_RETURN(const std::size_t index, find_key_version(keys, master_key));
  const ByteSpan current_key = master_key.get_version(index);
  RestoreKeys result{.cluster = {}, .master_key = MasterKey(copy_to_secret(current_key))};
  ASSIGN_OR_RETURN(auto backup_keys, decrypt_retired_keys(backup_cluster, master_key));
  for (const SecretBytes& key : backup_keys) {
    result.master_key.add_retired_key(key);
    if (!stored_keys || !std::ranges::equal(key, current_key)) continue;
    return make_field_error(ErrorCode::failed_precondition, "master_key_file",
                            "the store's key was retired before the backup; make the backup's key "
                            "the last line, and run `store rotate-key` first");
  }
  ASSIGN_OR_RETURN(const auto retired_keys, decrypt_retired_keys(keys, master_key));
  for (const SecretBytes& key : retired_keys) result.master_key.add_retired_key(key);
  for (std::size_t other = 0; other < master_key.get_version_count(); ++other) {
    result.master_key.add_retired_key(master_key.get_version(other));
  }
  const proto::ClusterRecord* stored_cluster = stored.cluster.find_record("");
  result.cluster.set_generation(std::max(
      backup_cluster.generation(), stored_cluster == nullptr ? 0 : stored_cluster->generation()));
  result.cluster.set_master_key_check(keys.master_key_check());
  backup_keys.push_back(copy_to_secret(master_key.get_version(backup_index)));
  SecureRandom random;
  // The backup's first key comes first, because its request IDs derive from that.
  set_retired_keys(result.cluster,
                   merge_retired_keys(std::move(backup_keys), retired_keys, current_key),
                   result.master_key, random);
  return result;
}

}  // namespace ipsecgw
