#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/frontend/direct/steering_program_maps.h"
#include "data_plane/steering/drop_accounts.h"

namespace ipsecgw {

// Copies the drops in the steering program's accounts to the DropAccounts.
class KernelDropReader {
 public:
  explicit KernelDropReader(int map_descriptor) : map_descriptor_(map_descriptor) {}

  // Reads a bounded part of the map, or nothing while total_drop_count stays the same.
  void collect_drops(std::uint64_t total_drop_count, DropAccounts& accounts);
  void erase_account(std::uint32_t key);

 private:
  void collect_account(std::uint32_t key, const SteeringAccount& account, DropAccounts& accounts);

  int map_descriptor_;
  std::uint64_t total_drop_count_ = 0;   // At the start of the latest pass over the map.
  std::optional<std::uint32_t> cursor_;  // Set during a pass.
  absl::flat_hash_map<std::uint32_t, std::array<std::uint64_t, verdict_count>> collected_counts_;
};

}  // namespace ipsecgw
