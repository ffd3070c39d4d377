// The gateway's IKE identity for one tunnel or remote-access endpoint:
//
//   <kind><number>-<uid>-<tag>.ipsecgw.internal
//
// The tag is a hash of the preceding text and of the tenant's name. It proves whose the identity is
// after its resource is deleted, and in another cluster. One without a tag proves nothing.
#pragma once

#include <string>

#include "shared/common/address.h"
#include "shared/common/error.h"

namespace ipsecgw {

enum class GatewayIdKind : char { tunnel = 't', endpoint = 'r' };

// number is the tunnel's index or the endpoint's VNI.
[[nodiscard]] std::string make_gateway_id(GatewayIdKind kind, std::uint32_t number,
                                          std::uint64_t uid, std::string_view tenant);

// Returns text in lower case.
[[nodiscard]] Expected<std::string> parse_gateway_id(GatewayIdKind kind, std::string_view text);

// A name for a gateway address that the gateway's certificates have. No DNS server resolves it.
[[nodiscard]] std::string make_gateway_host_name(const IpAddress& address);

[[nodiscard]] bool is_gateway_id_of_tenant(std::string_view gateway_id, std::string_view tenant);

[[nodiscard]] tl::unexpected<Error> make_duplicate_gateway_id_error(std::string_view gateway_id);

}  // namespace ipsecgw
