#include "control_plane/store/cluster_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"

namespace ipsecgw {
namespace {

constexpr std::string_view key_check_context = "master_key_check";
constexpr std::string_view retired_key_context = "retired_master_key";

}  // namespace

Expected<std::size_t> find_key_version(const proto::ClusterRecord& cluster,
                                       const MasterKey& master_key) {
  for (std::size_t index = master_key.get_version_count(); index-- > 0;) {
    const MasterKey version(copy_to_secret(master_key.get_version(index)));
    if (version.decrypt_secret(key_check_context, cluster.master_key_check())) return index;
  }
  return make_field_error(ErrorCode::failed_precondition, "master_key_file",
                          "the key differs from the one that encrypts the stored secrets");
}

Expected<std::vector<SecretBytes>> decrypt_retired_keys(const proto::ClusterRecord& cluster,
                                                        const MasterKey& master_key) {
  std::vector<SecretBytes> keys;
  for (const std::string& encrypted_key : cluster.encrypted_retired_keys()) {
    ASSIGN_OR_RETURN(SecretBytes key,
                     master_key.decrypt_secret(retired_key_context, encrypted_key));
    keys.push_back(std::move(key));
  }
  return keys;
}

void set_retired_keys(proto::ClusterRecord& cluster, const std::vector<SecretBytes>& keys,
                      const MasterKey& master_key, RandomSource& random) {
  cluster.clear_encrypted_retired_keys();
  for (const SecretBytes& key : keys) {
    cluster.add_encrypted_retired_keys(master_key.encrypt_secret(retired_key_context, key, random));
  }
}

std::string encode_cluster_record(const proto::ClusterRecord& cluster) {
  return encode_record(cluster_record_key, cluster);
}

std::optional<proto::ClusterRecord> decode_cluster_record(const std::string& value) {
  proto::ClusterRecord cluster;
  if (decode_record(cluster_record_key, value, cluster) != RecordStatus::intact) {
    return std::nullopt;
  }
  return cluster;
}

std::uint64_t generate_cluster_generation(std::uint64_t previous, WallTime time,
                                          RandomSource& random) {
  const auto nanoseconds = std::max<std::int64_t>(time.time_since_epoch() / 1ns, 0);
  return std::max<std::uint64_t>(previous, nanoseconds) + 1 +
         (random.generate_integer<std::uint64_t>() >> 32U);
}

void set_master_key(proto::ClusterRecord& cluster, const MasterKey& master_key,
                    RandomSource& random) {
  cluster.set_master_key_check(master_key.encrypt_secret(key_check_context, {}, random));
}

Expected<void> select_master_key(const proto::ClusterRecord& cluster, MasterKey& master_key) {
  ASSIGN_OR_RETURN(const std::size_t index, find_key_version(cluster, master_key));
  master_key.select_version(index);
  return {};
}

Expected<void> open_master_key(const proto::ClusterRecord& cluster, MasterKey& master_key) {
  RETURN_IF_ERROR(select_master_key(cluster, master_key));
  ASSIGN_OR_RETURN(const auto keys, decrypt_retired_keys(cluster, master_key));
  for (const SecretBytes& key : keys) master_key.add_retired_key(key);
  return {};
}

Expected<proto::ClusterRecord> replace_master_key(const proto::ClusterRecord& cluster,
                                                  const SecretBytes& versions,
                                                  RandomSource& random) {
  const MasterKey master_key(versions);
  ASSIGN_OR_RETURN(const std::size_t index, find_key_version(cluster, master_key));
  proto::ClusterRecord replacement = cluster;
  if (index + 1 == master_key.get_version_count()) return replacement;
  ASSIGN_OR_RETURN(auto retired_keys, decrypt_retired_keys(cluster, master_key));
  for (const SecretBytes& key : retired_keys) {
    if (std::ranges::equal(key, master_key.get_version(master_key.get_version_count() - 1))) {
      return make_field_error(ErrorCode::failed_precondition, "master_key_file",
                              "its last key is a retired one; remove that line, or make it the "
                              "first");
    }
  }
  retired_keys.push_back(copy_to_secret(master_key.get_version(index)));
  set_retired_keys(replacement, retired_keys, master_key, random);
  set_master_key(replacement, master_key, random);
  return replacement;
}

SecretBytes derive_permanent_key(const proto::ClusterRecord* cluster, const MasterKey& master_key,
                                 std::string_view purpose) {
  if (cluster == nullptr || cluster->encrypted_retired_keys().empty()) {
    return master_key.derive_key(purpose);
  }
  // open_master_key() has decrypted it.
  const std::string& first_key = cluster->encrypted_retired_keys(0);
  return MasterKey(master_key.decrypt_secret(retired_key_context, first_key).value())
      .derive_key(purpose);
}

StoreWrite make_key_announcement(std::string_view controller_name, const IncarnationId& incarnation,
                                 const MasterKey& master_key) {
  const auto proofs = master_key.derive_keys("announcement/" + incarnation.to_string());
  return {fmt::format("{}{}/master_key", get_table_prefix("clients"), controller_name),
          copy_to_string(proofs.back())};
}

}  // namespace ipsecgw
