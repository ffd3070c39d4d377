#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/placement/reservation.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Returns the refusal of rate, with the dimension that is short and the most of it that would fit.
// has_capacity is monotonic, and false for rate. subject names the capacity that it tests.
[[nodiscard]] tl::unexpected<Error> explain_shortage(
    const Rate& rate, std::string_view subject, absl::FunctionRef<bool(const Rate&)> has_capacity);

}  // namespace ipsecgw
