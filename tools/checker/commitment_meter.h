#pragma once

#include <deque>
#include <optional>

#include "checker/packet_record.h"

namespace ipsecgw::checker {

// Guaranteed in each direction.
struct Commitment {
  std::uint64_t bits_per_second = 0;
  std::uint64_t packets_per_second = 0;
};

// Measures one tunnel's delivered share of the packets within its commitment, in the worst run of
// run_length such packets.
//
// A gateway may choose which packets of a tunnel above its commitment to drop. A loss therefore
// counts only while the tunnel's recent deliveries are below the commitment.
class CommitmentMeter {
 public:
  static constexpr std::uint64_t run_length = 10'000;

  explicit CommitmentMeter(const Commitment& commitment) : commitment_(commitment) {}

  // Takes packets in the order of sending.
  void add_packet(const PacketRecord& packet);

  // Returns nullopt if no packet was within the commitment.
  [[nodiscard]] std::optional<double> get_min_delivery_ratio() const;
  void reset_counts() { *this = CommitmentMeter(commitment_); }

 private:
  // The times until which the charged packets use up each committed rate (the generic cell rate
  // algorithm's theoretical arrival time).
  struct Charges {
    TimePoint bits_until = TimePoint::min();
    TimePoint packets_until = TimePoint::min();
  };

  // Returns whether packet is within the commitment. Charges it if so, or if it was delivered.
  bool charge_packet(const PacketRecord& packet);

  Commitment commitment_;
  PerDirection<Charges> charges_;
  std::uint64_t committed_count_ = 0;
  std::deque<std::uint64_t> loss_positions_;  // Values of committed_count_, within the last run.
  std::size_t max_run_loss_count_ = 0;
};

}  // namespace ipsecgw::checker
