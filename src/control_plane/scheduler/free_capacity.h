// A default quota ends at the capacity that stays free. The scheduler stores that capacity where it
// is scarce, so that any controller can tell a tenant its quota without loading other tenants.
// It also stores each lack of the failure reserve, which makes the cluster unready.
#pragma once

#include <optional>
#include <string>

#include "control_plane/placement/reservation_table.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

class FreeCapacityPublisher {
 public:
  static constexpr Duration interval = 250ms;

  // reservations must outlive this object. They are incomplete while is_loaded() is false.
  FreeCapacityPublisher(ControllerContext& context, Lease lease,
                        const ReservationTable& reservations, std::function<bool()> is_loaded);

 private:
  void write_record();

  ControllerContext& context_;
  Lease lease_;
  const NodePool& pool_;
  std::function<bool()> is_loaded_;
  bool is_writing_ = false;
  Timer timer_;
  Timer repair_timer_{context_.loop};
  Subscription subscription_;
  CallbackScope scope_;
};

// Whether the stored free capacity of the pool and of frontend_group has room for rate.
[[nodiscard]] bool fits_free_capacity(const ClusterState& state, const std::string& frontend_group,
                                      const Rate& rate);

// nullopt means unlimited.
struct EnforcedQuotas {
  std::optional<std::uint64_t> tunnel_count;
  std::optional<std::uint64_t> bits_per_second;
  std::optional<std::uint64_t> packets_per_second;
};

// Where the free capacity limits a default, the rates are for the tenant's present packet size.
[[nodiscard]] EnforcedQuotas compute_enforced_quotas(const ClusterState& state,
                                                     const proto::TenantRecord& tenant);

}  // namespace ipsecgw
