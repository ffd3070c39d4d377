#include "checker/move_meter.h"

#include <algorithm>

#include "shared/common/error.h"

namespace ipsecgw::checker {
namespace {

constexpr std::uint64_t min_bin_packet_count = 100;

// A packet counts as delivered in the bin of its arrival, so that a stall lowers the throughput.
// Within this delay it stays in the bin of its sending, or else a run of packets that is sent just
// before the end of a bin would look like a stall.
constexpr Duration max_ordinary_delay = 2ms;

}  // namespace

// A delay costs smooth traffic at most its share of the bin. The same bound applies to bursts, one
// of which may hold much of a bin's bytes and cross its end with any delay.
double MoveMeter::Bin::compute_throughput_ratio() const {
  const double delay_share = to_seconds(max_delay) / to_seconds(BinDuration(1));
  return std::max(compute_ratio(delivered_byte_count, offered.byte_count),
                  1 - compute_ratio(lost_byte_count, offered.byte_count) - delay_share);
}

void MoveMeter::begin_move(TimePoint time) {
  moves_.push_back({.window = {time - move_margin, TimePoint::max()}});
}

void MoveMeter::end_move(TimePoint time) {
  const auto move = std::ranges::find(moves_, TimePoint::max(),
                                      [](const Move& candidate) { return candidate.window.end; });
  IPSECGW_CHECK(move != moves_.end(), "tunnel {} has no move in progress", tunnel_);
  move->window.end = time + move_margin;
}

bool MoveMeter::add_packet(const PacketRecord& packet) {
  finalize_until(packet.send_time);
  const BinTime bin_time = get_bin_time(packet.send_time);
  bool is_in_window = false;
  bool is_in_observed_bin = false;
  for (Move& move : moves_) {
    if (bin_time < get_bin_time(move.window.begin)) break;
    is_in_observed_bin = true;
    if (!move.window.contains(packet.send_time)) continue;
    is_in_window = true;
    ++move.offered_count;
    const TimeRange transfer{move.window.begin + move_margin, move.window.end - move_margin};
    if (!packet.is_delivered) {
      ++move.lost_count;
    } else if (transfer.contains(packet.send_time)) {
      move.pause = std::max(move.pause, {packet.added_delay});
    }
  }
  if (is_in_observed_bin) add_to_bins(packet);
  return is_in_window;
}

void MoveMeter::exclude_bin(TimePoint send_time) {
  if (!moves_.empty()) bins_[get_bin_time(send_time)].is_excluded = true;
}

void MoveMeter::add_to_bins(const PacketRecord& packet) {
  Bin& bin = bins_[get_bin_time(packet.send_time)];
  bin.offered.add_packet(packet.size);
  if (!packet.is_delivered) {
    bin.lost_byte_count += packet.size;
    return;
  }
  // On a slower network, the delays are shifted so that its baseline equals max_ordinary_delay.
  const Duration excess =
      packet.added_delay - std::max(max_ordinary_delay, findings_.get_baseline_delay());
  const Duration delay = excess > 0s ? max_ordinary_delay + excess : Duration();
  bin.max_delay = std::max(bin.max_delay, delay);
  bins_[get_bin_time(packet.send_time + delay)].delivered_byte_count += packet.size;
}

void MoveMeter::finalize_until(TimePoint time) {
  const BinTime bin_time = get_bin_time(time);
  while (!moves_.empty() && get_bin_time(moves_.front().window.end) < bin_time) {
    if (const Move& move = moves_.front(); move.offered_count > 0) {
      findings_.max_move_loss_ratio.add_sample(compute_ratio(move.lost_count, move.offered_count),
                                               tunnel_);
      if (move.pause) findings_.move_pauses.add_sample(*move.pause);
    }
    moves_.erase(moves_.begin());
  }
  while (!bins_.empty() && bins_.begin()->first < bin_time) {
    const auto& [start_time, bin] = *bins_.begin();
    if (!bin.is_excluded && bin.offered.packet_count >= min_bin_packet_count) {
      const double ratio = bin.compute_throughput_ratio();
      findings_.min_move_throughput_ratio.add_sample(ratio, tunnel_);
      if (ratio < min_move_throughput) findings_.slow_move_bins.add_incident({start_time, tunnel_});
    }
    bins_.erase(bins_.begin());
  }
}

}  // namespace ipsecgw::checker
