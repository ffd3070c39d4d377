// The settings that the configuration file of every role has.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/time.h"
#include "shared/rpc/tls_credentials.h"

namespace ipsecgw {

inline constexpr Duration default_failure_timeout = 300ms;

// A zone is a failure domain that has racks.
struct MemberLocation {
  std::string failure_domain;
  std::string rack;  // Empty outside a zone.
};

// Reads either failure_domain, or zone and rack. failure_domain and rack default to name.
[[nodiscard]] MemberLocation read_member_location(FieldReader& reader, const std::string& name);

struct MemberConfig {
  std::string name;
  std::string failure_domain;
  std::string rack;
  std::vector<Endpoint> controllers;         // The control RPC endpoint of every controller.
  TlsCredentials tls;                        // tls: {ca_file, certificate_file, key_file}
  std::optional<Endpoint> metrics_endpoint;  // Serves Prometheus metrics if set.
  Duration failure_timeout = default_failure_timeout;  // Silence after which it reports a member.
};

// Reads the fields above and the files that they name, and leaves the role's own fields unread.
[[nodiscard]] Expected<MemberConfig> read_member_config(FieldReader& reader);

[[nodiscard]] Expected<std::string> parse_member_name(std::string_view text);

}  // namespace ipsecgw
