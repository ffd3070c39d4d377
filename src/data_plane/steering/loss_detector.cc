#include "data_plane/steering/loss_detector.h"

#include <algorithm>

namespace ipsecgw {
namespace {

// A lost probe adds loss_score and an echo subtracts one. A link is lossy from lossy_score until
// the sum is zero again. See journal/eviction-rule.md for the error rates.
constexpr int loss_score = 5;
constexpr int suspicion_score = 20;
constexpr int lossy_score = 60;
constexpr int max_score = 2 * lossy_score;
// Also the most losses that one echo can reveal, so that a single interruption is no lasting loss.
constexpr std::uint64_t max_large_probe_count = 3;
// Loss behind a queue is overload, which an eviction would pass on to the other members.
constexpr Duration max_queue_delay = 5ms;

}  // namespace

std::optional<LossDetector::Probe> LossDetector::parse_probe(ByteSpan payload) {
  if (payload.size() < Probe::encoded_size) return std::nullopt;
  return Probe{
      read_big_endian<std::uint64_t>(payload.data()),
      TimePoint(Duration(read_big_endian<std::uint64_t>(&payload[sizeof(Probe::number)])))};
}

void LossDetector::write_probes(LinkPort& port, LinkMemberId worker, std::size_t max_payload_size,
                                TimePoint current_time) {
  const auto write_probe = [&](std::size_t size) {
    const MutableByteSpan payload =
        port.reserve_record(worker, {.type = LinkRecordType::loss_probe}, size);
    std::ranges::fill(payload, 0);
    write_big_endian(payload.data(), sent_count_++);
    write_big_endian(&payload[sizeof(Probe::number)],
                     static_cast<std::uint64_t>(current_time.time_since_epoch().count()));
  };
  for (auto count = is_measuring() ? max_large_probe_count : 1; count > 0; --count)
    write_probe(max_payload_size);
  write_probe(Probe::encoded_size);
}

void LossDetector::handle_echo(const Probe& probe, TimePoint current_time) {
  const Duration round_trip_time = current_time - probe.send_time;
  min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time);
  // An echo that was overtaken has been counted as lost.
  const int loss_count =
      probe.number < next_echo_number_
          ? -1
          : static_cast<int>(std::min(probe.number - next_echo_number_, max_large_probe_count));
  next_echo_number_ = std::max(next_echo_number_, probe.number + 1);
  if (loss_count > 0 && round_trip_time > min_round_trip_time_ + max_queue_delay) return;
  if (loss_count > 0 && !is_measuring()) suspect_loss();
  score_ = std::clamp(score_ + loss_score * loss_count - 1, 0, max_score);
  is_lossy_ = score_ >= lossy_score || (is_lossy_ && score_ > 0);
}

void LossDetector::suspect_loss() { score_ = std::max(score_, suspicion_score); }

}  // namespace ipsecgw
