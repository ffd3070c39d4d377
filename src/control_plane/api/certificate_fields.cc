#include "control_plane/api/certificate_fields.h"

#include "control_plane/api/api_call.h"
#include "control_plane/api/fields/certificate_parsers.h"
#include "control_plane/api/fields/timestamp.h"
#include "control_plane/ike/credentials.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/revocation_lists.h"
#include "shared/crypto/pem.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Tenant = proto::TenantRecord;
using Tunnel = proto::TunnelRecord;

constexpr FieldFlag pem_flags = FieldFlag::file | FieldFlag::nullable;
constexpr ListSizeRange verified_identity_count_range{0, 1'000};

Json format_pem(const google::protobuf::RepeatedPtrField<std::string>& objects,
                std::string_view label) {
  std::string text;
  for (const std::string& der : objects) text += crypto::encode_pem(as_byte_span(der), label);
  return make_nullable(!text.empty(), text);
}

void set_ca_bundle(Tenant& tenant, proto::CaBundle bundle, FieldInput& input) {
  *tenant.mutable_ca_bundle() = std::move(bundle);
  if (input.body.has_field("revocation_lists")) return;  // Its setter sets the trusted keys.
  const auto* current = static_cast<const Tenant*>(input.current_record);
  input.depends_on_current_record = true;
  const Expected<void> result = set_trusted_keys(
      *tenant.mutable_ca_bundle(), (current != nullptr ? *current : tenant).revocation_lists(),
      input.context.loop.get_wall_time());
  if (!result) input.body.reject_field("ca_certificates", result.error().message);
}

void set_revocation_lists(Tenant& tenant, proto::RevocationLists lists, FieldInput& input) {
  const auto* current = static_cast<const Tenant*>(input.current_record);
  if (current != nullptr && !input.body.has_field("ca_certificates")) {
    *tenant.mutable_ca_bundle() = current->ca_bundle();
    input.further_paths.emplace_back("ca_bundle");
  }
  input.depends_on_current_record = true;
  // A stored list may have gone stale or lost its authority. That must not block the renewal of
  // another, a repeated apply, or the creation of the tenant from an export.
  const proto::RevocationLists& accepted_lists = current != nullptr ? current->revocation_lists()
                                                 : input.is_declaration
                                                     ? lists
                                                     : proto::RevocationLists::default_instance();
  const WallTime wall_time = input.context.loop.get_wall_time();
  Expected<void> result =
      verify_revocation_lists(lists, accepted_lists, tenant.ca_bundle(), wall_time);
  if (result) result = set_trusted_keys(*tenant.mutable_ca_bundle(), lists, wall_time);
  if (!result) return input.body.reject_field("revocation_lists", result.error().message);
  *tenant.mutable_revocation_lists() = std::move(lists);
}

void set_gateway_key(Tenant& tenant, const std::string& text, FieldInput& input) {
  if (!tenant.has_gateway_certificate()) {
    return input.body.reject_field("gateway_certificate", "is required with gateway_key");
  }
  const Expected<SecretBytes> key = parse_gateway_key(text, tenant.gateway_certificate());
  if (!key) return input.body.reject_field("gateway_key", key.error().message);
  encrypt_gateway_key(input.context.master_key, input.context.random, *key, tenant);
}

Json get_gateway_key(const Tenant& tenant, const ControllerContext& context) {
  const Expected<SecretBytes> key = decrypt_gateway_key(context.master_key, tenant);
  return key ? Json(crypto::encode_pem(*key, crypto::private_key_label)) : Json();
}

// Whether it has wildcard names, and otherwise only its subject.
bool has_only_wildcard_names(const proto::GatewayCertificate& record) {
  const auto certificate = crypto::Certificate::parse(as_byte_span(record.chain(0)));
  return certificate && record.names_size() == 1 &&
         ike::Identity::from_proto(record.names(0)).type == ike::IdentityType::distinguished_name &&
         std::ranges::any_of(ike::list_identities(*certificate), [](const ike::Identity& identity) {
           return as_string_view(identity.data).starts_with("*.");
         });
}

// A certificate that is renewed with the same key, or applied again, needs no gateway_key.
void set_gateway_certificate(Tenant& tenant, proto::GatewayCertificate certificate,
                             FieldInput& input) {
  if (certificate.chain().empty()) return;
  const auto* current = static_cast<const Tenant*>(input.current_record);
  const bool is_stored =
      current != nullptr &&
      std::ranges::equal(current->gateway_certificate().chain(), certificate.chain());
  if (!is_stored && has_only_wildcard_names(certificate)) {
    return input.body.reject_field("gateway_certificate",
                                   "has only wildcard names, which IKE does not match; use a "
                                   "certificate with the gateway's exact name");
  }
  *tenant.mutable_gateway_certificate() = std::move(certificate);
  if (input.body.has_field("gateway_key")) return;
  input.depends_on_current_record = true;
  const Json current_key = current != nullptr ? get_gateway_key(*current, input.context) : Json();
  if (current_key.is_null()) {
    return input.body.reject_field("gateway_key", "is required with gateway_certificate");
  }
  set_gateway_key(tenant, current_key.get<std::string>(), input);
}

void set_verified_identities(Tenant& tenant, const std::vector<ike::Identity>& identities) {
  proto::VerifiedIdentities& verified = *tenant.mutable_verified_identities();
  for (const ike::Identity& identity : identities) {
    *verified.add_identities() = identity.to_proto();
    verified.add_lookup_keys(identity.get_lookup_key());
  }
  std::sort(verified.mutable_lookup_keys()->begin(), verified.mutable_lookup_keys()->end());
}

Expected<void> get_gateway_ca(ApiCall& call) {
  RETURN_IF_ERROR(call.find_record<Tenant>());
  const auto* authority = call.backend.context.state.gateway_authority.find_record("");
  if (authority == nullptr) {
    return make_error(ErrorCode::unavailable, "the controllers are still generating the authority");
  }
  return call.send_json({{"content", authority->certificate()}});
}

}  // namespace

void add_certificate_fields(FieldTable<Tenant>& fields) {
  fields.add_setting({"ca_certificates", FieldType::text,
                      "Authorities of the tenant's devices, in PEM", pem_flags},
                     "ca_bundle", parse_ca_bundle, set_ca_bundle, [](const Tenant& tenant) {
                       return format_pem(tenant.ca_bundle().certificates(),
                                         crypto::certificate_label);
                     });
  fields.add_setting(
      {"revocation_lists", FieldType::text, "CRLs of those authorities, in PEM", pem_flags},
      "revocation_lists", parse_revocation_lists, set_revocation_lists, [](const Tenant& tenant) {
        return format_pem(tenant.revocation_lists().lists(), crypto::revocation_list_label);
      });
  fields.add_status(
      {"revoked_certificate_count", FieldType::integer, "Entries of revocation_lists"},
      [](const Tenant& tenant) { return tenant.revocation_lists().revoked_ids_size(); });
  fields.add_status(
      {"revocation_update_time", FieldType::text, "The earliest nextUpdate of revocation_lists",
       FieldFlag::nullable},
      [](const Tenant& tenant) {
        const std::int64_t unix_seconds = tenant.revocation_lists().next_update_unix_seconds();
        return make_nullable(unix_seconds != 0, format_timestamp(1000 * unix_seconds));
      });
  fields.add_status({"has_stale_revocation_list", FieldType::boolean,
                     "Whether revocation_update_time has passed"},
                    [](const Tenant& tenant, const ControllerContext& context) {
                      return has_stale_revocation_list(tenant, context.loop.get_wall_time());
                    });
  fields.add_setting(
      {"gateway_certificate", FieldType::text,
       "Certificate and intermediates that replace the gateway's built-in one, in PEM", pem_flags},
      "gateway_certificate", parse_gateway_certificate, set_gateway_certificate,
      [](const Tenant& tenant) {
        return format_pem(tenant.gateway_certificate().chain(), crypto::certificate_label);
      });
  fields.add_setting({"gateway_key", FieldType::text, "Private key of gateway_certificate, in PEM",
                      pem_flags | FieldFlag::secret},
                     "gateway_certificate", parse_string, set_gateway_key, get_gateway_key);
  fields.add_list_setting({"verified_identities", FieldType::text,
                           "IKE identities and addresses that are known to be the tenant's",
                           FieldFlag::operator_write, "IDENTITY", nullptr, "--verified-identity"},
                          "verified_identities", verified_identity_count_range,
                          ike::Identity::parse, set_verified_identities, [](const Tenant& tenant) {
                            std::vector<std::string> texts;
                            for (const auto& identity : tenant.verified_identities().identities()) {
                              texts.push_back(ike::to_string(identity));
                            }
                            return texts;
                          });
}

void add_certificate_fields(FieldTable<Tunnel>& fields) {
  fields.add_setting(
      {"authentication", FieldType::text, "How both ends authenticate: psk or certificate",
       FieldFlag::filter, "psk|certificate", "psk"},
      "uses_certificates",
      [](std::string_view text) {
        return parse_choice(text, {"psk", "certificate"});
      },
      [](Tunnel& tunnel, std::size_t choice) { tunnel.set_uses_certificates(choice == 1); },
      [](const Tunnel& tunnel) { return tunnel.uses_certificates() ? "certificate" : "psk"; });
}

ResourceAction make_gateway_ca_action() {
  return {
      .name = "gateway-ca",
      .method = "GET",
      .summary = "Print the authority with which devices verify the gateway's built-in certificate",
      .access = OperationAccess::tenant,
      .handler = get_gateway_ca,
      .result = {{"content", FieldType::text, "The authority's certificate, in PEM"}},
      .example = "acme > gateway-ca.pem"};
}

}  // namespace ipsecgw
