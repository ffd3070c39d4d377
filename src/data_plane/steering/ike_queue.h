#pragma once

#include <vector>

#include "data_plane/steering/source_rate_limiter.h"
#include "proto/session.pb.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// On the NAT-T port, IKE messages begin with these bytes in place of an SPI (RFC 3948,
// section 2.2).
inline constexpr std::array<std::uint8_t, 4> non_esp_marker{};

// The IKE messages that wait for a front end's control thread. Its size and rates are limited, so a
// flood neither exhausts memory nor delays the other control messages much. IKE_SA_INIT requests
// have a rate of their own, so a flood of them leaves established SAs alone. Those with a cookie
// have another, so a handshake competes with a flood of first requests only once. So do
// those of several units, a flood of which reaches a rate with fewer requests.
class IkeQueue {
 public:
  // A message counts as one unit for each unit_size bytes or part of them. Any that fits an
  // Ethernet frame is one unit.
  static constexpr std::size_t unit_size = 1500;
  static constexpr std::int64_t max_unit_count = 16'384;
  static constexpr std::int64_t burst_unit_count = 4096;
  static constexpr std::int64_t sa_init_units_per_second = 10'000;
  static constexpr std::int64_t other_units_per_second = 30'000;
  static constexpr Duration batch_interval = 20ms;
  static constexpr std::int64_t burst_batch_count = 1024;

  // On the NAT-T port, datagram begins with non_esp_marker. Fails with malformed_ike or
  // ike_overload.
  [[nodiscard]] Expected<void, DropReason> add_datagram(const ReceivedDatagram& datagram,
                                                        bool is_nat_t_port, TimePoint current_time);

  // Returns when the messages should go to the control thread, or TimePoint::max() if there is
  // none. Each relay wakes six threads, so under sustained load they go in batches.
  [[nodiscard]] TimePoint get_relay_time() const {
    return datagrams_.empty() ? TimePoint::max() : relay_time_;
  }

  // Empties the queue. The `frontend` fields are not set.
  [[nodiscard]] std::vector<proto::IkeDatagram> take_datagrams();

 private:
  [[nodiscard]] SourceRateLimiter& select_limiter(ByteSpan message);

  SourceRateLimiter sa_init_limiter_{sa_init_units_per_second, burst_unit_count};
  SourceRateLimiter cookie_limiter_{sa_init_units_per_second, burst_unit_count};
  SourceRateLimiter large_sa_init_limiter_{sa_init_units_per_second, burst_unit_count};
  SourceRateLimiter other_limiter_{other_units_per_second, burst_unit_count};
  RateLimiter batch_limiter_{batch_interval, burst_batch_count};
  TimePoint relay_time_;
  std::vector<proto::IkeDatagram> datagrams_;
  std::int64_t unit_count_ = 0;
};

}  // namespace ipsecgw
