#pragma once

#include <deque>
#include <map>
#include <optional>

#include "checker/commitment_meter.h"
#include "checker/findings.h"
#include "checker/interval_set.h"
#include "checker/move_meter.h"
#include "checker/negotiation.h"
#include "checker/outage_meter.h"
#include "checker/test_packet.h"

namespace ipsecgw::checker {

// A packet that has not arrived after this long is lost.
inline constexpr Duration loss_timeout = 5s;

// A fingerprint of key material: two SAs with the same key have the same KeyId.
using KeyId = std::uint64_t;

// Checks the history of one tunnel, as its peer and its tenant network see it. Sans-I/O.
//
// Each packet has a record for loss_timeout. The record is then finalized: it goes through the
// meters, which by then know every fault and move around it. Memory is therefore proportional to
// the packet rate, except for one bit per packet.
class TunnelChecker {
 public:
  // findings outlives this object.
  TunnelChecker(const TunnelIdentity& identity, const Commitment& commitment, Findings& findings);

  // Also counts the packets toward a commitment that all tunnels with this tenant_id share.
  void join_tenant(std::uint32_t tenant_id, const Commitment& commitment) {
    tenant_meter_ = &findings_.tenants[tenant_id];
    tenant_meter_->commitment = commitment;
  }
  void record_demand_shift(TimePoint time) {
    if (tenant_meter_ != nullptr) tenant_meter_->record_shift(time);
  }

  // Later packets have this inner address of the peer. Those with the previous one still verify.
  void set_peer_host(const IpAddress& address);

  // Fills packet with the next test packet and returns its index. send_time never decreases.
  std::uint64_t offer_packet(Direction direction, TimePoint send_time, Duration wan_delay,
                             MutableByteSpan packet);

  // Takes a packet that left the gateway through this tunnel (outbound) or into this tunnel's
  // network (inbound). Returns its index, or reports a misdelivery and returns nullopt.
  [[nodiscard]] std::optional<std::uint64_t> verify_packet(Direction direction, ByteSpan packet,
                                                           TimePoint arrival_time);
  // Takes a verified packet that its receiver accepted. It left the gateway at arrival_time.
  void record_delivery(Direction direction, std::uint64_t index, TimePoint arrival_time);

  // Each declares that the test itself drops packets, so that their loss does not count.
  void exempt_packet(std::uint64_t index);
  void exempt_packets_since(TimePoint time);

  // Takes every authentic ESP packet from the gateway, before the peer's replay filter.
  void record_esp_packet(KeyId key, std::uint64_t sequence_number, std::uint64_t iv,
                         TimePoint arrival_time);
  // Frees the history of a key under which the peer can no longer authenticate packets.
  void forget_key(KeyId key) { key_histories_.erase(key); }

  // A sign-in creates a tunnel, so a fault during it hits nothing that was up. The gateway may then
  // replace its first child. That is an exempt renegotiation, and its losses count toward P3.
  void record_negotiation(const Negotiation& negotiation, TimePoint time);

  // Each must be called within loss_timeout - move_margin of time.
  void record_fault(TimePoint time);
  void begin_move(TimePoint time);
  void end_move(TimePoint time) { move_meter_.end_move(time); }

  // Declares that the fault at fault_time stopped no process that holds the tunnel, so that its
  // losses are collateral. A handshake withdraws that, because it may give the tunnel another node.
  void declare_independence(TimePoint fault_time) { outage_meter_.set_independent(fault_time); }
  void record_handshake() { outage_meter_.clear_independence(); }

  // From shortly before the first call until the second, more than one fault or a fault of the
  // whole cluster is in effect. P3, P4 and P5 do not apply to that period, while P1, P2 and P6 do.
  // Only overlapping faults can lose a child SA's counters, so only they allow a renegotiation.
  void begin_exempt_period(TimePoint time, bool has_overlapping_faults);
  void end_exempt_period(TimePoint time);

  // Returns a direction in which no packet sent at or after time was delivered, if there is one.
  [[nodiscard]] std::optional<Direction> find_silent_direction(TimePoint time) const;
  // Reports the tunnel as unreachable if find_silent_direction(time) finds a direction.
  void check_reachability(TimePoint time);

  // Each counts both directions since the tunnel's creation.
  [[nodiscard]] std::uint64_t get_offered_count() const {
    return first_record_index_ + records_.size();
  }
  [[nodiscard]] std::uint64_t get_delivered_count() const { return delivered_count_; }
  // Counts the delivered packets that were sent in range and are not finalized.
  [[nodiscard]] std::uint64_t count_delivered_packets(const TimeRange& range) const;

  // Finalizes every packet and completes the findings. Every move must have ended. Later packets
  // form a new history, in which a copy of an earlier packet or number is still detected.
  void finalize_history();

 private:
  struct KeyHistory {
    IntervalSet sequence_numbers;
    IntervalSet ivs;
  };

  [[nodiscard]] PacketRecord* find_record(std::uint64_t index);
  [[nodiscard]] bool is_in_exempt_period(TimePoint time) const;
  void judge_sign_in_rekey();
  void finalize_until(TimePoint time);
  void finalize_packet(PacketRecord packet, std::uint64_t index);
  void measure_packet(const PacketRecord& packet);

  TunnelIdentity identity_;
  IpAddress previous_peer_host_;
  std::uint64_t first_index_of_peer_host_ = 0;
  Findings& findings_;
  std::deque<PacketRecord> records_;
  std::uint64_t first_record_index_ = 0;
  std::uint64_t delivered_count_ = 0;
  // By index, below first_record_index_. An IntervalSet would take a late packet for a duplicate.
  std::vector<bool> finalized_deliveries_;
  PerDirection<TimePoint> last_delivered_send_time_{TimePoint::min(), TimePoint::min()};
  PerDirection<std::int64_t> measured_delivery_balance_;  // Delivered minus lost packets.
  std::map<KeyId, KeyHistory> key_histories_;
  std::vector<TimeRange> exempt_periods_;
  bool allows_renegotiation_ = false;  // In the latest exempt period.
  std::vector<TimePoint> fault_times_;
  // The time of the rekey, and the period of its sign-in. The news of the fault may come later.
  std::optional<std::pair<TimePoint, TimeRange>> unjudged_sign_in_rekey_;
  OutageMeter outage_meter_;
  MoveMeter move_meter_;
  CommitmentMeter commitment_meter_;
  TenantMeter* tenant_meter_ = nullptr;
};

}  // namespace ipsecgw::checker
