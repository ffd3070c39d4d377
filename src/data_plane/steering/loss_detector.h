#pragma once

#include <bitset>
#include <optional>

#include "data_plane/packet_io/link/link_port.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Finds a link that is not silent, but loses over 2% of its round trips or all large segments.
//
// It sends numbered probes that the worker echoes. Only a later echo shows that one is lost, so a
// stall of either end counts for nothing. The verdict is a cumulative sum (CUSUM) test.
class LossDetector {
 public:
  // A link is lossy until this many probes in a row have returned.
  static constexpr std::size_t history_size = 256;

  // The payload of a loss_probe: number (8) | send_time (8) | padding. A worker sends one without
  // a payload when it has missed a probe response.
  struct Probe {
    static constexpr std::size_t encoded_size = 16;

    std::uint64_t number = 0;
    TimePoint send_time;
  };

  [[nodiscard]] static std::optional<Probe> parse_probe(ByteSpan payload);

  // During a measurement, each few large probes precede a small one whose echo reveals their loss.
  [[nodiscard]] std::size_t select_probe_size(std::size_t max_payload_size) const;
  void write_probe(LinkPort& port, LinkMemberId worker, std::size_t payload_size,
                   TimePoint current_time);
  void handle_echo(const Probe& probe, TimePoint current_time);
  // Starts a measurement, on other evidence of loss.
  void suspect_loss();

  // While true, probes should be frequent.
  [[nodiscard]] bool is_measuring() const { return score_ > 0 || is_lossy_; }
  [[nodiscard]] bool is_lossy() const { return is_lossy_; }
  // Of the running measurement's last history_size probes.
  [[nodiscard]] float get_loss_ratio() const;

 private:
  void record_outcome(bool is_lost);

  std::uint64_t sent_count_ = 0;
  std::uint64_t next_echo_number_ = 0;
  Duration min_round_trip_time_ = Duration::max();
  std::bitset<history_size> loss_history_;  // Set for each lost probe. The latest is bit 0.
  std::size_t sample_size_ = 0;  // How many of those bits belong to the running measurement.
  int score_ = 0;
  bool is_lossy_ = false;
};

}  // namespace ipsecgw
