#pragma once

#include <deque>
#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Stores the latest finished moves and failovers, in groups. Every controller keeps the transfers
// that the stored groups lack, and the one with the scheduler's lease writes them. Each placement
// describes its last transfer, so a controller that starts finds the unstored ones there.
class TransferRecorder {
 public:
  static constexpr std::uint32_t max_group_count = 100;
  static constexpr int max_group_tunnel_count = 4096;
  static constexpr Duration max_group_gap = 2s;
  static constexpr Duration write_delay = 500ms;

  // Must not be called from a listener of context.state.
  explicit TransferRecorder(ControllerContext& context);

  // nullopt stops the writes.
  void set_lease(std::optional<Lease> lease) { lease_ = std::move(lease); }

 private:
  struct Transfer {
    TunnelIndex index = 0;
    bool is_failover = false;
    Epoch epoch = 0;
    std::int64_t unix_milliseconds = 0;
    std::string source_node;
    std::string target_node;
  };
  using Groups = std::map<std::uint32_t, proto::TransferGroupRecord>;

  void load_unstored_transfers();
  void record_transfer(TunnelIndex index, const proto::PlacementRecord& placement);
  [[nodiscard]] bool is_stored(TunnelIndex index, Epoch epoch) const;
  // Returns the group that transfer extends or starts, which it first copies to changed_groups.
  [[nodiscard]] proto::TransferGroupRecord& select_group(const Transfer& transfer,
                                                         Groups& changed_groups) const;
  [[nodiscard]] std::uint32_t get_last_group_number(const Groups& changed_groups) const;
  void schedule_write();
  void write_groups();

  ControllerContext& context_;
  std::optional<Lease> lease_;
  std::deque<Transfer> unstored_transfers_;                // Oldest first.
  absl::flat_hash_map<TunnelIndex, Epoch> stored_epochs_;  // The highest that a group has had.
  Subscription group_subscription_;
  Subscription placement_subscription_;
  Timer timer_{context_.loop};
};

}  // namespace ipsecgw
