#pragma once

#include "proto/shares.pb.h"
#include "shared/capacity/capacity_model.h"

namespace ipsecgw {

struct TwoWayRate {
  // Bits and packets in each direction.
  static constexpr std::size_t dimension_count = 4;

  TrafficRate inbound;
  TrafficRate outbound;

  [[nodiscard]] double& operator[](std::size_t dimension);
  [[nodiscard]] double operator[](std::size_t dimension) const {
    return TwoWayRate(*this)[dimension];
  }

  TwoWayRate& operator+=(const TwoWayRate& other);
  friend TwoWayRate operator+(TwoWayRate left, const TwoWayRate& right) { return left += right; }
  [[nodiscard]] TwoWayRate operator*(double factor) const;

  // Returns the rate that costs as much if both directions have it.
  [[nodiscard]] TrafficRate get_mean() const;
};

// Returns rate times part / total in each dimension, but at most rate. It is zero where part is.
[[nodiscard]] TwoWayRate scale_by_ratio(TwoWayRate rate, const TwoWayRate& part,
                                        const TwoWayRate& total);

[[nodiscard]] TwoWayRate to_two_way_rate(const proto::TwoWayRate& rate);
[[nodiscard]] proto::TwoWayRate to_proto(const TwoWayRate& rate);

// Applies the defaults of outbound, which TunnelRecord describes.
[[nodiscard]] TwoWayRate make_commitment(const proto::Rate& inbound, const proto::Rate& outbound);

// record is a TunnelRecord, TunnelSpec or TenantRecord.
[[nodiscard]] TwoWayRate get_commitment(const auto& record) {
  return make_commitment(record.committed_rate(), record.outbound_committed_rate());
}

}  // namespace ipsecgw
