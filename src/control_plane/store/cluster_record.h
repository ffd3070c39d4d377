// The record that identifies a cluster's generation and master key.
#pragma once

#include <optional>

#include "control_plane/store/store.h"
#include "proto/controller.pb.h"
#include "shared/common/time.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// Convert to and from the stored value, for code that has no ClusterState.
[[nodiscard]] std::string encode_cluster_record(const proto::ClusterRecord& cluster);
[[nodiscard]] std::optional<proto::ClusterRecord> decode_cluster_record(const std::string& value);

// The result exceeds previous and, if the clocks are right, the generation of any earlier store.
// Two successors of one generation differ.
[[nodiscard]] std::uint64_t generate_cluster_generation(std::uint64_t previous, WallTime time,
                                                        RandomSource& random);

void set_master_key(proto::ClusterRecord& cluster, const MasterKey& master_key,
                    RandomSource& random);

// Returns the index of the version of master_key that cluster names.
[[nodiscard]] Expected<std::size_t> find_key_version(const proto::ClusterRecord& cluster,
                                                     const MasterKey& master_key);
// Returns the keys that rotations have replaced, oldest first.
[[nodiscard]] Expected<std::vector<SecretBytes>> decrypt_retired_keys(
    const proto::ClusterRecord& cluster, const MasterKey& master_key);
// Stores keys, oldest first, under the current version of master_key.
void set_retired_keys(proto::ClusterRecord& cluster, const std::vector<SecretBytes>& keys,
                      const MasterKey& master_key, RandomSource& random);

// Makes current the version of master_key that cluster names. Fails if master_key lacks it.
[[nodiscard]] Expected<void> select_master_key(const proto::ClusterRecord& cluster,
                                               MasterKey& master_key);
// As select_master_key(), and also adds the retired keys. No other thread may be using master_key.
[[nodiscard]] Expected<void> open_master_key(const proto::ClusterRecord& cluster,
                                             MasterKey& master_key);
// Returns cluster with the last of versions as its master key, and its present one as retired.
// Fails if that key is a retired one.
[[nodiscard]] Expected<proto::ClusterRecord> replace_master_key(const proto::ClusterRecord& cluster,
                                                                const SecretBytes& versions,
                                                                RandomSource& random);

// Returns the write by which a controller tells a rotation which is its newest master key.
[[nodiscard]] StoreWrite make_key_announcement(std::string_view controller_name,
                                               const IncarnationId& incarnation,
                                               const MasterKey& master_key);

// Returns derive_key() of the cluster's first master key, so that no rotation changes it. That key
// may have leaked, so the result must protect no secret by itself. cluster may be null.
[[nodiscard]] SecretBytes derive_permanent_key(const proto::ClusterRecord* cluster,
                                               const MasterKey& master_key,
                                               std::string_view purpose);

}  // namespace ipsecgw
