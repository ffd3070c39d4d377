// The certificates with which the gateway authenticates itself and a tenant's devices.
#pragma once

#include "control_plane/ike/credentials.h"
#include "control_plane/ike/policy.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

struct GatewayAuthority;

// A deleted tunnel can outlive its tenant, whose record is then an empty one that trusts nobody.
[[nodiscard]] const proto::TenantRecord& get_tenant(const ClusterState& state,
                                                    const std::string& name);

[[nodiscard]] std::shared_ptr<const ike::TrustPolicy> create_trust_policy(
    const ClusterState& state, const std::string& tenant_name);

// Whether the tenant has revoked a certificate of the session or removed its authority.
[[nodiscard]] bool has_distrusted_certificate(const ClusterState& state,
                                              const std::string& tenant_name,
                                              const proto::SessionRecord& session);

class GatewayCredentials {
 public:
  explicit GatewayCredentials(const ControllerContext& context) : context_(context) {}

  // The selector owns its data, and must run on the thread pool. It selects the tenant's uploaded
  // certificate, unless there is none or the peer asks for a name that only the built-in one has.
  // The built-in one is issued for each handshake, for gateway_id and the address of
  // frontend_group. gateway_id must be a name under ipsecgw.internal of at most 64 characters.
  [[nodiscard]] Expected<ike::CredentialSelector> create_selector(
      const std::string& tenant_name, const std::string& gateway_id,
      const std::string& frontend_group);

  // As create_trust_policy(), with one copy for all the tenant's handshakes in progress.
  [[nodiscard]] std::shared_ptr<const ike::TrustPolicy> share_trust_policy(
      const std::string& tenant_name);

 private:
  [[nodiscard]] Expected<void> load_authority();

  const ControllerContext& context_;
  std::shared_ptr<const GatewayAuthority> authority_;
  Revision authority_revision_ = 0;  // Of its record, which a restore can replace.
  // By the tenant's name and the revision of its record.
  std::map<std::pair<std::string, Revision>, std::weak_ptr<const ike::TrustPolicy>> trust_policies_;
};

}  // namespace ipsecgw
