// Who may use a child SA's counters. docs/architecture.md describes the protocol.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "shared/common/identifiers.h"

namespace ipsecgw {

// Names one worker's acquire of one tunnel index at one epoch. A worker starts each at most once,
// and its identity is random, so no content of the store can repeat a tenure. Zero means none.
using TenureId = std::uint64_t;

// Returns a nonzero hash of random words. Each round is the finalizer of SplitMix64. Results are
// stored, so it must never change.
[[nodiscard]] constexpr std::uint64_t hash_words(std::initializer_list<std::uint64_t> words) {
  std::uint64_t hash = 0;
  for (const std::uint64_t word : words) {
    hash ^= word;
    hash = (hash ^ (hash >> 30U)) * 0xbf58476d1ce4e5b9;
    hash = (hash ^ (hash >> 27U)) * 0x94d049bb133111eb;
    hash ^= hash >> 31U;
  }
  return hash != 0 ? hash : 1;
}

[[nodiscard]] constexpr TenureId make_tenure_id(const WorkerId& worker, TunnelIndex tunnel_index,
                                                Epoch epoch) {
  return hash_words({worker.owner.high, worker.owner.low,
                     (std::uint64_t{worker.index} << 32U) | tunnel_index, epoch});
}

// Fixed when the gateway chooses its nonce for a child SA, so equal keys have an equal origin.
struct SaOrigin {
  // A lineage is a tenure that started without counters, and its chain of successors. Only the one
  // that is named here may start the SA at zero. Zero names none.
  TenureId lineage = 0;
  // It does so only if serial_number is above that of every SA that it has deleted.
  std::uint64_t serial_number = 0;

  bool operator==(const SaOrigin&) const = default;
};

}  // namespace ipsecgw
