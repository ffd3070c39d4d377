#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace ipsecgw::peer {

// A peer's anti-replay window (RFC 4303, section 3.4.3). It checks the gateway's output, so it
// deliberately shares neither code nor its data structure with the gateway's window.
class ReplayFilter {
 public:
  explicit ReplayFilter(std::size_t window_size) : accepted_numbers_(window_size) {}

  // Returns the 64-bit number with these low bits that is nearest to the highest accepted one.
  [[nodiscard]] std::uint64_t infer_extended_number(std::uint32_t low_bits) const {
    const auto distance = static_cast<std::int32_t>(low_bits - highest_number_);
    const std::int64_t number = static_cast<std::int64_t>(highest_number_) + distance;
    return number < 0 ? low_bits : number;
  }

  // Takes the number of an authentic packet. Returns false if it is a replay or below the window.
  [[nodiscard]] bool accept_number(std::uint64_t number) {
    std::uint64_t& slot = accepted_numbers_[number % accepted_numbers_.size()];
    if (number + accepted_numbers_.size() <= highest_number_ || slot == number) return false;
    slot = number;
    highest_number_ = std::max(highest_number_, number);
    return true;
  }

 private:
  std::vector<std::uint64_t> accepted_numbers_;  // The latest one of each residue class.
  std::uint64_t highest_number_ = 0;
};

}  // namespace ipsecgw::peer
