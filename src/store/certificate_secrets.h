// Encryption of the private keys with which the gateway authenticates itself.
#pragma once

#include "crypto/certificate_authority.h"
#include "crypto/master_key.h"
#include "proto/configuration.pb.h"

namespace ipsecgw {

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
