#pragma once

#include <optional>

#include "data_plane/packet_io/link/link_port.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Finds a link that is not silent, but loses over a sixth of its round trips or all large segments.
//
// It sends numbered probes that the worker echoes. Only a later echo shows that one is lost, so a
// stall of either end counts for nothing. The verdict is a cumulative sum (CUSUM) test.
class LossDetector {
 public:
  // The payload of a loss_probe: number (8) | send_time (8) | padding.
  struct Probe {
    static constexpr std::size_t encoded_size = 16;

    std::uint64_t number = 0;
    TimePoint send_time;
  };

  [[nodiscard]] static std::optional<Probe> parse_probe(ByteSpan payload);

  // Writes probes of max_payload_size, and then a small one whose echo reveals their loss.
  void write_probes(LinkPort& port, LinkMemberId worker, std::size_t max_payload_size,
                    TimePoint current_time);
  void handle_echo(const Probe& probe, TimePoint current_time);
  // Starts a measurement, on other evidence of loss.
  void suspect_loss();

  // While true, probes should be frequent.
  [[nodiscard]] bool is_measuring() const { return score_ > 0; }
  [[nodiscard]] bool is_lossy() const { return is_lossy_; }

 private:
  std::uint64_t sent_count_ = 0;
  std::uint64_t next_echo_number_ = 0;
  Duration min_round_trip_time_ = Duration::max();
  int score_ = 0;
  bool is_lossy_ = false;
};

}  // namespace ipsecgw
