#include "control_plane/placement/shortage.h"

#include <cmath>

#include "shared/capacity/default_packet_rate.h"
#include "shared/common/units.h"

namespace ipsecgw {

std::uint64_t find_largest_value(std::uint64_t limit,
                                 absl::FunctionRef<bool(std::uint64_t)> predicate) {
  std::uint64_t largest = 0;
  while (largest + 1 < limit) {
    const std::uint64_t middle = largest + (limit - largest) / 2;
    (predicate(middle) ? largest : limit) = middle;
  }
  return largest;
}

tl::unexpected<Error> explain_shortage(const Rate& rate, std::string_view subject,
                                       absl::FunctionRef<bool(const Rate&)> has_capacity) {
  if (rate.bits_per_second == 0 && rate.packets_per_second == 0 && rate.get_tier() > 0) {
    return make_field_error(ErrorCode::resource_exhausted, "esp_ciphers",
                            "the added cost of these ciphers exceeds {}", subject);
  }
  const std::string_view advice =
      rate.get_tier() > 0 && has_capacity({rate.bits_per_second, rate.packets_per_second})
          ? "; it fits if esp_ciphers has only AES-GCM"
          : "";
  const auto has_capacity_for_bits = [&](std::uint64_t bits) {
    return has_capacity(Rate::create_in_tier(rate.get_tier(), bits, 0));
  };
  if (!has_capacity_for_bits(rate.bits_per_second)) {
    // The packet rate follows the bit rate, and may be the lower limit.
    const bool is_default =
        rate.packets_per_second == get_default_packet_rate(rate.bits_per_second);
    const auto has_capacity_with_packets = [&](std::uint64_t bits) {
      const double packets = static_cast<double>(rate.packets_per_second) *
                             static_cast<double>(bits) / static_cast<double>(rate.bits_per_second);
      return has_capacity(
          Rate::create_in_tier(rate.get_tier(), bits,
                               is_default ? get_default_packet_rate(bits) : std::llround(packets)));
    };
    const std::uint64_t max_bits =
        find_largest_value(rate.bits_per_second, has_capacity_with_packets);
    const std::string_view condition =
        is_default ? " at the default packet rate" : " at this ratio of bits to packets";
    return make_field_error(
        ErrorCode::resource_exhausted, "committed_rate", "{} exceeds {}, which is at most {}{}{}",
        format_bit_rate(rate.bits_per_second), subject, format_bit_rate(max_bits),
        has_capacity_for_bits(max_bits + 1) ? condition : "", advice);
  }
  const auto has_capacity_for_packets = [&](std::uint64_t packets) {
    return has_capacity(Rate::create_in_tier(rate.get_tier(), rate.bits_per_second, packets));
  };
  return make_field_error(
      ErrorCode::resource_exhausted, "committed_packet_rate",
      "{} packets/s exceeds {}, which is at most {} packets/s at this bit rate{}",
      rate.packets_per_second, subject,
      find_largest_value(rate.packets_per_second, has_capacity_for_packets), advice);
}

}  // namespace ipsecgw
