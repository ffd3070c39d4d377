#pragma once

#include <deque>

#include "checker/commitment_meter.h"

namespace ipsecgw::checker {

// Measures the delivery within a commitment that a tenant's tunnels share.
struct TenantMeter {
  static constexpr Duration bin_width = 100ms;
  // The time that the gateway has to follow a shift of demand.
  static constexpr Duration shift_timeout = 2s;

  struct Counts {
    std::uint64_t offered_byte_count = 0;
    std::uint64_t offered_packet_count = 0;
    std::uint64_t delivered_packet_count = 0;

    void merge(const Counts& other);
  };
  struct Bin {
    PerDirection<Counts> counts;
    bool has_shift = false;
  };

  Commitment commitment;
  TimePoint start_time;  // Of the first bin.
  std::deque<Bin> bins;

  void add_packet(const PacketRecord& packet);
  void record_shift(TimePoint time);
  void merge(const TenantMeter& other);

  // Returns delivered over offered packets within the commitment, in the worst direction and second
  // that starts at least shift_timeout after the bin of the latest shift.
  [[nodiscard]] std::optional<double> compute_min_delivery_ratio() const;
};

}  // namespace ipsecgw::checker
