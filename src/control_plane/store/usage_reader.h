#pragma once

#include "control_plane/store/usage_records.h"

namespace ipsecgw {

// Returns the first hour from first_hour on that may have usage.
[[nodiscard]] std::optional<UnixHour> find_usage_hour(const ClusterState& state,
                                                      UnixHour first_hour);

// Merges the closed records and open accounts of one hour, by tenant and name. It is valid until
// the next update of the state.
class UsageReader {
 public:
  UsageReader(const ClusterState& state, UnixHour hour, const QualifiedName& first_name);

  [[nodiscard]] bool has_open_accounts() const { return has_open_accounts_; }
  // Returns null after the last row. Successive rows may have one name.
  [[nodiscard]] const QualifiedName* get_next_name() const;
  [[nodiscard]] proto::UsageRow take_row();

 private:
  struct Cursor {
    std::function<proto::UsageRow(int row_index)> read_row;
    int row_count = 0;
    int next_row_index = 0;
    proto::UsageRow row;
  };

  void seek_cursor(Cursor cursor, const QualifiedName& first_name);
  void advance_cursor(Cursor cursor);

  std::multimap<QualifiedName, Cursor> cursors_;  // By the name of their row.
  bool has_open_accounts_ = false;
};

}  // namespace ipsecgw
