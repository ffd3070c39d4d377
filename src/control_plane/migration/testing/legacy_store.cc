#include "control_plane/migration/testing/legacy_store.h"

#include <zlib.h>

#include <array>

#include "control_plane/store/cluster_record.h"

namespace ipsecgw::migration {

std::string encode_legacy_record(std::string_view store_key,
                                 const google::protobuf::Message& record, LegacyFormat format) {
  using namespace std::string_literals;
  const std::string serialized_record = record.SerializeAsString();
  if (format == LegacyFormat::first) return '\1' + serialized_record;
  const std::string content = std::string(store_key) + serialized_record;
  std::array<std::uint8_t, sizeof(std::uint32_t)> checksum{};
  write_big_endian(checksum.data(), static_cast<std::uint32_t>(
                                        crc32_z(0, as_byte_span(content).data(), content.size())));
  return "\x01\xfd\xff\x00"s + copy_to_string(checksum) + serialized_record +
         "\xf8\xff\x80\x80\x00\x80\x80\x00"s;
}

LegacyStore::LegacyStore() : master_key(SecretBytes(MasterKey::key_size, 7)) {
  SecureRandom random;
  proto::ClusterRecord cluster;
  cluster.set_generation(0x1234'5678'9abc'def1);
  set_master_key(cluster, master_key, random);
  put_legacy_record("cluster", "", cluster);
}

Revision LegacyStore::put_legacy_record(std::string_view table, std::string_view key,
                                        const google::protobuf::Message& record,
                                        LegacyFormat format) {
  const std::string store_key = get_table_prefix(table).append(key);
  return put_value(store_key, encode_legacy_record(store_key, record, format));
}

Revision LegacyStore::put_value(const std::string& store_key, const std::string& value) {
  return commit_transaction({.writes = {{store_key, value}}}).value();
}

Expected<void> LegacyStore::run_migration() {
  SecureRandom random;
  return migrate_store(*this, master_key, random);
}

Expected<std::vector<StoreEvent>> LegacyStore::read_prefix(std::string_view prefix) {
  std::vector<StoreEvent> result;
  for (const auto& [key, entry] : entries) {
    if (key.starts_with(prefix)) result.push_back(entry);
  }
  return result;
}

std::vector<std::string> LegacyStore::read_copies(const StoreEvent& entry) {
  std::vector<std::string> values{entry.value.value()};
  const auto other_value = other_member_values.find(entry.key);
  if (other_value != other_member_values.end()) values.push_back(other_value->second);
  return values;
}

Expected<Revision> LegacyStore::commit_transaction(const Transaction& transaction) {
  if (transaction.conditions.size() + transaction.writes.size() > max_operation_count ||
      get_byte_count(transaction) > Transaction::max_byte_count) {
    return make_error(ErrorCode::invalid_argument, "the transaction exceeds a limit of the store");
  }
  for (const StoreCondition& condition : transaction.conditions) {
    const auto entry = entries.find(condition.key);
    if ((entry == entries.end() ? 0 : entry->second.mod_revision) != condition.mod_revision) {
      return 0;
    }
  }
  ++revision_;
  for (const StoreWrite& write : transaction.writes) {
    if (!write.value) {
      entries.erase(write.key);
      continue;
    }
    StoreEvent& entry =
        entries.try_emplace(write.key, StoreEvent{write.key, {}, revision_}).first->second;
    entry.value = write.value;
    entry.mod_revision = revision_;
  }
  return revision_;
}

}  // namespace ipsecgw::migration
