// A tenant can neither change a peak_rate that an operator has set, nor delete its resource.
#pragma once

#include "proto/configuration.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// tunnel may be the template of an endpoint.
[[nodiscard]] inline bool is_peak_rate_locked(const proto::TunnelRecord& tunnel) {
  const std::uint64_t rate = tunnel.peak_bits_per_second();
  return rate != 0 && rate != tunnel.tenant_peak_bits_per_second();
}

// noun is the kind of the resource that has field.
[[nodiscard]] inline tl::unexpected<Error> make_locked_field_error(std::string_view field,
                                                                   std::string_view noun) {
  return make_field_error(
      ErrorCode::permission_denied, field,
      "an operator has set it, so only an operator can change it or delete the {}", noun);
}

}  // namespace ipsecgw
