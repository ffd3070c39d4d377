#include "control_plane/ike/testing/test_authority.h"

namespace ipsecgw::ike {

using crypto::KeyType;
using crypto::PrivateKey;

const PrivateKey& get_test_key(KeyType type) {
  static std::map<KeyType, PrivateKey> keys;
  if (!keys.contains(type)) keys.emplace(type, PrivateKey::generate(type));
  return keys.at(type);
}

TestAuthority::TestAuthority(WallTime wall_time)
    : wall_time(wall_time),
      root(certify_key(PrivateKey::generate(KeyType::p_256),
                       {.common_name = "root", .max_path_length = 1}, nullptr, wall_time)),
      intermediate(certify_key(PrivateKey::generate(KeyType::p_256),
                               {.common_name = "intermediate", .max_path_length = 0}, &root,
                               wall_time)) {}

LocalCredential TestAuthority::issue_credential(const std::string& name, KeyType key_type) const {
  const CertifiedKey device = certify_key(
      get_test_key(key_type),
      {.common_name = "device", .alternative_names = {name}, .lifetime = std::chrono::years(1)},
      &intermediate, wall_time);
  return {Identity::parse(name).value(),
          {device.certificate.to_der(), intermediate.certificate.to_der()},
          device.key};
}

void TestAuthority::configure_pair(SessionPair& pair, KeyType key_type) const {
  for (Policy* policy : {&pair.peer.policy, &pair.gateway.policy}) {
    set_credential(*policy, issue_credential(policy->local_id.to_string(), key_type));
    policy->trust = make_trust_policy(root.certificate);
  }
}

std::shared_ptr<TrustPolicy> make_trust_policy(const crypto::Certificate& authority) {
  auto trust = std::make_shared<TrustPolicy>();
  trust->ca_bundle.add_certificates(copy_to_string(authority.to_der()));
  trust->ca_bundle.add_key_hashes(copy_to_string(authority.compute_key_hash()));
  return trust;
}

void set_credential(Policy& policy, const LocalCredential& credential) {
  policy.select_credential = [credential](const auto& /*requested_id*/) { return credential; };
}

}  // namespace ipsecgw::ike
