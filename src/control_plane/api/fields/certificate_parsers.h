// Converts the PEM text that tenants upload to its stored form. Blank text gives an empty record.
// The errors have no field.
#pragma once

#include "proto/certificates.pb.h"
#include "shared/common/error.h"
#include "shared/common/secret.h"
#include "shared/common/time.h"

namespace ipsecgw {

// The result needs set_trusted_keys().
[[nodiscard]] Expected<proto::CaBundle> parse_ca_bundle(std::string_view text);
// Sets bundle.key_hashes to those of the authorities that lists revoke neither directly nor through
// an issuer in bundle. A session's path ends at its trust anchor, so it lacks that one's issuers.
[[nodiscard]] Expected<void> set_trusted_keys(proto::CaBundle& bundle,
                                              const proto::RevocationLists& lists,
                                              WallTime wall_time);
[[nodiscard]] Expected<proto::RevocationLists> parse_revocation_lists(std::string_view text);
// As crypto::verify_revocation_list(), for each list that accepted_lists lacks. Unless lists is
// empty, they must also pass crypto::check_revocation_update().
[[nodiscard]] Expected<void> verify_revocation_lists(const proto::RevocationLists& lists,
                                                     const proto::RevocationLists& accepted_lists,
                                                     const proto::CaBundle& bundle,
                                                     WallTime wall_time);

// The certificates may be in any order. The result has no key.
[[nodiscard]] Expected<proto::GatewayCertificate> parse_gateway_certificate(std::string_view text);
// Returns PKCS #8. Fails unless the key is that of certificate, which must not be empty.
[[nodiscard]] Expected<SecretBytes> parse_gateway_key(std::string_view text,
                                                      const proto::GatewayCertificate& certificate);

}  // namespace ipsecgw
