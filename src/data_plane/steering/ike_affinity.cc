#include "data_plane/steering/ike_affinity.h"

#include <algorithm>
#include <limits>

namespace ipsecgw {
namespace {

constexpr unsigned affinity_index_bit_count = 20;

std::optional<std::size_t> find_affinity_index(ByteSpan message) {
  // RFC 7296, section 3.1.
  constexpr std::size_t exchange_type_offset = 18;
  constexpr std::uint8_t create_child_sa = 36;
  constexpr std::uint8_t informational = 37;
  constexpr std::uint64_t fibonacci_multiplier = 0x9e37'79b9'7f4a'7c15;
  if (message.size() <= exchange_type_offset || (message[exchange_type_offset] != create_child_sa &&
                                                 message[exchange_type_offset] != informational)) {
    return std::nullopt;
  }
  const auto initiator_spi = read_big_endian<std::uint64_t>(message.data());
  const auto responder_spi = read_big_endian<std::uint64_t>(message.data() + sizeof(initiator_spi));
  return (initiator_spi ^ responder_spi) * fibonacci_multiplier >> (64 - affinity_index_bit_count);
}

}  // namespace

void IkeAffinity::record_sender(ByteSpan message, const IncarnationId& controller) {
  const std::optional<std::size_t> index = find_affinity_index(message);
  if (!index) return;
  auto position = std::ranges::find(controllers_, controller);
  if (position == controllers_.end()) {
    if (controllers_.size() == std::numeric_limits<std::uint8_t>::max()) *this = {};
    slots_.resize(std::size_t{1} << affinity_index_bit_count);
    position = controllers_.insert(controllers_.end(), controller);
  }
  slots_[*index] = static_cast<std::uint8_t>(position - controllers_.begin() + 1);
}

std::optional<IncarnationId> IkeAffinity::find_controller(ByteSpan message) const {
  const std::optional<std::size_t> index = find_affinity_index(message);
  if (!index || slots_.empty() || slots_[*index] == 0) return std::nullopt;
  return controllers_[slots_[*index] - 1];
}

}  // namespace ipsecgw
