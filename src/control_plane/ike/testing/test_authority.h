// A root authority, an intermediate one, and the credentials that the latter issues.
#pragma once

#include "control_plane/ike/credentials.h"
#include "control_plane/ike/testing/session_pair.h"
#include "shared/crypto/certificate_authority.h"

namespace ipsecgw::ike {

// Returns the same key for each call with one type, because generating an RSA key is slow.
[[nodiscard]] const crypto::PrivateKey& get_test_key(crypto::KeyType type);

class TestAuthority {
 public:
  explicit TestAuthority(WallTime wall_time);

  // The certificate has the subject "CN=device" and the DNS name name, and is valid for a year.
  [[nodiscard]] LocalCredential issue_credential(const std::string& name,
                                                 crypto::KeyType key_type) const;
  // Gives each host a certificate for its local_id, and makes both trust root.
  void configure_pair(SessionPair& pair, crypto::KeyType key_type) const;

  WallTime wall_time;
  CertifiedKey root;
  CertifiedKey intermediate;
};

[[nodiscard]] std::shared_ptr<TrustPolicy> make_trust_policy(const crypto::Certificate& authority);
void set_credential(Policy& policy, const LocalCredential& credential);

}  // namespace ipsecgw::ike
