#include "checker/tunnel_checker.h"

#include <algorithm>

namespace ipsecgw::checker {
namespace {

// An event must not raise the baseline with which it is compared.
void discard_overlapped_baseline(Findings& findings, TimePoint event_time) {
  if (event_time - move_margin < findings.measurement_window.end) findings.baseline.reset();
}

}  // namespace

TunnelChecker::TunnelChecker(const TunnelIdentity& identity, const Commitment& commitment,
                             Findings& findings)
    : identity_(identity),
      findings_(findings),
      outage_meter_(identity.id, findings),
      move_meter_(identity.id, findings),
      commitment_meter_(commitment) {}

void TunnelChecker::set_peer_host(const IpAddress& address) {
  if (first_index_of_peer_host_ < get_offered_count()) previous_peer_host_ = identity_.peer_host;
  first_index_of_peer_host_ = get_offered_count();
  identity_.peer_host = address;
}

std::uint64_t TunnelChecker::offer_packet(Direction direction, TimePoint send_time,
                                          Duration wan_delay, MutableByteSpan packet) {
  finalize_until(send_time - loss_timeout);
  const std::uint64_t index = get_offered_count();
  write_test_packet(identity_, direction, index, packet);
  records_.push_back({.send_time = send_time,
                      .wan_delay = std::chrono::floor<Microseconds>(wan_delay),
                      .size = static_cast<std::uint16_t>(packet.size()),
                      .direction = direction});
  findings_.offered[direction].add_packet(packet.size());
  return index;
}

std::optional<std::uint64_t> TunnelChecker::verify_packet(Direction direction, ByteSpan packet,
                                                          TimePoint arrival_time) {
  const std::optional<PacketLabel> label = read_packet_label(packet);
  if (label && label->direction == direction && label->index < get_offered_count()) {
    TunnelIdentity identity = identity_;
    if (label->index < first_index_of_peer_host_) identity.peer_host = previous_peer_host_;
    if (is_packet_intact(identity, *label, packet)) return label->index;
  }
  findings_.misdeliveries.add_incident(
      {arrival_time, identity_.id, direction, label ? label->index : 0});
  return std::nullopt;
}

void TunnelChecker::record_delivery(Direction direction, std::uint64_t index,
                                    TimePoint arrival_time) {
  PacketRecord* const record = find_record(index);
  if (record != nullptr ? record->is_delivered : finalized_deliveries_.at(index)) {
    findings_.duplicate_deliveries.add_incident({arrival_time, identity_.id, direction, index});
    return;
  }
  ++delivered_count_;
  if (record == nullptr) {
    finalized_deliveries_[index] = true;  // It was finalized as lost, and stays so.
    return;
  }
  record->is_delivered = true;
  record->added_delay = std::chrono::ceil<Microseconds>(std::clamp<Duration>(
      arrival_time - record->send_time - record->wan_delay, 0s, Microseconds::max()));
  findings_.delivered.add_packet(record->size);
  if (findings_.baseline && findings_.measurement_window.contains(record->send_time)) {
    findings_.baseline->samples.add_sample(record->added_delay);
  }
  TimePoint& last_send_time = last_delivered_send_time_[direction];
  last_send_time = std::max(last_send_time, record->send_time);
}

void TunnelChecker::exempt_packet(std::uint64_t index) {
  if (PacketRecord* const record = find_record(index)) record->is_exempt = true;
}

void TunnelChecker::exempt_packets_since(TimePoint time) {
  const auto first = std::ranges::lower_bound(records_, time, {}, &PacketRecord::send_time);
  std::for_each(first, records_.end(), [](PacketRecord& record) { record.is_exempt = true; });
}

void TunnelChecker::record_esp_packet(KeyId key, std::uint64_t sequence_number, std::uint64_t iv,
                                      TimePoint arrival_time) {
  KeyHistory& history = key_histories_[key];
  const bool is_new_sequence_number = history.sequence_numbers.insert(sequence_number);
  const bool is_new_iv = history.ivs.insert(iv);
  if (!is_new_sequence_number || !is_new_iv) {
    findings_.sequence_reuses.add_incident(
        {arrival_time, identity_.id, Direction::outbound, sequence_number});
  }
}

void TunnelChecker::record_negotiation(const Negotiation& negotiation, TimePoint time) {
  if (negotiation.is_renegotiation() && allows_renegotiation_ && is_in_exempt_period(time)) {
    ++findings_.exempt_renegotiation_count;
  } else if (negotiation.is_renegotiation() && negotiation.sign_in_period) {
    judge_sign_in_rekey();
    unjudged_sign_in_rekey_ = {time, *negotiation.sign_in_period};
  } else if (negotiation.is_renegotiation()) {
    findings_.renegotiations.add_incident({time, identity_.id});
  } else if (negotiation.replaced_sa) {
    ++findings_.rekey_count;
  }
}

// Until a fault is detected, a new session can still be placed on the failed node.
void TunnelChecker::judge_sign_in_rekey() {
  if (!unjudged_sign_in_rekey_) return;
  const auto [rekey_time, period] = *std::exchange(unjudged_sign_in_rekey_, std::nullopt);
  const TimeRange exposure{period.begin - outage_limit, period.end};
  const auto has_fault = [this](const TimeRange& range) {
    return std::ranges::any_of(fault_times_, std::bind_front(&TimeRange::contains, range));
  };
  // By then the session is up, so a further fault must not cause a rekey.
  if (has_fault(exposure) && !has_fault({period.end + outage_limit, rekey_time})) {
    ++findings_.exempt_renegotiation_count;
  } else {
    findings_.renegotiations.add_incident({rekey_time, identity_.id});
  }
}

void TunnelChecker::record_fault(TimePoint time) {
  fault_times_.push_back(time);
  discard_overlapped_baseline(findings_, time);
  finalize_until(time - loss_timeout);
  outage_meter_.add_fault(time, is_in_exempt_period(time));
}

void TunnelChecker::begin_move(TimePoint time) {
  discard_overlapped_baseline(findings_, time);
  finalize_until(time - loss_timeout);
  move_meter_.begin_move(time);
}

void TunnelChecker::begin_exempt_period(TimePoint time, bool has_overlapping_faults) {
  allows_renegotiation_ = has_overlapping_faults;
  finalize_until(time - loss_timeout);
  std::erase_if(exempt_periods_,
                [&](const TimeRange& period) { return period.end < time - loss_timeout; });
  exempt_periods_.push_back({time - long_delay_threshold, TimePoint::max()});
}

void TunnelChecker::end_exempt_period(TimePoint time) {
  const auto period = std::ranges::find(exempt_periods_, TimePoint::max(), &TimeRange::end);
  IPSECGW_CHECK(period != exempt_periods_.end(), "tunnel {} has no exempt period", identity_.id);
  period->end = time;
}

bool TunnelChecker::is_in_exempt_period(TimePoint time) const {
  return std::ranges::any_of(exempt_periods_,
                             [time](const TimeRange& period) { return period.contains(time); });
}

std::optional<Direction> TunnelChecker::find_silent_direction(TimePoint time) const {
  for (const Direction direction : all_directions) {
    if (last_delivered_send_time_[direction] < time) return direction;
  }
  return std::nullopt;
}

void TunnelChecker::check_reachability(TimePoint time) {
  if (const std::optional<Direction> direction = find_silent_direction(time)) {
    findings_.unreachable_tunnels.add_incident({time, identity_.id, *direction});
  }
}

std::uint64_t TunnelChecker::count_delivered_packets(const TimeRange& range) const {
  return std::count_if(
      std::ranges::lower_bound(records_, range.begin, {}, &PacketRecord::send_time),
      std::ranges::lower_bound(records_, range.end, {}, &PacketRecord::send_time),
      [](const PacketRecord& record) { return record.is_delivered; });
}

void TunnelChecker::finalize_history() {
  finalize_until(TimePoint::max());
  judge_sign_in_rekey();
  if (const std::optional<double> ratio = commitment_meter_.get_min_delivery_ratio()) {
    findings_.min_committed_delivery_ratio.add_sample(*ratio, identity_.id);
  }
  if (std::min(measured_delivery_balance_.inbound, measured_delivery_balance_.outbound) < 0) {
    ++findings_.starved_tunnel_count;
  }
  commitment_meter_.reset_counts();
  measured_delivery_balance_ = {};
}

PacketRecord* TunnelChecker::find_record(std::uint64_t index) {
  return index < first_record_index_ ? nullptr : &records_.at(index - first_record_index_);
}

void TunnelChecker::finalize_until(TimePoint time) {
  for (; !records_.empty() && records_.front().send_time < time; records_.pop_front()) {
    finalize_packet(records_.front(), first_record_index_++);
  }
  outage_meter_.finalize_until(time);
  move_meter_.finalize_until(time);
}

void TunnelChecker::finalize_packet(PacketRecord packet, std::uint64_t index) {
  finalized_deliveries_.push_back(packet.is_delivered);
  if (packet.is_exempt && !packet.is_delivered) return;
  findings_.timeline.add_packet(packet);
  if (findings_.measurement_window.contains(packet.send_time)) measure_packet(packet);
  if (findings_.baseline && packet.send_time >= findings_.measurement_window.end) {
    findings_.baseline->complete_measurement();
  }
  if (findings_.machine_stalls) findings_.machine_stalls->subtract_from_delay(packet);

  IncidentLog* losses = &findings_.fault_losses;
  const bool is_exempt = is_in_exempt_period(packet.send_time);
  if (!outage_meter_.add_packet(packet, is_exempt) && !is_exempt) {
    losses = move_meter_.add_packet(packet) ? &findings_.move_losses : &findings_.other_losses;
    commitment_meter_.add_packet(packet);
    if (tenant_meter_ != nullptr) tenant_meter_->add_packet(packet);
  } else {
    move_meter_.exclude_bin(packet.send_time);
  }
  if (packet.is_delivered) return;
  if (is_exempt) {
    ++findings_.exempt_loss_count;
  } else {
    losses->add_incident({packet.send_time, identity_.id, packet.direction, index});
  }
}

void TunnelChecker::measure_packet(const PacketRecord& packet) {
  findings_.measured_offered.add_packet(packet.size);
  measured_delivery_balance_[packet.direction] += packet.is_delivered ? 1 : -1;
  if (!packet.is_delivered) return;
  findings_.measured_delivered.add_packet(packet.size);
  findings_.measured_delays.add_sample(packet.added_delay);
}

}  // namespace ipsecgw::checker
