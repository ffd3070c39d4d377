// The bounds on a session's size, and so on its stored record, whatever its peer does.
#pragma once

#include <cstddef>

namespace ipsecgw::ike {

// One more handshake deletes the oldest established IKE SA.
inline constexpr std::size_t max_established_ike_sa_count = 3;

// Per IKE SA. A request for more gets NO_ADDITIONAL_SAS.
inline constexpr std::size_t max_established_child_count = 100;
inline constexpr std::size_t max_established_selector_count = 1024;

// Per session, for SAs in all other phases. The oldest are erased without an exchange.
inline constexpr std::size_t max_transient_ike_sa_count = 8;
inline constexpr std::size_t max_transient_child_count = 150;
inline constexpr std::size_t max_transient_selector_count = 2048;

// How often a request is repeated after COOKIE or INVALID_KE_PAYLOAD.
inline constexpr unsigned max_retry_count = 5;

// The refused requests for additional children that end a round of them.
inline constexpr std::size_t max_refused_request_count = 32;

}  // namespace ipsecgw::ike
