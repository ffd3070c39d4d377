// Encryption of the secrets of a tunnel, bound to its uid.
#pragma once

#include "proto/configuration.pb.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

inline constexpr std::string_view psk_label = "psk";
inline constexpr std::string_view ppk_label = "ppk";
inline constexpr std::string_view session_state_label = "session";
inline constexpr std::string_view sa_set_label = "sa_set";
inline constexpr std::string_view session_record_label = "session_record";  // Only on nodes.

[[nodiscard]] std::string get_secret_context(std::string_view label,
                                             const proto::TunnelRecord& tunnel);

// Sets tunnel.encrypted_psk. tunnel.uid must already be set.
void encrypt_psk(const MasterKey& master_key, RandomSource& random, ByteSpan psk,
                 proto::TunnelRecord& tunnel);

[[nodiscard]] Expected<SecretBytes> decrypt_psk(const MasterKey& master_key,
                                                const proto::TunnelRecord& tunnel);

// As for the PSK. An empty ppk stands for none.
void encrypt_ppk(const MasterKey& master_key, RandomSource& random, ByteSpan ppk,
                 proto::TunnelRecord& tunnel);
[[nodiscard]] Expected<SecretBytes> decrypt_ppk(const MasterKey& master_key,
                                                const proto::TunnelRecord& tunnel);

}  // namespace ipsecgw
