#include "data_plane/steering/loss_detector.h"

#include <algorithm>

namespace ipsecgw {
namespace {

// A lost probe adds loss_score and an echo subtracts one, so the sum rises above a loss of 2%. See
// journal/draining-for-loss.md for the error rates.
constexpr int loss_score = 49;
constexpr int suspicion_score = 20;
constexpr int lossy_score = 400;
// Also the most losses that one echo can reveal, so that a single interruption is no lasting loss.
constexpr std::uint64_t max_large_probe_count = 3;
// Loss behind a queue is overload, which a drain would pass on to the other members.
constexpr Duration max_queue_delay = 5ms;

}  // namespace

std::optional<LossDetector::Probe> LossDetector::parse_probe(ByteSpan payload) {
  if (payload.size() < Probe::encoded_size) return std::nullopt;
  return Probe{
      read_big_endian<std::uint64_t>(payload.data()),
      TimePoint(Duration(read_big_endian<std::uint64_t>(&payload[sizeof(Probe::number)])))};
}

std::size_t LossDetector::select_probe_size(std::size_t max_payload_size) const {
  return sent_count_ % (max_large_probe_count + 1) == 0 ? Probe::encoded_size : max_payload_size;
}

void LossDetector::write_probe(LinkPort& port, LinkMemberId worker, std::size_t payload_size,
                               TimePoint current_time) {
  const MutableByteSpan payload =
      port.reserve_record(worker, {.type = LinkRecordType::loss_probe}, payload_size);
  std::ranges::fill(payload, 0);
  write_big_endian(payload.data(), sent_count_++);
  write_big_endian(&payload[sizeof(Probe::number)],
                   static_cast<std::uint64_t>(current_time.time_since_epoch().count()));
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
  for (int count = 0; count < loss_count; ++count) record_outcome(/*is_lost=*/true);
  record_outcome(/*is_lost=*/false);
  score_ = std::clamp(score_ + loss_score * loss_count - 1, 0, lossy_score);
  if (score_ == lossy_score) is_lossy_ = true;
  if (is_lossy_ && loss_history_.none()) {
    is_lossy_ = false;
    score_ = 0;
  }
  if (is_measuring()) return;
  loss_history_.reset();
  sample_size_ = 0;
}

void LossDetector::record_outcome(bool is_lost) {
  loss_history_ <<= 1U;
  loss_history_[0] = is_lost;
  sample_size_ = std::min(sample_size_ + 1, history_size);
}

float LossDetector::get_loss_ratio() const {
  return static_cast<float>(loss_history_.count()) /
         static_cast<float>(std::max<std::size_t>(sample_size_, 1));
}

void LossDetector::suspect_loss() { score_ = std::max(score_, suspicion_score); }

}  // namespace ipsecgw
