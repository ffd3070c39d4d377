// Rendezvous (highest random weight) hashing. Every process selects the same candidate for a key,
// in any order of candidates, and removing a candidate moves only the keys that had selected it.
#pragma once

#include <algorithm>
#include <functional>

#include "shared/common/identifiers.h"

namespace ipsecgw {

// The finalizer of SplitMix64: a bijection in which each input bit affects every output bit.
// Processes of different releases must agree on it.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

template <typename Tag>
[[nodiscard]] constexpr std::uint64_t hash_id(const Id128<Tag>& id, std::uint64_t key) {
  return mix_bits(mix_bits(mix_bits(key) ^ id.high) ^ id.low);
}

// Returns an iterator to the candidate for key, or the end iterator if there are no candidates.
// get_id maps a candidate to its Id128.
template <typename Candidates, typename GetId = std::identity>
[[nodiscard]] auto select_by_rendezvous_hash(std::uint64_t key, const Candidates& candidates,
                                             GetId get_id = {}) {
  return std::ranges::max_element(candidates, {}, [&](const auto& candidate) {
    return hash_id(std::invoke(get_id, candidate), key);
  });
}

}  // namespace ipsecgw
