#pragma once

#include <optional>

#include "data_plane/packet_io/link/link_record.h"
#include "data_plane/steering/steering_entries.h"
#include "shared/common/time.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

[[nodiscard]] inline SteeringAddress to_steering_address(const IpAddress& address) {
  const std::uint8_t* bytes = address.get_bytes().data();
  if (address.is_ipv4()) return map_ipv4_address(read_big_endian<std::uint32_t>(bytes));
  return {read_big_endian<std::uint64_t>(bytes), read_big_endian<std::uint64_t>(bytes + 8)};
}

[[nodiscard]] inline IpAddress to_ip_address(const SteeringAddress& address, bool is_ipv4) {
  std::array<std::uint8_t, IpAddress::ipv6_size> bytes;
  write_big_endian<std::uint64_t>(&bytes[0], address.high_bits);
  write_big_endian<std::uint64_t>(&bytes[8], address.low_bits);
  return is_ipv4 ? IpAddress::read_ipv4(&bytes[12]) : IpAddress::read_ipv6(&bytes[0]);
}

[[nodiscard]] inline std::int64_t to_steering_time(TimePoint time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

// A rate of zero is unlimited.
[[nodiscard]] inline MeterCost make_meter_cost(double packets_per_second,
                                               double bits_per_second = 0) {
  const auto get_interval = [](double count_per_second) {
    return count_per_second > 0 ? static_cast<std::uint64_t>(std::min(1e9 / count_per_second, 1e13))
                                : 0;
  };
  return {get_interval(packets_per_second), get_interval(bits_per_second / 8 / 1024)};
}

// verdict is not verdict_accepted.
[[nodiscard]] inline DropReason to_drop_reason(SteeringVerdict verdict) {
#define IPSECGW_LIST_DROP_REASON(name) DropReason::name,
  static constexpr std::array reasons{IPSECGW_FOR_EACH_STEERING_DROP(IPSECGW_LIST_DROP_REASON)};
#undef IPSECGW_LIST_DROP_REASON
  return reasons[verdict - 1];
}

// Charged at exactly its committed rate, a tunnel that sends that rate would never repay a burst.
inline constexpr double committed_rate_factor = 1.25;

// Returns the nanoseconds that a packet costs a commitment, or zero for none.
[[nodiscard]] inline std::uint32_t get_committed_interval(std::uint64_t packets_per_second) {
  if (packets_per_second == 0) return 0;
  const MeterCost cost =
      make_meter_cost(committed_rate_factor * static_cast<double>(packets_per_second));
  return std::max(static_cast<std::uint32_t>(cost.nanoseconds_per_packet), 1U);
}

// In packets per second.
struct TunnelCommitment {
  Vni vni = 0;
  NetworkUid network_uid = 0;
  std::optional<IpAddress> peer_address;
  std::uint64_t inbound_rate = 0;
  std::uint64_t outbound_rate = 0;
  std::uint64_t shared_rate = 0;  // In each direction. Any tunnel of the tenant may use all of it.

  bool operator==(const TunnelCommitment&) const = default;
};

// A second copy of a front end's tables, which other CPUs read while it changes. Each method that
// takes a pointer erases the entry if that is null.
class SteeringMirror {
 public:
  virtual ~SteeringMirror() = default;

  virtual void set_network_entry(Vni vni, const NetworkEntry* entry) = 0;
  virtual void set_network_value(const NetworkKey& key, const NetworkValue* value) = 0;
  virtual void set_commitment(TunnelIndex tunnel_index, const TunnelCommitment* commitment) = 0;
  virtual void set_limits(TunnelIndex tunnel_index, const TunnelLimits* limits) = 0;
  virtual void set_target(TunnelIndex tunnel_index, std::uint32_t target) = 0;

  virtual void add_worker(LinkMemberId worker, std::uint32_t slot, const Endpoint& endpoint) = 0;
  virtual void remove_worker(LinkMemberId worker) = 0;
  // kind is nullopt for a worker that does not accept steered datagrams.
  virtual void set_worker_kind(LinkMemberId worker, std::optional<ProbeResponseKind> kind) = 0;

  // The fence is complete once every packet that was steered before its start has been sent.
  virtual void start_fence() = 0;
  [[nodiscard]] virtual bool poll_fence(TimePoint current_time) = 0;
};

}  // namespace ipsecgw
