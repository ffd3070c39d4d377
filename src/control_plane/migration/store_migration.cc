#include "control_plane/migration/store_migration.h"

#include <algorithm>
#include <span>

#include "control_plane/migration/legacy_codec.h"
#include "control_plane/migration/migrated_records.h"
#include "control_plane/migration/redo_log.pb.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "shared/common/log.h"
#include "shared/common/text.h"

namespace ipsecgw::migration {
namespace {

// Releases 0.2.0 to 0.4.0 stop at a value that starts with the byte 2, as each record does.
constexpr std::string_view marker_signature = "\2migration";
constexpr std::string_view redo_log_prefix = "ipsecgw/migration/";
constexpr std::size_t max_batch_byte_count = 256'000;
// Leaves room for the condition and the write of the marker or of a chunk.
constexpr std::size_t max_batch_operation_count = MigrationStore::max_operation_count - 2;

std::string encode_marker(const Marker& marker) {
  return std::string(marker_signature) + encode_record(cluster_record_key, marker);
}

// A store whose migration has not begun counts as one with a marker.
std::optional<Marker> read_marker(std::string_view cluster_value) {
  Marker marker;
  if (decode_legacy_record(cluster_record_key, cluster_value)) {
    marker.set_cluster_value(std::string(cluster_value));
    return marker;
  }
  if (!cluster_value.starts_with(marker_signature)) return std::nullopt;
  cluster_value.remove_prefix(marker_signature.size());
  if (decode_record(cluster_record_key, cluster_value, marker) != RecordStatus::intact) {
    return std::nullopt;
  }
  return marker;
}

// Returns the value of a cluster record of format 3 in the current format, or else nullopt.
std::optional<std::string> raise_cluster_format(std::string_view cluster_value) {
  const std::size_t header_size = encode_serialized_record(cluster_record_key, "").size();
  const std::string_view record = cluster_value.substr(std::min(header_size, cluster_value.size()));
  if (cluster_value != encode_serialized_record(cluster_record_key, record, /*format=*/3)) {
    return std::nullopt;
  }
  return encode_serialized_record(cluster_record_key, record);
}

bool is_generation_key(std::string_view store_key) {
  return std::ranges::any_of(generation_table_names, [&](std::string_view table) {
    return store_key.starts_with(get_table_prefix(table));
  });
}

std::vector<Transaction> split_into_batches(std::vector<StoreWrite> writes) {
  std::vector<Transaction> batches;
  std::size_t byte_count = 0;
  for (StoreWrite& write : writes) {
    const std::size_t size = write.key.size() + (write.value ? write.value->size() : 0);
    if (batches.empty() || byte_count + size > max_batch_byte_count ||
        batches.back().writes.size() == max_batch_operation_count) {
      batches.emplace_back();
      byte_count = 0;
    }
    byte_count += size;
    batches.back().writes.push_back(std::move(write));
  }
  return batches;
}

std::vector<StoreWrite> create_redo_log(std::vector<StoreWrite> writes) {
  std::vector<StoreWrite> redo_log;
  for (Transaction& batch : split_into_batches(std::move(writes))) {
    RedoChunk chunk;
    for (StoreWrite& write : batch.writes) {
      RedoChunk::Write& message = *chunk.add_writes();
      message.set_key(std::move(write.key));
      if (write.value) message.set_value(std::move(*write.value));
    }
    const std::string key = fmt::format("{}{:08}", redo_log_prefix, redo_log.size());
    redo_log.push_back({key, encode_record(key, chunk)});
  }
  return redo_log;
}

class StoreMigration {
 public:
  StoreMigration(MigrationStore& store, Marker marker, Revision marker_revision)
      : store_(store), marker_(std::move(marker)), marker_revision_(marker_revision) {}

  Expected<void> run_remaining_steps(MasterKey& master_key, RandomSource& random) {
    if (!marker_.is_logged()) {
      proto::ClusterRecord cluster;
      cluster.ParseFromString(
          decode_legacy_record(cluster_record_key, marker_.cluster_value()).value_or(""));
      RETURN_IF_ERROR(open_master_key(cluster, master_key));
      if (!marker_.is_fenced()) RETURN_IF_ERROR(fence_controllers());
      RETURN_IF_ERROR(write_redo_log(master_key, random));
    }
    RETURN_IF_ERROR(apply_redo_log());
    // Release 0.5.0 may have written the log.
    return commit_with_cluster_value(
        {}, raise_cluster_format(marker_.cluster_value()).value_or(marker_.cluster_value()));
  }

 private:
  // A controller that has seen a new revision of a lease has also seen the marker, and has stopped.
  Expected<void> fence_controllers() {
    RETURN_IF_ERROR(commit_with_marker({}));
    ASSIGN_OR_RETURN(const auto leases, read_legacy_entries(get_table_prefix("leases")));
    Transaction transaction;
    for (const StoreEvent& lease : leases) {
      transaction.conditions.push_back({lease.key, lease.mod_revision});
      transaction.writes.push_back({lease.key, lease.value});
      if (2 * transaction.writes.size() < max_batch_operation_count) continue;
      RETURN_IF_ERROR(commit_with_marker(std::exchange(transaction, {})));
    }
    marker_.set_is_fenced(true);
    return commit_with_marker(std::move(transaction));
  }

  // Its first commit follows the conversion, so it displaces another process only if that one has
  // committed nothing for as long.
  Expected<void> write_redo_log(const MasterKey& master_key, RandomSource& random) {
    ASSIGN_OR_RETURN(auto entries, read_legacy_entries(store_key_prefix));
    entries.push_back({std::string(cluster_record_key), marker_.cluster_value()});
    std::vector<StoreWrite> writes =
        MigratedRecords(std::exchange(entries, {}), &master_key, random).convert_records();
    const auto cluster_write = std::ranges::find(writes, cluster_record_key, &StoreWrite::key);
    const std::string cluster_value = cluster_write->value.value();
    writes.erase(cluster_write);

    ASSIGN_OR_RETURN(const auto obsolete_chunks, store_.read_prefix(redo_log_prefix));
    std::vector<StoreWrite> deletions;
    for (const StoreEvent& chunk : obsolete_chunks) deletions.push_back({chunk.key, std::nullopt});
    RETURN_IF_ERROR(commit_in_batches(std::move(deletions)));
    log_info("migrating {record_count} records to store format {format}", writes.size(),
             int{store_format});
    RETURN_IF_ERROR(commit_in_batches(create_redo_log(std::move(writes))));

    marker_.set_cluster_value(cluster_value);
    marker_.set_is_logged(true);
    marker_.set_log_revision(marker_revision_);
    return commit_with_marker({});
  }

  Expected<void> apply_redo_log() {
    // `store repair --lost` starts the revisions again, and discards the records that name them.
    const bool is_rebuilt = marker_revision_ < marker_.log_revision();
    ASSIGN_OR_RETURN(const auto entries, store_.read_prefix(redo_log_prefix));
    for (const StoreEvent& entry : entries) {
      RedoChunk chunk;
      const auto decode_chunk = [&](const std::string& value) {
        return decode_record(entry.key, value, chunk) == RecordStatus::intact;
      };
      if (!decode_chunk(entry.value.value()) &&
          std::ranges::none_of(store_.read_copies(entry), decode_chunk)) {
        return make_error(ErrorCode::unavailable, "record {} is damaged on each reachable member",
                          quote_text(entry.key));
      }
      // The condition fails if another process has applied the chunk.
      Transaction transaction{{{entry.key, entry.mod_revision}}, {{entry.key, std::nullopt}}};
      for (const RedoChunk::Write& write : chunk.writes()) {
        if (is_rebuilt && is_generation_key(write.key())) continue;
        transaction.writes.push_back(
            {write.key(), write.has_value() ? std::optional(write.value()) : std::nullopt});
      }
      RETURN_IF_ERROR(store_.commit_transaction(transaction));
    }
    return {};
  }

  // Omits the keys that hold no record, and takes a damaged record from a member that has it
  // intact.
  Expected<std::vector<StoreEvent>> read_legacy_entries(std::string_view prefix) {
    ASSIGN_OR_RETURN(auto entries, store_.read_prefix(prefix));
    const std::string client_prefix = get_table_prefix("clients");
    std::erase_if(entries, [&](const StoreEvent& entry) {
      return entry.key == cluster_record_key || entry.key.starts_with(client_prefix) ||
             entry.key.starts_with(redo_log_prefix);
    });
    for (StoreEvent& entry : entries) {
      if (decode_legacy_record(entry.key, entry.value.value())) continue;
      for (std::string& value : store_.read_copies(entry)) {
        if (decode_legacy_record(entry.key, value)) entry.value = std::move(value);
      }
    }
    return entries;
  }

  Expected<void> commit_in_batches(std::vector<StoreWrite> writes) {
    for (Transaction& batch : split_into_batches(std::move(writes))) {
      RETURN_IF_ERROR(commit_with_marker(std::move(batch)));
    }
    return {};
  }

  Expected<void> commit_with_marker(Transaction transaction) {
    return commit_with_cluster_value(std::move(transaction), encode_marker(marker_));
  }

  // Each such transaction requires the previous one, so the logs of two processes never mix.
  Expected<void> commit_with_cluster_value(Transaction transaction, std::string value) {
    transaction.conditions.push_back({std::string(cluster_record_key), marker_revision_});
    transaction.writes.push_back({std::string(cluster_record_key), std::move(value)});
    ASSIGN_OR_RETURN(marker_revision_, store_.commit_transaction(transaction));
    if (marker_revision_ != 0) return {};
    return make_error(ErrorCode::unavailable, "another process has written to the store");
  }

  MigrationStore& store_;
  Marker marker_;
  Revision marker_revision_;
};

}  // namespace

bool needs_migration(std::string_view cluster_value) {
  return read_marker(cluster_value) || raise_cluster_format(cluster_value);
}

Expected<void> migrate_store(MigrationStore& store, MasterKey master_key, RandomSource& random) {
  ASSIGN_OR_RETURN(const auto entries, store.read_prefix(cluster_record_key));
  if (entries.empty()) return {};
  const StoreEvent& entry = entries.front();
  if (std::optional<Marker> marker = read_marker(entry.value.value())) {
    return StoreMigration(store, std::move(*marker), entry.mod_revision)
        .run_remaining_steps(master_key, random);
  }
  const std::optional<std::string> value = raise_cluster_format(entry.value.value());
  if (!value) return {};
  RETURN_IF_ERROR(
      open_master_key(decode_cluster_record(*value).value_or(proto::ClusterRecord()), master_key));
  log_info("migrating the cluster record to store format {format}", int{store_format});
  ASSIGN_OR_RETURN(
      const Revision revision,
      store.commit_transaction({{{entry.key, entry.mod_revision}}, {{entry.key, value}}}));
  if (revision != 0) return {};
  return make_error(ErrorCode::unavailable, "another process has written to the store");
}

}  // namespace ipsecgw::migration
