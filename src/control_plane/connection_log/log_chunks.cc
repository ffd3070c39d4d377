#include "control_plane/connection_log/log_chunks.h"

namespace ipsecgw {

std::string get_connection_log_key(const std::string& tenant, std::uint64_t tenant_uid) {
  return fmt::format("{}-{:016x}", tenant, tenant_uid);
}

std::string get_log_chunk_key(const std::string& log_key, std::uint64_t number) {
  return fmt::format("{}{}/{:012}", get_table_prefix(log_chunk_table), log_key, number);
}

std::size_t get_stored_size(const StoreWrite& write) {
  constexpr std::size_t key_overhead = 128;  // An estimate of etcd's.
  return write.value ? key_overhead + write.key.size() + write.value->size() : 0;
}

void read_log_chunk(Store& store, const std::string& log_key, std::uint64_t number,
                    std::function<void(Expected<StoredLogChunk>)> callback) {
  const std::string key = get_log_chunk_key(log_key, number);
  store.read_value(key, [key, callback = std::move(callback)](
                            const Expected<std::optional<std::string>>& value) {
    if (!value) return callback(make_unexpected(value.error()));
    StoredLogChunk stored{.byte_count = get_stored_size({key, *value})};
    proto::ConnectionLogChunk chunk;
    if (*value && decode_record(key, **value, chunk) == RecordStatus::intact) {
      stored.chunk = std::move(chunk);
    }
    callback(std::move(stored));
  });
}

}  // namespace ipsecgw
