// The checker's results over a set of tunnels. Each thread has its own, and they merge.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "checker/delay_histogram.h"
#include "checker/packet_record.h"
#include "checker/stall_log.h"
#include "checker/tenant_meter.h"
#include "checker/timeline.h"

namespace ipsecgw::checker {

// One packet that a finding is about.
struct Incident {
  TimePoint time;
  TunnelId tunnel = 0;
  Direction direction = Direction::inbound;
  std::uint64_t number = 0;  // The ESP sequence number or the packet index, if known.
};

// Counts incidents of one kind and keeps the earliest for diagnosis.
struct IncidentLog {
  static constexpr std::size_t max_example_count = 5;

  std::uint64_t count = 0;
  std::vector<Incident> examples;  // Sorted by time.

  void add_incident(const Incident& incident);
  void merge(const IncidentLog& other);
};

// The worst value of a per-tunnel figure, and the tunnel that had it.
template <typename T, typename IsWorse>
struct WorstValue {
  std::optional<T> value;
  TunnelId tunnel = 0;

  void add_sample(T sample, TunnelId sample_tunnel) {
    if (!value || IsWorse()(sample, *value)) *this = {sample, sample_tunnel};
  }
  void merge(const WorstValue& other) {
    if (other.value) add_sample(*other.value, other.tunnel);
  }
};

struct TrafficTotals {
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;

  void add_packet(std::size_t size) {
    ++packet_count;
    byte_count += size;
  }
  void merge(const TrafficTotals& other) {
    packet_count += other.packet_count;
    byte_count += other.byte_count;
  }
};

// The delay that packets have without any fault or move. A network between machines has one of its
// own, which an event must exceed to have delayed a packet.
struct DelayBaseline {
  static constexpr double quantile = 0.999;
  // A deployment that is slower than this without an event gets no further allowance.
  static constexpr Microseconds max_delay = 100ms;

  DelayHistogram samples;             // Of the packets sent in the measurement window.
  std::optional<Microseconds> delay;  // Set once none of those can still arrive.

  void complete_measurement();
};

struct Findings {
  // Updated as packets are sent and received.
  PerDirection<TrafficTotals> offered;
  TrafficTotals delivered;
  IncidentLog sequence_reuses;  // A (key, sequence number) or (key, IV) pair was seen before.
  IncidentLog duplicate_deliveries;
  IncidentLog misdeliveries;  // Altered, never sent, or received in another network or tunnel.
  IncidentLog renegotiations;
  std::uint64_t exempt_renegotiation_count = 0;
  std::uint64_t rekey_count = 0;
  std::uint64_t replayed_packet_count = 0;
  IncidentLog unreachable_tunnels;

  // Updated as packets are finalized, loss_timeout after they were sent.
  Timeline timeline;
  IncidentLog fault_losses;
  IncidentLog collateral_losses;  // Those of fault_losses whose tunnel was on no stopped node.
  IncidentLog move_losses;
  IncidentLog other_losses;
  IncidentLog slow_move_bins;  // Their throughput violates P4.
  std::uint64_t exempt_loss_count = 0;
  WorstValue<Duration, std::greater<>> max_outage;
  // By the time of the fault. Unlike max_outage, it includes those of exempt periods.
  std::map<TimePoint, WorstValue<Duration, std::greater<>>> outages;
  // As outages, but only until the last packet that was lost or took over long_delay_threshold.
  std::map<TimePoint, WorstValue<Duration, std::greater<>>> interruptions;
  WorstValue<double, std::greater<>> max_move_loss_ratio;
  WorstValue<double, std::less<>> min_move_throughput_ratio;
  // For each move, the longest delay of a packet sent between its request and its completion.
  DelayHistogram move_pauses;
  WorstValue<double, std::less<>> min_committed_delivery_ratio;
  std::map<std::uint32_t, TenantMeter> tenants;  // Those that have a shared commitment.

  // The same, for the packets sent in measurement_window, which the owner sets.
  TimeRange measurement_window;
  TrafficTotals measured_offered;
  TrafficTotals measured_delivered;
  DelayHistogram measured_delays;
  std::uint64_t starved_tunnel_count = 0;  // One direction delivered under half of its packets.

  // Set by the owner. Outages and move throughput omit the part of a delay that these stalls cover.
  std::shared_ptr<const StallLog> machine_stalls;
  bool is_overload_expected = false;  // Set by the owner. See OutageMeter.
  // Created by the owner. An event that could affect the measurement window removes it.
  std::optional<DelayBaseline> baseline;

  [[nodiscard]] Duration get_baseline_delay() const {
    return baseline ? baseline->delay.value_or(0us) : Microseconds();
  }

  [[nodiscard]] std::optional<double> compute_min_tenant_delivery_ratio() const;

  void merge(const Findings& other);
};

// Returns numerator / denominator. denominator is not zero.
[[nodiscard]] inline double compute_ratio(std::uint64_t numerator, std::uint64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

}  // namespace ipsecgw::checker
