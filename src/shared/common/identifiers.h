// Identifiers that several modules share.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <cstdint>
#include <string>
#include <utility>

#include "shared/common/random.h"

namespace ipsecgw {

// A random 128-bit identifier. Tag makes each kind a distinct type. Zero means none.
template <typename Tag>
struct Id128 {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  [[nodiscard]] static Id128 generate(RandomSource& random) {
    return {random.generate_integer<std::uint64_t>(), random.generate_integer<std::uint64_t>()};
  }
  [[nodiscard]] bool is_zero() const { return high == 0 && low == 0; }
  [[nodiscard]] std::string to_string() const { return fmt::format("{:016x}{:016x}", high, low); }

  auto operator<=>(const Id128&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Id128& id) {
    return Hash::combine(std::move(hash), id.high, id.low);
  }
};

// One start of one process. A data node is a witness under this ID.
using IncarnationId = Id128<struct IncarnationTag>;

// One counter ledger. A data node owns tunnels under this ID, and draws a new one once sealed.
using OwnerId = Id128<struct OwnerTag>;

using WorkerIndex = std::uint32_t;
using ShardIndex = std::uint32_t;
using Vni = std::uint32_t;
using NetworkUid = std::uint64_t;  // See NetworkRecord.uid.
using Spi = std::uint32_t;

// In [1, max_tunnel_index]. The index of a deleted tunnel is reused.
using TunnelIndex = std::uint32_t;

// Increases strictly with each change of owner of a tunnel index or of a control shard.
using Epoch = std::uint64_t;

// Random and nonzero. Names one child SA pair in the store and the ledger, and is never reused.
using SaId = std::uint64_t;

// A revision of the store.
using Revision = std::int64_t;

// One worker thread of one owner: the unit that holds a tunnel.
struct WorkerId {
  OwnerId owner;
  WorkerIndex index = 0;

  auto operator<=>(const WorkerId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const WorkerId& id) {
    return Hash::combine(std::move(hash), id.owner, id.index);
  }
};

inline constexpr ShardIndex shard_count = 256;

[[nodiscard]] constexpr ShardIndex get_shard_index(TunnelIndex tunnel_index) {
  return tunnel_index % shard_count;
}

// An inbound SPI is 20 bits of tunnel index and 12 bits of slot, so a rekey changes no steering.
inline constexpr unsigned spi_slot_bits = 12;
inline constexpr std::uint32_t spi_slot_count = 1U << spi_slot_bits;
inline constexpr TunnelIndex max_tunnel_index = (1U << (32 - spi_slot_bits)) - 1;

[[nodiscard]] constexpr Spi make_inbound_spi(TunnelIndex tunnel_index, std::uint32_t slot) {
  return (tunnel_index << spi_slot_bits) | (slot % spi_slot_count);
}

[[nodiscard]] constexpr TunnelIndex get_tunnel_index(Spi inbound_spi) {
  return inbound_spi >> spi_slot_bits;
}

}  // namespace ipsecgw
