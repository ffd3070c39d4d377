// A store that started empty has no count in common with a backup, except those that a restore has
// imported. It stores which these are. See journal/second-restore-loses-usage.md.
#pragma once

#include "control_plane/store_admin/record_set.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

class ImportedCounts {
 public:
  // stored must outlive this object. is_new_store says that it has nothing of backup's cluster.
  ImportedCounts(const proto::Backup& backup, const RecordSet& stored, bool is_new_store);

  // Whether backup has every count that the store has imported, and none of its other ones.
  [[nodiscard]] bool is_known() const { return is_known_; }
  // The result must precede every other write of the restore's history.
  [[nodiscard]] std::vector<Transaction> plan_source() const;

  // Each is that of the backup that was imported last.
  [[nodiscard]] proto::TrafficRecord get_totals(std::uint32_t chunk_key) const;
  [[nodiscard]] std::optional<UsageKey> find_open_usage_key(std::uint32_t chunk_key) const;

  void put_totals(Transaction& transaction, std::uint32_t chunk_key,
                  const proto::TrafficRecord& totals) const;
  void put_open_usage_key(Transaction& transaction, std::uint32_t chunk_key,
                          const std::optional<UsageKey>& usage_key) const;

 private:
  bool read_record(const std::string& name, google::protobuf::Message& record) const;
  void put_record(Transaction& transaction, const std::string& name,
                  const google::protobuf::Message& record) const;

  const RecordSet& stored_;
  std::string prefix_ = get_table_prefix("imported_counts");
  proto::Backup source_;  // Only the backup's generation and revision.
  bool is_known_ = false;
};

}  // namespace ipsecgw
