#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace ipsecgw {

// Returns the sizes of the outer IP packets that test a path for max_size. The largest come first,
// so a receiver that limits its replies does not appear to have a smaller path. max_size occurs
// twice, so one lost packet does not either.
[[nodiscard]] inline std::vector<std::uint16_t> list_probe_sizes(std::uint16_t max_size) {
  constexpr auto common_mtus =
      std::to_array<std::uint16_t>({1500, 1492, 1460, 1440, 1420, 1400, 1380, 1350, 1280, 576});
  std::vector<std::uint16_t> sizes{max_size, max_size};
  for (const std::uint16_t mtu : common_mtus) {
    if (mtu < max_size) sizes.push_back(mtu);
  }
  return sizes;
}

}  // namespace ipsecgw
