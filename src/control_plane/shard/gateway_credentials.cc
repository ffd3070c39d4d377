#include "control_plane/shard/gateway_credentials.h"

#include <absl/algorithm/container.h>

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/gateway_id.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

struct GatewayCredentialSelector {
  ike::LocalCredential operator()(const std::optional<ike::Identity>& requested_id) const {
    if (requested_id && ike::has_name(uploaded, *requested_id)) {
      return load_uploaded_credential(*requested_id);
    }
    // Each is in lower case, and so is its own lookup key.
    if (requested_id && absl::c_linear_search(built_in_names, requested_id->get_lookup_key())) {
      return issue_credential(*requested_id);
    }
    return uploaded.names().empty()
               ? issue_credential(ike::Identity::from_domain_name(built_in_names.front()))
               : load_uploaded_credential(ike::Identity::from_proto(uploaded.names(0)));
  }

  [[nodiscard]] ike::LocalCredential load_uploaded_credential(const ike::Identity& identity) const {
    std::vector<Bytes> chain;
    for (const std::string& der : uploaded.chain()) chain.emplace_back(der.begin(), der.end());
    return {identity, std::move(chain), crypto::PrivateKey::parse(uploaded_key).value()};
  }

  [[nodiscard]] ike::LocalCredential issue_credential(const ike::Identity& identity) const {
    const CertificateProfile profile{.common_name = built_in_names.back(),
                                     .alternative_names = built_in_names,
                                     .lifetime = std::chrono::years(1)};
    const CertifiedKey issued =
        certify_key(authority->gateway_key, profile, &authority->issuer, wall_time);
    return {identity, {issued.certificate.to_der()}, issued.key};
  }

  std::shared_ptr<const GatewayAuthority> authority;
  WallTime wall_time;
  std::vector<std::string> built_in_names;
  proto::GatewayCertificate uploaded;  // The API stores only keys that parse.
  SecretBytes uploaded_key;
};

}  // namespace

const proto::TenantRecord& get_tenant(const ClusterState& state, const std::string& name) {
  const proto::TenantRecord* tenant = state.tenants.find_record(name);
  return tenant != nullptr ? *tenant : proto::TenantRecord::default_instance();
}

std::shared_ptr<const ike::TrustPolicy> create_trust_policy(const ClusterState& state,
                                                            const std::string& tenant_name) {
  const proto::TenantRecord& tenant = get_tenant(state, tenant_name);
  const auto& revoked_ids = tenant.revocation_lists().revoked_ids();
  return std::make_shared<ike::TrustPolicy>(
      ike::TrustPolicy{tenant.ca_bundle(), {revoked_ids.begin(), revoked_ids.end()}});
}

bool has_distrusted_certificate(const ClusterState& state, const std::string& tenant_name,
                                const proto::SessionRecord& session) {
  return absl::c_any_of(session.peer_certificates(), [&](const proto::CertificatePath& path) {
    const proto::TenantRecord& tenant = get_tenant(state, tenant_name);
    const auto& ids = tenant.revocation_lists().revoked_ids();
    return ike::find_distrust_reason(path, tenant.ca_bundle(), std::span(ids.data(), ids.size()))
        .has_value();
  });
}

Expected<ike::CredentialSelector> GatewayCredentials::create_selector(
    const std::string& tenant_name, const std::string& gateway_id,
    const std::string& frontend_group) {
  RETURN_IF_ERROR(load_authority());
  const proto::TenantRecord& tenant = get_tenant(context_.state, tenant_name);
  GatewayCredentialSelector selector{
      authority_, context_.loop.get_wall_time(), {gateway_id}, tenant.gateway_certificate()};
  if (const auto* group = context_.state.frontend_groups.find_record(frontend_group)) {
    const IpAddress address = to_ip_address(group->nat_t_endpoint().address());
    // Windows compares what it connects to only with DNS names, and the authority's name constraint
    // excludes an address in that form.
    selector.built_in_names.push_back(make_gateway_host_name(address));
    selector.built_in_names.push_back(address.to_string());
  }
  if (!selector.uploaded.names().empty()) {
    ASSIGN_OR_RETURN(selector.uploaded_key, decrypt_gateway_key(context_.master_key, tenant));
  }
  return selector;
}

std::shared_ptr<const ike::TrustPolicy> GatewayCredentials::share_trust_policy(
    const std::string& tenant_name) {
  std::erase_if(trust_policies_, [](const auto& entry) { return entry.second.expired(); });
  const Revision revision = context_.state.tenants.get_condition(tenant_name).mod_revision;
  std::weak_ptr<const ike::TrustPolicy>& shared_policy = trust_policies_[{tenant_name, revision}];
  std::shared_ptr<const ike::TrustPolicy> policy = shared_policy.lock();
  if (!policy) shared_policy = policy = create_trust_policy(context_.state, tenant_name);
  return policy;
}

Expected<void> GatewayCredentials::load_authority() {
  const Revision revision = context_.state.gateway_authority.get_condition("").mod_revision;
  if (authority_ && revision == authority_revision_) return {};
  const proto::GatewayAuthorityRecord* record = context_.state.gateway_authority.find_record("");
  if (record == nullptr && authority_) return {};  // The record has since been damaged.
  if (record == nullptr) {
    return make_error(ErrorCode::unavailable,
                      "the gateway's certificate authority is not stored yet");
  }
  ASSIGN_OR_RETURN(auto authority, decrypt_gateway_authority(context_.master_key, *record));
  authority_ = std::make_shared<GatewayAuthority>(std::move(authority));
  authority_revision_ = revision;
  return {};
}

}  // namespace ipsecgw
