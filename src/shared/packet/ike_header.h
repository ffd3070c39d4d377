// What the data plane reads of an IKE message (RFC 7296, section 3.1). Controllers validate the
// rest, because some errors have a response.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ipsecgw {

inline constexpr std::size_t ike_header_size = 28;
inline constexpr std::size_t responder_spi_offset = 8;
inline constexpr std::size_t first_payload_type_offset = 16;
inline constexpr std::uint8_t notify_payload_type = 41;

}  // namespace ipsecgw
