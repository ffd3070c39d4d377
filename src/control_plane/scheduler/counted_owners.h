#pragma once

#include <map>
#include <set>

#include "control_plane/scheduler/report_watermark.h"

namespace ipsecgw {

// The owners whose traffic reports still count: those with a record, and those that had one
// recently, also in an earlier cluster generation. Only its cursors tell which reports of an owner
// the totals include, so the store lists these owners, and has every cursor of each listed one.
class CountedOwners {
 public:
  // An owner is dropped once the watermark is this far beyond the deletion of its record.
  static constexpr Duration retention = 10min;
  // Bounds the cursors of each TrafficRecord while nodes keep failing.
  static constexpr std::size_t max_former_owner_count = 1024;

  // Must not be called from a listener of context.state. watermark must outlive this object.
  CountedOwners(ControllerContext& context, Lease lease, const ReportWatermark& watermark);

  [[nodiscard]] bool is_counted(const OwnerId& owner) const { return deadlines_.contains(owner); }
  // If false, neither this scheduler nor a successor accepts another report of owner.
  [[nodiscard]] bool needs_cursor(const OwnerId& owner) const {
    return is_counted(owner) || stored_owners_.contains(owner);
  }

 private:
  void drop_expired_owners();
  void store_owners();

  ControllerContext& context_;
  Lease lease_;
  const ReportWatermark& watermark_;
  std::map<OwnerId, TimePoint> deadlines_;  // TimePoint::max() while the owner has a record.
  std::set<OwnerId> stored_owners_;
  bool is_writing_ = false;
  Subscription list_subscription_;
  Subscription node_subscription_;
  Timer write_timer_;
  Timer expiry_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
