// Why a packet was dropped, in every role, and the counters that Prometheus reads.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "shared/common/metrics.h"

// Each name is both an enumerator and the value of the metric's `reason` label.
#define IPSECGW_FOR_EACH_DROP_REASON(X) \
  /* Sockets. */                        \
  X(receive_buffer_full)                \
  X(send_buffer_full)                   \
  X(send_failed)                        \
  X(above_link_mtu)                     \
  X(no_next_hop)                        \
  X(thread_stalled)                     \
  /* Links. */                          \
  X(malformed_segment)                  \
  X(unknown_link)                       \
  X(duplicate_segment)                  \
  X(incomplete_record)                  \
  X(unexpected_record)                  \
  /* Datagrams between nodes. */        \
  X(malformed_node_message)             \
  X(unauthenticated_node_message)       \
  X(wrong_incarnation)                  \
  /* Packet formats. */                 \
  X(packet_too_large)                   \
  X(malformed_ip_packet)                \
  X(invalid_checksum)                   \
  X(malformed_vxlan)                    \
  X(unsupported_ether_type)             \
  X(malformed_esp)                      \
  X(malformed_ike)                      \
  /* Steering. */                       \
  X(unknown_spi)                        \
  X(unknown_vni)                        \
  X(unknown_vtep)                       \
  X(no_route)                           \
  X(no_worker)                          \
  X(no_controller)                      \
  X(ike_overload)                       \
  X(raw_esp_disabled)                   \
  X(edge_closed)                        \
  /* ESP. */                            \
  X(replayed)                           \
  X(authentication_failed)              \
  X(dummy_packet)                       \
  X(selector_mismatch)                  \
  X(sequence_range_exhausted)           \
  /* Inner packets. */                  \
  X(above_tunnel_mtu)                   \
  X(hop_limit_exceeded)                 \
  X(congestion_without_ecn)             \
  /* Rate enforcement. */               \
  X(above_peak_rate)                    \
  X(above_fair_share)                   \
  X(failure_budget_exhausted)           \
  X(worker_rate_limit)                  \
  /* Data nodes. */                     \
  X(unknown_tunnel)                     \
  X(tunnel_down)                        \
  X(tunnel_released)                    \
  X(tunnel_buffer_full)                 \
  X(ledger_backlog_full)                \
  X(owner_failed)                       \
  X(vni_mismatch)                       \
  X(no_frontend)                        \
  X(no_source_route)                    \
  X(host_rate_limit)

namespace ipsecgw {

#define IPSECGW_DECLARE_ENUMERATOR(name) name,
enum class DropReason : std::uint8_t { IPSECGW_FOR_EACH_DROP_REASON(IPSECGW_DECLARE_ENUMERATOR) };
#undef IPSECGW_DECLARE_ENUMERATOR

#define IPSECGW_DECLARE_NAME(name) std::string_view(#name),
inline constexpr std::array drop_reason_names{IPSECGW_FOR_EACH_DROP_REASON(IPSECGW_DECLARE_NAME)};
#undef IPSECGW_DECLARE_NAME

[[nodiscard]] constexpr std::string_view to_string(DropReason reason) {
  return drop_reason_names[static_cast<std::size_t>(reason)];
}

// The drops of one thread. Any thread may read them.
class DropCounters {
 public:
  void count_drop(DropReason reason, std::uint64_t packet_count = 1) {
    counters_[static_cast<std::size_t>(reason)].increment(packet_count);
  }
  [[nodiscard]] std::uint64_t get_count(DropReason reason) const {
    return counters_[static_cast<std::size_t>(reason)].get_value();
  }
  [[nodiscard]] std::uint64_t get_total_count() const;

 private:
  std::array<Counter, drop_reason_names.size()> counters_;
};

// Returns ipsecgw_dropped_packets_total, with one sample per reason, summed over thread_counters.
[[nodiscard]] Metric make_drop_metric(std::span<const DropCounters* const> thread_counters);

}  // namespace ipsecgw
