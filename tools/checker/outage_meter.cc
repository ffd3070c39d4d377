#include "checker/outage_meter.h"

#include <algorithm>

namespace ipsecgw::checker {
namespace {

constexpr Duration adjacent_delay_threshold = 10ms;

}  // namespace

// Next to an interruption, a short delay is the backlog that it built up, and that lasts until a
// packet is on time. Later short delays are scheduling noise, which could otherwise extend an
// outage without end.
bool OutageMeter::Outage::is_adjacent(const PacketRecord& packet) const {
  return packet.send_time <=
         (has_backlog[packet.direction] ? end : interruption_end) + 2 * probe_interval;
}

bool OutageMeter::Outage::add_packet(const PacketRecord& packet, Duration baseline_delay) {
  if (has_resumed[packet.direction] && packet.added_delay <= long_delay_threshold) return false;
  const TimePoint entry_time = packet.send_time + packet.wan_delay;
  const TimePoint arrival_time = entry_time + packet.added_delay;
  const Duration threshold = is_adjacent(packet)
                                 ? std::max(adjacent_delay_threshold, baseline_delay)
                                 : long_delay_threshold;
  // A packet that entered the gateway shortly before the fault may still have been inside.
  const bool is_affected = packet.is_delivered
                               ? arrival_time >= begin && packet.added_delay > threshold
                               : entry_time >= begin - long_delay_threshold;
  has_backlog[packet.direction] = is_affected;
  if (!is_affected) return false;
  end = std::max(end, packet.is_delivered ? arrival_time : packet.send_time);
  if (!packet.is_delivered || packet.added_delay > long_delay_threshold) interruption_end = end;
  return true;
}

void OutageMeter::add_fault(TimePoint fault_time, bool is_exempt) {
  outages_.push_back({fault_time, fault_time, fault_time, is_exempt});
}

void OutageMeter::set_independent(TimePoint fault_time) {
  for (Outage& outage : outages_) outage.is_independent |= outage.begin == fault_time;
}

void OutageMeter::clear_independence() {
  for (Outage& outage : outages_) outage.is_independent = false;
}

bool OutageMeter::add_packet(const PacketRecord& packet, bool is_exempt) {
  finalize_until(packet.send_time);
  bool is_affected = false;
  bool is_collateral = !packet.is_delivered;
  for (auto outage = outages_.rbegin(); outage != outages_.rend(); ++outage) {
    // A packet that a later fault explains extends an earlier outage only if that has not ended.
    const bool is_ongoing = outage->end > outage->begin && outage->is_adjacent(packet);
    if (outage->is_exempt == is_exempt && (!is_affected || is_ongoing)) {
      if (outage->add_packet(packet, findings_.get_baseline_delay())) {
        is_affected = true;
        is_collateral &= outage->is_independent;
      }
      // A process runs on for a moment after the time of its fault is taken.
      outage->has_resumed[packet.direction] |= findings_.is_overload_expected &&
                                               packet.is_delivered &&
                                               packet.send_time >= outage->begin + probe_interval;
    }
  }
  if (is_affected && is_collateral) {
    findings_.collateral_losses.add_incident({packet.send_time, tunnel_, packet.direction});
  }
  // Under overload, whether a loss is within the commitment depends on every earlier delivery.
  return is_affected && !(findings_.is_overload_expected && packet.is_delivered);
}

void OutageMeter::finalize_until(TimePoint time) {
  for (; !outages_.empty(); outages_.erase(outages_.begin())) {
    const Outage& outage = outages_.front();
    if (time < std::max(outage.begin + outage_limit, outage.end) + recovery_confirmation_time)
      break;
    findings_.outages[outage.begin].add_sample(outage.end - outage.begin, tunnel_);
    findings_.interruptions[outage.begin].add_sample(outage.interruption_end - outage.begin,
                                                     tunnel_);
    if (!outage.is_exempt) findings_.max_outage.add_sample(outage.end - outage.begin, tunnel_);
  }
}

}  // namespace ipsecgw::checker
