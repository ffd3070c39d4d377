// The configuration payload (RFC 7296, section 3.15), as the end that assigns addresses.
#pragma once

#include <string>
#include <vector>

#include "shared/common/address.h"

namespace ipsecgw::ike {

// Returns the first address of each family that the body of a CFG_REQUEST asks for. All zeros means
// any address.
[[nodiscard]] Expected<std::vector<IpAddress>> parse_requested_addresses(ByteSpan body);

struct ClientConfiguration {
  std::vector<IpAddress> addresses;
  std::vector<IpAddress> dns_servers;
  std::vector<std::string> dns_domains;  // RFC 8598.
  std::vector<IpPrefix> routes;
};

// Returns the body of a CFG_REPLY. It omits the servers and routes of a family in which the client
// has no address, and all routes if they are too many to repeat beside the traffic selectors.
[[nodiscard]] Bytes encode_configuration_reply(const ClientConfiguration& configuration);

}  // namespace ipsecgw::ike
