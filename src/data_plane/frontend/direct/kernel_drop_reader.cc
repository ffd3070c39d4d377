#include "data_plane/frontend/direct/kernel_drop_reader.h"

#include <bpf/bpf.h>

namespace ipsecgw {

void KernelDropReader::collect_drops(std::uint64_t total_drop_count, DropAccounts& accounts) {
  constexpr std::uint32_t max_batch_size = 1024;
  if (!cursor_ && std::exchange(total_drop_count_, total_drop_count) == total_drop_count) return;
  std::vector<std::uint32_t> keys(max_batch_size);
  std::vector<SteeringAccount> values(max_batch_size);
  std::uint32_t count = max_batch_size;
  std::uint32_t next_cursor = 0;
  const int status =
      bpf_map_lookup_batch(map_descriptor_, cursor_ ? &*cursor_ : nullptr, &next_cursor,
                           keys.data(), values.data(), &count, nullptr);
  cursor_ = status == 0 ? std::optional(next_cursor) : std::nullopt;
  if (status != 0 && status != -ENOENT) return;  // ENOENT marks the last batch.
  for (std::size_t index = 0; index < count; ++index) {
    collect_account(keys[index], values[index], accounts);
  }
}

void KernelDropReader::collect_account(std::uint32_t key, const SteeringAccount& account,
                                       DropAccounts& accounts) {
  // The verdict decides which of vni and tunnel_index applies.
  const SteeringPacket packet{
      .source = account.unknown_vtep, .vni = key - network_account_offset, .tunnel_index = key};
  for (int verdict = verdict_accepted + 1; verdict < verdict_count; ++verdict) {
    const std::uint64_t total = account.drop_counts[verdict];
    if (total == 0) continue;
    const std::uint64_t previous_total = std::exchange(collected_counts_[key][verdict], total);
    if (total <= previous_total) continue;
    accounts.count_verdict(packet, static_cast<SteeringVerdict>(verdict), total - previous_total);
  }
}

void KernelDropReader::erase_account(std::uint32_t key) {
  bpf_map_delete_elem(map_descriptor_, &key);
  collected_counts_.erase(key);
}

}  // namespace ipsecgw
