#pragma once

#include <deque>
#include <map>

#include "control_plane/scheduler/report_watermark.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// Neither depends on a clock, so a step of one discards nothing.
struct UsageRetention {
  std::size_t max_hour_count = 2400;
  std::size_t max_byte_count = std::size_t{512} << 20U;
};

// Discards the first records of the usage log, and the names of removed tunnels.
class UsageTrimmer {
 public:
  // A node counts a tunnel's last packets within this time after the removal of its record.
  static constexpr Duration name_retention = 10min;
  // Charged for each record, which bounds the entries of the index that every controller mirrors.
  static constexpr std::size_t record_overhead_size = 2048;

  // Must not be called from a listener of context.state. watermark must outlive this object.
  UsageTrimmer(ControllerContext& context, Lease lease, const ReportWatermark& watermark,
               UsageRetention retention = {});

 private:
  struct LogSize {
    std::map<UnixHour, std::size_t> record_counts;
    std::size_t byte_count = 0;

    void add_record(const proto::UsageIndexRecord& entry);
    void remove_record(const proto::UsageIndexRecord& entry);
  };

  [[nodiscard]] bool exceeds_retention(const LogSize& size) const;
  void discard_first_records();
  void discard_expired_names();

  ControllerContext& context_;
  Lease lease_;
  const ReportWatermark& watermark_;
  UsageRetention retention_;
  LogSize size_;
  Subscription index_subscription_;
  // Keys of deleted_tunnels, by the end of their retention.
  std::deque<std::pair<TimePoint, std::string>> name_deadlines_;
  Subscription names_subscription_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
