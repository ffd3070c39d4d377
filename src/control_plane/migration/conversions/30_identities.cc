// Stores the type and the bytes of each identity in place of its text, and lookup keys that fold
// letter case outside ASCII.
#include <algorithm>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/migration/conversions/identity_texts.pb.h"
#include "control_plane/migration/migrated_records.h"
#include "proto/configuration.pb.h"
#include "proto/remote_access.pb.h"
#include "shared/common/log.h"
#include "shared/common/text.h"

namespace ipsecgw::migration {
namespace {

// text is what Identity::to_string() returned then, which has every separator escaped.
proto::IkeIdentity convert_identity_text(const std::string& text) {
  // A malformed IPv4 address was a domain name.
  for (const char* prefix : {"", "fqdn:"}) {
    if (const auto identity = ike::Identity::parse(prefix + text)) return identity->to_proto();
  }
  // Release 0.3.0 could store text that it could not read back, and that matched no device.
  log_warning("the stored identity {identity} is invalid, and becomes a key ID", quote_text(text));
  const std::string data = text.substr(0, ike::Identity::max_size);
  return ike::Identity{ike::IdentityType::key_id, Bytes(data.begin(), data.end())}.to_proto();
}

void convert_tenant_identities(const TenantIdentityTexts& texts, proto::TenantRecord& tenant) {
  if (tenant.has_gateway_certificate()) {
    proto::GatewayCertificate& certificate = *tenant.mutable_gateway_certificate();
    certificate.DiscardUnknownFields();
    for (const std::string& text : texts.gateway_certificate().names()) {
      *certificate.add_names() = convert_identity_text(text);
    }
  }
  if (!tenant.has_verified_identities()) return;
  proto::VerifiedIdentities& verified = *tenant.mutable_verified_identities();
  verified.Clear();
  for (const std::string& text : texts.verified_identities().texts()) {
    const proto::IkeIdentity& identity = *verified.add_identities() = convert_identity_text(text);
    verified.add_lookup_keys(ike::get_lookup_key(identity));
  }
  std::sort(verified.mutable_lookup_keys()->begin(), verified.mutable_lookup_keys()->end());
}

// Calls convert(Texts, Record&) for each record of table.
template <typename Texts, typename Record>
void convert_identity_table(MigratedRecords& records, std::string_view table, const auto& convert) {
  records.update_table<Record>(table, [&](const auto& /*key*/, auto& stored) {
    Texts texts;
    if (texts.ParseFromString(stored.record.SerializeAsString())) convert(texts, stored.record);
  });
}

}  // namespace

void convert_identities(MigratedRecords& records) {
  convert_identity_table<TunnelIdentityText, proto::TunnelRecord>(
      records, "tunnels", [](const auto& texts, auto& tunnel) {
        if (texts.peer_id().empty() || tunnel.has_remote_session()) return;
        *tunnel.mutable_peer_id() = convert_identity_text(texts.peer_id());
      });
  records.erase_fields("tunnels", {TunnelIdentityText::kPeerIdFieldNumber});
  convert_identity_table<UserIdentityText, proto::UserRecord>(
      records, "users", [](const auto& texts, auto& user) {
        if (texts.certificate_id().empty()) return;
        *user.mutable_certificate_id() = convert_identity_text(texts.certificate_id());
      });
  records.erase_fields("users", {UserIdentityText::kCertificateIdFieldNumber});
  convert_identity_table<TenantIdentityTexts, proto::TenantRecord>(records, "tenants",
                                                                   convert_tenant_identities);
}

}  // namespace ipsecgw::migration
