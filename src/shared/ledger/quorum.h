// Quorum sizes of a witness set. Every write quorum intersects every seal quorum.
//
//   witnesses  write  seal
//       3        2     2
//       2        1     2    The loss of one witness stalls nothing.
//       1        1     1    The loss of the witness stalls the owner until its set changes.
//       0        0     1    The ledger cannot be sealed, so it is lost with its owner.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace ipsecgw {

inline constexpr std::size_t max_witness_count = 3;

[[nodiscard]] constexpr std::size_t get_write_quorum(std::size_t witness_count) {
  return (witness_count + 1) / 2;
}

[[nodiscard]] constexpr std::size_t get_seal_quorum(std::size_t witness_count) {
  return witness_count + 1 - get_write_quorum(witness_count);
}

// sets is a range of proto::WitnessSet. Returns zero if it is empty.
template <typename Sets>
[[nodiscard]] std::uint64_t get_latest_generation(const Sets& sets) {
  std::uint64_t generation = 0;
  for (const auto& set : sets) generation = std::max<std::uint64_t>(generation, set.generation());
  return generation;
}

}  // namespace ipsecgw
