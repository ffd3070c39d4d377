#include "control_plane/store/certificate_secrets.h"

#include "shared/crypto/pem.h"

namespace ipsecgw {

std::string get_uploaded_key_context(const proto::TenantRecord& tenant) {
  return "gateway_key/" + tenant.name();
}

proto::GatewayAuthorityRecord encrypt_gateway_authority(const MasterKey& master_key,
                                                        RandomSource& random,
                                                        const GatewayAuthority& authority) {
  proto::GatewayAuthorityRecord record;
  record.set_certificate(authority.issuer.certificate.to_pem());
  record.set_encrypted_authority_key(master_key.encrypt_secret(
      authority_key_context, authority.issuer.key.encode_pkcs8(), random));
  record.set_encrypted_gateway_key(
      master_key.encrypt_secret(gateway_key_context, authority.gateway_key.encode_pkcs8(), random));
  return record;
}

Expected<GatewayAuthority> decrypt_gateway_authority(const MasterKey& master_key,
                                                     const proto::GatewayAuthorityRecord& record) {
  const auto decrypt_key = [&](std::string_view context, std::string_view encrypted) {
    return master_key.decrypt_secret(context, encrypted).and_then(crypto::PrivateKey::parse);
  };
  ASSIGN_OR_RETURN(const auto blocks,
                   crypto::decode_pem(record.certificate(), crypto::certificate_label));
  ASSIGN_OR_RETURN(const auto certificate, crypto::Certificate::parse(blocks.front()));
  ASSIGN_OR_RETURN(const auto authority_key,
                   decrypt_key(authority_key_context, record.encrypted_authority_key()));
  ASSIGN_OR_RETURN(const auto gateway_key,
                   decrypt_key(gateway_key_context, record.encrypted_gateway_key()));
  return GatewayAuthority{{certificate, authority_key}, gateway_key};
}

void encrypt_gateway_key(const MasterKey& master_key, RandomSource& random, ByteSpan key,
                         proto::TenantRecord& tenant) {
  tenant.mutable_gateway_certificate()->set_encrypted_private_key(
      master_key.encrypt_secret(get_uploaded_key_context(tenant), key, random));
}

Expected<SecretBytes> decrypt_gateway_key(const MasterKey& master_key,
                                          const proto::TenantRecord& tenant) {
  return master_key.decrypt_secret(get_uploaded_key_context(tenant),
                                   tenant.gateway_certificate().encrypted_private_key());
}

}  // namespace ipsecgw
