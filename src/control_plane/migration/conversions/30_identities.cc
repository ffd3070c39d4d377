// Release 0.5.0 folds letter case outside ASCII, and no longer reads a malformed IPv4 address as a
// domain name.
#include <algorithm>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/migration/migrated_records.h"
#include "proto/configuration.pb.h"
#include "proto/remote_access.pb.h"

namespace ipsecgw::migration {
namespace {

Expected<ike::Identity> parse_legacy_identity(const std::string& text) {
  const Expected<ike::Identity> identity = ike::Identity::parse(text);
  return identity ? identity : ike::Identity::parse("fqdn:" + text);
}

void convert_text(std::string& text) {
  text = parse_legacy_identity(text).map(&ike::Identity::to_string).value_or(text);
}

}  // namespace

void convert_identities(MigratedRecords& records) {
  records.update_table<proto::TunnelRecord>("tunnels", [](const auto& /*key*/, auto& stored) {
    convert_text(*stored.record.mutable_peer_id());
  });
  records.update_table<proto::UserRecord>("users", [](const auto& /*key*/, auto& stored) {
    convert_text(*stored.record.mutable_certificate_id());
  });
  records.update_table<proto::TenantRecord>("tenants", [](const auto& /*key*/, auto& stored) {
    proto::TenantRecord& tenant = stored.record;
    if (tenant.has_gateway_certificate()) {
      std::ranges::for_each(*tenant.mutable_gateway_certificate()->mutable_names(), convert_text);
    }
    if (!tenant.has_verified_identities()) return;
    proto::VerifiedIdentities& verified = *tenant.mutable_verified_identities();
    verified.clear_lookup_keys();
    for (std::string& text : *verified.mutable_texts()) {
      convert_text(text);
      if (const auto identity = ike::Identity::parse(text))
        verified.add_lookup_keys(identity->get_lookup_key());
    }
    std::sort(verified.mutable_lookup_keys()->begin(), verified.mutable_lookup_keys()->end());
  });
}

}  // namespace ipsecgw::migration
