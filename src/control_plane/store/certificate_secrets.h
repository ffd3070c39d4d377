// Encryption of the private keys with which the gateway authenticates itself.
#pragma once

#include "proto/configuration.pb.h"
#include "shared/crypto/certificate_authority.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// The MasterKey contexts of the keys in a GatewayAuthorityRecord, and in a TenantRecord.
inline constexpr std::string_view authority_key_context = "gateway_authority/authority_key";
inline constexpr std::string_view gateway_key_context = "gateway_authority/gateway_key";
[[nodiscard]] std::string get_uploaded_key_context(const proto::TenantRecord& tenant);

struct GatewayAuthority {
  CertifiedKey issuer;
  crypto::PrivateKey gateway_key;
};

[[nodiscard]] proto::GatewayAuthorityRecord encrypt_gateway_authority(
    const MasterKey& master_key, RandomSource& random, const GatewayAuthority& authority);
[[nodiscard]] Expected<GatewayAuthority> decrypt_gateway_authority(
    const MasterKey& master_key, const proto::GatewayAuthorityRecord& record);

// For the key of tenant.gateway_certificate, in DER. It is bound to tenant.name.
void encrypt_gateway_key(const MasterKey& master_key, RandomSource& random, ByteSpan key,
                         proto::TenantRecord& tenant);
[[nodiscard]] Expected<SecretBytes> decrypt_gateway_key(const MasterKey& master_key,
                                                        const proto::TenantRecord& tenant);

}  // namespace ipsecgw
