// The append-only log of closed usage. Controllers mirror its index, and read its records on
// demand. See journal/usage-log.md.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Its keys follow first_unmirrored_key.
inline constexpr std::string_view usage_record_table = "~usage";

void add_counters(proto::UsageCounters& sum, const auto& addend) {
  sum.set_inbound_packets(sum.inbound_packets() + addend.inbound_packets());
  sum.set_inbound_bytes(sum.inbound_bytes() + addend.inbound_bytes());
  sum.set_outbound_packets(sum.outbound_packets() + addend.outbound_packets());
  sum.set_outbound_bytes(sum.outbound_bytes() + addend.outbound_bytes());
}

[[nodiscard]] std::string compress_usage_rows(const proto::UsageRows& rows);
[[nodiscard]] Expected<proto::UsageRows> decompress_usage_rows(const proto::UsageBatch& batch);

// Returns zeros if no status is stored. The result is valid until the next update.
[[nodiscard]] const proto::UsageStatusRecord& get_usage_status(const ClusterState& state);

[[nodiscard]] std::string get_usage_record_key(std::uint32_t number, std::uint64_t tag);
[[nodiscard]] std::uint32_t get_next_usage_number(const ClusterState& state);

[[nodiscard]] proto::UsageIndexRecord make_usage_index_entry(std::uint64_t tag,
                                                             const proto::UsageRecord& record);
// Adds this many writes, of record and of its entry in the index.
inline constexpr std::size_t usage_record_write_count = 2;
void add_usage_record(const ClusterState& state, Transaction& transaction, std::uint32_t number,
                      std::uint64_t tag, const proto::UsageRecord& record);

// store must feed state. callback gets ErrorCode::failed_precondition if the record is no longer in
// the index, and an empty record if an operator has removed it as damaged.
void read_usage_record(Store& store, const ClusterState& state, std::uint32_t number,
                       std::function<void(Expected<proto::UsageRecord>)> callback);

}  // namespace ipsecgw
