// The stored form of a tenant's connection log. Controllers mirror one small record for each
// tenant, and read its chunks on demand. See journal/connection-log.md.
#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/common/time.h"

namespace ipsecgw {

inline constexpr std::string_view log_chunk_table = "~connection_log";  // It is not mirrored.
inline constexpr Duration connection_log_retention = 7 * 24h;

// A later tenant of the same name has another log.
[[nodiscard]] std::string get_connection_log_key(const std::string& tenant,
                                                 std::uint64_t tenant_uid);
[[nodiscard]] std::string get_log_chunk_key(const std::string& log_key, std::uint64_t number);

struct StoredLogChunk {
  // Unset if it is absent or damaged.
  std::optional<proto::ConnectionLogChunk> chunk;
  std::size_t byte_count = 0;  // Its part of ConnectionLogRecord.byte_count.
};

// Returns what write adds to ConnectionLogRecord.byte_count.
[[nodiscard]] std::size_t get_stored_size(const StoreWrite& write);

// It fails only if the store does not answer.
void read_log_chunk(Store& store, const std::string& log_key, std::uint64_t number,
                    std::function<void(Expected<StoredLogChunk>)> callback);

}  // namespace ipsecgw
