#pragma once

#include "control_plane/store/usage_records.h"

namespace ipsecgw {

// Divides the totals of one TrafficRecord into hours. Usage is a difference of totals that are
// written in the same transaction, so it counts each byte as often as they do: once.
class UsageAccounts {
 public:
  // Continues from the records in state, which must outlive this object.
  UsageAccounts(const ClusterState& state, std::uint32_t chunk_key);

  // Closes the usage so far if hour is another one, or if deleted tunnels' accounts are too many.
  // Returns whether it has, and that must be written soon.
  bool set_hour(UnixHour hour);
  // Whether another report might not fit. set_hour() makes room once its last closing is stored.
  [[nodiscard]] bool is_nearly_full() const;

  // tunnel may be null if it has an account. previous_totals exclude increment.
  void add_increment(const proto::TunnelTraffic& increment, const proto::TunnelRecord* tunnel,
                     const proto::TunnelTraffic& previous_totals);

  // Adds at most max_write_count writes, to the transaction that writes the TrafficRecord.
  void add_writes(Transaction& transaction);

  static constexpr std::size_t max_write_count = 3;

 private:
  struct Account {
    proto::UsageAccount record;
    proto::UsageCounters totals;
  };

  // By tenant and name.
  [[nodiscard]] std::vector<Account*> list_accounts();
  [[nodiscard]] proto::UsageAccountsRecord make_record(const std::vector<Account*>& accounts) const;
  [[nodiscard]] bool is_closing_stored() const;
  void end_deleted_accounts();

  const ClusterState& state_;
  std::uint32_t chunk_key_;
  UnixHour hour_ = 0;
  std::uint32_t closed_hour_count_ = 0;
  std::map<std::pair<TunnelIndex, std::uint64_t>, Account> accounts_;  // By index and uid.
  UsageKey closed_key_;                                                // Of the latest closed hour.
  proto::UsageRecord closed_record_;
};

}  // namespace ipsecgw
