#include "control_plane/store_admin/imported_counts.h"

namespace ipsecgw {

// Within one generation, a later revision has every count of an earlier one.
ImportedCounts::ImportedCounts(const proto::Backup& backup, const RecordSet& stored,
                               bool is_new_store)
    : stored_(stored), is_known_(is_new_store) {
  source_.set_revision(backup.revision());
  source_.mutable_cluster()->set_generation(backup.cluster().generation());
  if (!stored.values.contains(prefix_)) return;
  proto::Backup previous;
  is_known_ = read_record("", previous) && previous.has_cluster() &&
              previous.cluster().generation() == backup.cluster().generation() &&
              previous.revision() <= backup.revision();
  for (auto entry = stored.values.lower_bound(prefix_);
       entry != stored.values.end() && entry->first.starts_with(prefix_); ++entry) {
    proto::Backup::Record record;  // It parses any message.
    is_known_ &= decode_record(entry->first, entry->second, record) == RecordStatus::intact;
  }
}

// An empty record says that the store has imported counts that it does not know.
std::vector<Transaction> ImportedCounts::plan_source() const {
  std::vector<Transaction> transactions;
  if (is_known_ || stored_.values.contains(prefix_)) {
    put_record(transactions.emplace_back(), "", is_known_ ? source_ : proto::Backup());
  }
  return transactions;
}

proto::TrafficRecord ImportedCounts::get_totals(std::uint32_t chunk_key) const {
  proto::TrafficRecord totals;
  read_record(fmt::format("totals/{}", chunk_key), totals);
  return totals;
}

std::optional<UsageKey> ImportedCounts::find_open_usage_key(std::uint32_t chunk_key) const {
  proto::Backup::Record record;
  UsageKey key;
  if (read_record(fmt::format("open/{}", chunk_key), record) && parse_key(record.key(), key)) {
    return key;
  }
  return std::nullopt;
}

void ImportedCounts::put_totals(Transaction& transaction, std::uint32_t chunk_key,
                                const proto::TrafficRecord& totals) const {
  put_record(transaction, fmt::format("totals/{}", chunk_key), totals);
}

void ImportedCounts::put_open_usage_key(Transaction& transaction, std::uint32_t chunk_key,
                                        const std::optional<UsageKey>& usage_key) const {
  proto::Backup::Record record;
  if (usage_key) record.set_key(format_key(*usage_key));
  put_record(transaction, fmt::format("open/{}", chunk_key), record);
}

bool ImportedCounts::read_record(const std::string& name, google::protobuf::Message& record) const {
  const auto entry = stored_.values.find(prefix_ + name);
  return entry != stored_.values.end() &&
         decode_record(entry->first, entry->second, record) == RecordStatus::intact;
}

void ImportedCounts::put_record(Transaction& transaction, const std::string& name,
                                const google::protobuf::Message& record) const {
  transaction.writes.push_back({prefix_ + name, encode_record(prefix_ + name, record)});
}

}  // namespace ipsecgw
