#pragma once

#include "simulator/faults.h"

namespace ipsecgw::simulator {

// Injects overlapping random faults for as long as it exists, and ends them when it is destroyed.
//
// Each instance uses a random subset of the kinds of fault (swarm testing), because a rare state
// often needs many faults of one kind and none of another. Besides faults at random times, it aims
// some at the processes that a write to the store has just involved in a protocol: their critical
// steps last milliseconds, and random times would seldom hit them.
class FaultInjector {
 public:
  // cluster must outlive this object.
  explicit FaultInjector(Cluster& cluster);
  ~FaultInjector();

 private:
  struct FaultKind {
    const char* name;
    // Returns the task that ends the fault after duration.
    Task (FaultInjector::*start_fault)(const Processes& targets, Duration duration);
  };

  using DurationRange = std::pair<Duration, Duration>;

  void watch_store();
  void schedule_random_fault();
  void schedule_targeted_fault(Processes candidates);
  void inject_fault(const Processes& targets);
  // Does nothing if the fault has ended by then.
  void schedule_fault_end(std::uint64_t number, Duration delay);

  [[nodiscard]] Processes sample_targets();
  [[nodiscard]] Processes sample_link_ends();
  [[nodiscard]] Processes list_witnesses(const Process& node) const;
  [[nodiscard]] AddressSet sample_store_clients();
  // Draws the other end, the channel and the direction of fault, and applies it.
  [[nodiscard]] Task impair_links(const Processes& targets, LinkFault fault);

  Task start_crash(const Processes& targets, Duration duration);
  Task start_pause(const Processes& targets, Duration duration);
  Task start_isolation(const Processes& targets, Duration duration);
  Task start_partition(const Processes& targets, Duration duration);
  Task start_link_stall(const Processes& targets, Duration duration);
  Task start_message_loss(const Processes& targets, Duration duration);
  Task start_reordering(const Processes& targets, Duration duration);
  Task start_duplication(const Processes& targets, Duration duration);
  Task start_clock_jump(const Processes& targets, Duration duration);
  Task start_store_outage(const Processes& targets, Duration duration);
  Task start_unknown_outcomes(const Processes& targets, Duration duration);
  Task start_watch_lag(const Processes& targets, Duration duration);

  Cluster& cluster_;
  Sampler& sampler_;
  std::vector<FaultKind> kinds_;
  std::vector<DurationRange> duration_ranges_;
  Duration max_interval_;
  double targeting_probability_;
  std::map<std::uint64_t, Task> active_faults_;  // Their ends, in the order of their starts.
  std::uint64_t fault_count_ = 0;
  Processes last_targets_;
  std::vector<Subscription> subscriptions_;
  CallbackScope scope_;
};

}  // namespace ipsecgw::simulator
