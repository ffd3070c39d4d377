#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "data_plane/packet_io/link/link_record.h"
#include "shared/common/time.h"
#include "shared/packet/path_mtu_report.h"

namespace ipsecgw {

// The path MTU reports that a front end has received. An outbound SPI does not name its tunnel, so
// every worker that probes this front end gets every report. The target of a later move or
// failover therefore has it too.
class PathMtuLog {
 public:
  static constexpr std::size_t max_report_count = 4096;
  static constexpr std::size_t max_reports_per_response = 32;

  void add_report(const PathMtuReport& report, TimePoint current_time);
  void expire_reports(TimePoint current_time);
  // Returns the encoding of the next reports that worker has not been given.
  [[nodiscard]] Bytes take_unsent_reports(LinkMemberId worker);

 private:
  struct Entry {
    PathMtuReport report;
    TimePoint receive_time;
  };

  std::deque<Entry> entries_;
  std::uint64_t added_count_ = 0;
  absl::flat_hash_map<LinkMemberId, std::uint64_t> sent_counts_;
};

}  // namespace ipsecgw
