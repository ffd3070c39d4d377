#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "checker/packet_record.h"

namespace ipsecgw::checker {

// The times at which a hypervisor withheld each of the machine's CPUs. Thread-safe.
class StallLog {
 public:
  // Shorter delays affect no verdict.
  static constexpr Duration min_stall_duration = 2ms;

  void add_stall(int cpu_index, TimeRange stall);

  // Returns the total of the CPU that stalled longest.
  [[nodiscard]] Duration get_max_stall_time() const;

  // Shortens packet.added_delay by the stalls that can have held the packet. They are those of one
  // CPU, because short stalls of many CPUs would together cover almost any delay.
  void subtract_from_delay(PacketRecord& packet) const;

 private:
  static constexpr Duration bucket_duration = 2ms;
  static constexpr std::size_t bucket_count = 1U << 17U;

  [[nodiscard]] bool may_overlap_stall(const TimeRange& range) const;

  // By time, modulo bucket_count. Most queries end here, because threads that waited for mutex_
  // would delay the packets that they measure.
  std::array<std::atomic<bool>, bucket_count> stalled_buckets_{};
  mutable std::mutex mutex_;
  // Of disjoint stalls, by CPU index and end time.
  std::map<int, std::map<TimePoint, TimePoint>> begin_times_;
};

}  // namespace ipsecgw::checker
