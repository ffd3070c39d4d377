#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/placement/reservation.h"
#include "shared/common/error.h"

namespace ipsecgw {

// The machines that could lift a refusal.
struct Shortage {
  std::size_t node_count = 0;
  bool lacks_frontend = false;  // One of those that the autoscaler runs on machines of their own.
};

// Returns the largest value below limit that satisfies predicate, or zero.
[[nodiscard]] std::uint64_t find_largest_value(std::uint64_t limit,
                                               absl::FunctionRef<bool(std::uint64_t)> predicate);

// Returns the refusal of rate, with the dimension that is short and the most of it that would fit.
// has_capacity is monotonic, and false for rate. subject names the capacity that it tests.
[[nodiscard]] tl::unexpected<Error> explain_shortage(
    const Rate& rate, std::string_view subject, absl::FunctionRef<bool(const Rate&)> has_capacity);

}  // namespace ipsecgw
