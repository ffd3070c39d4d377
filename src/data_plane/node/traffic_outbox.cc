#include "data_plane/node/traffic_outbox.h"

#include <algorithm>
#include <limits>

namespace ipsecgw {
namespace {

// Holds all the reports of a merge, which a controller must not get in parts.
constexpr std::size_t max_copy_size = std::size_t{4} << 20U;

std::uint64_t get_end_number(const proto::TrafficResponse& response) {
  return response.reports().empty() ? response.previous_number()
                                    : response.reports().rbegin()->number();
}

}  // namespace

TrafficOutbox::TrafficOutbox(const proto::TrafficResponse& reports)
    : sent_number_(reports.stored_number()), max_sent_number_(reports.last_number()) {
  log_.apply_response(reports);
}

void TrafficOutbox::OpenSums::add_sum(const proto::TunnelTraffic& traffic, WallTime time) {
  first_time = std::min(first_time, time);
  const auto [sum, is_new] =
      tunnels.try_emplace({traffic.tunnel_index(), traffic.tunnel_uid()}, traffic);
  if (!is_new) add_traffic(sum->second, traffic);
}

void TrafficOutbox::OpenSums::add_report(const proto::NumberedReport& report) {
  proto::TrafficReport sums;
  sums.ParseFromString(report.report());
  for (const proto::TunnelTraffic& sum : sums.tunnels()) add_sum(sum, get_first_time(report));
}

proto::NumberedReport TrafficOutbox::OpenSums::take_report(int max_tunnel_count) {
  proto::TrafficReport sums;
  while (!tunnels.empty() && sums.tunnels_size() < max_tunnel_count) {
    *sums.add_tunnels() = std::move(tunnels.extract(tunnels.begin()).mapped());
  }
  proto::NumberedReport report;
  report.set_first_unix_milliseconds(first_time.time_since_epoch() / 1ms);
  report.set_report(sums.SerializeAsString());
  return report;
}

void TrafficOutbox::add_increment(const TrafficIncrement& increment, WallTime time) {
  proto::TunnelTraffic traffic;
  traffic.set_tunnel_index(increment.tunnel_index);
  traffic.set_tunnel_uid(increment.tunnel_uid);
  traffic.set_inbound_packets(increment.inbound.packets);
  traffic.set_inbound_bytes(increment.inbound.bytes);
  traffic.set_outbound_packets(increment.outbound.packets);
  traffic.set_outbound_bytes(increment.outbound.bytes);
  for (const auto& [reason, packet_count] : increment.drops.entries) {
    proto::DropCount& drop = *traffic.add_drops();
    drop.set_reason(std::string(to_string(reason)));
    drop.set_packet_count(packet_count);
  }
  get_open_sums(time).add_sum(traffic, time);
}

void TrafficOutbox::add_sums(const proto::NumberedReport& sums) {
  get_open_sums(get_first_time(sums)).add_report(sums);
}

TrafficOutbox::OpenSums& TrafficOutbox::get_open_sums(WallTime time) {
  const UnixHour hour = to_unix_hour(time);
  if (open_sums_.size() == max_open_hour_count && !open_sums_.contains(hour)) {
    const auto first_hour = open_sums_.extract(open_sums_.begin());
    for (const auto& [key, sum] : first_hour.mapped().tunnels) {
      open_sums_.begin()->second.add_sum(sum, WallTime::max());
    }
  }
  return open_sums_[hour];
}

std::vector<proto::NumberedReport> TrafficOutbox::take_open_sums() {
  std::vector<proto::NumberedReport> reports;
  for (auto& [hour, sums] : std::exchange(open_sums_, {})) {
    reports.push_back(sums.take_report(std::numeric_limits<int>::max()));
  }
  return reports;
}

void TrafficOutbox::close_reports() {
  while (!open_sums_.empty() && log_.get_byte_count() <= max_unstored_size) {
    auto first_hour = open_sums_.extract(open_sums_.begin());
    const auto& reports = log_.get_reports();
    if (reports.empty() || reports.back().number() <= max_sent_number_) {
      unmerged_closing_count_ = 0;
    } else if (unmerged_closing_count_ >= max_unmerged_closing_count ||
               to_unix_hour(get_first_time(reports.back())) != first_hour.key()) {
      merge_last_hour();
    }
    append_reports(std::move(first_hour.mapped()));
    ++unmerged_closing_count_;
  }
}

void TrafficOutbox::append_reports(OpenSums sums, std::uint64_t first_replaced_number) {
  const std::uint64_t last_replaced_number =
      first_replaced_number == 0 ? 0 : log_.get_last_number();
  while (!sums.tunnels.empty()) {
    proto::NumberedReport report = sums.take_report(max_report_tunnel_count);
    report.set_number(log_.get_last_number() + 1);
    report.set_first_replaced_number(first_replaced_number);
    report.set_last_replaced_number(last_replaced_number);
    log_.append_report(std::move(report));
  }
}

void TrafficOutbox::merge_last_hour() {
  if (std::exchange(unmerged_closing_count_, 0) <= 1) return;
  const auto& reports = log_.get_reports();
  const UnixHour hour = to_unix_hour(get_first_time(reports.back()));
  OpenSums sums;
  std::uint64_t first_replaced_number = 0;
  for (auto report = reports.rbegin(); report != reports.rend(); ++report) {
    const std::uint64_t first_number =
        report->first_replaced_number() == 0 ? report->number() : report->first_replaced_number();
    if (first_number <= max_sent_number_ || to_unix_hour(get_first_time(*report)) != hour) break;
    sums.add_report(*report);
    first_replaced_number = first_number;
  }
  append_reports(std::move(sums), first_replaced_number);
}

proto::TrafficResponse TrafficOutbox::copy_reports() const {
  return log_.make_response(/*previous_number=*/0, std::numeric_limits<std::size_t>::max());
}

WallTime TrafficOutbox::find_first_unstored_time() const {
  return std::min(log_.find_first_time(),
                  open_sums_.empty() ? WallTime::max() : open_sums_.begin()->second.first_time);
}

void TrafficOutbox::handle_request(const proto::TrafficRequest& request) {
  log_.free_reports(request.stored_number());
  sent_number_ = std::min(request.received_number(), log_.get_last_number());
  // A controller's copy may have supplied those.
  max_sent_number_ = std::max(
      {max_sent_number_, sent_number_, std::min(request.stored_number(), log_.get_last_number())});
}

proto::TrafficResponse TrafficOutbox::take_response() {
  close_reports();
  proto::TrafficResponse response =
      log_.make_response(sent_number_, ReportLog::scheduler_response_size);
  sent_number_ = get_end_number(response);
  max_sent_number_ = std::max(max_sent_number_, sent_number_);
  return response;
}

proto::TrafficResponse TrafficOutbox::take_copy() {
  if (log_.get_reports().empty() || acknowledged_number_ == log_.get_last_number()) close_reports();
  proto::TrafficResponse response = make_copy(copied_number_);
  copied_number_ = get_end_number(response);
  return response;
}

proto::TrafficResponse TrafficOutbox::acknowledge_copy(std::uint64_t received_number) {
  acknowledged_number_ = std::max(acknowledged_number_, received_number);
  return make_copy(received_number);
}

proto::TrafficResponse TrafficOutbox::make_copy(std::uint64_t previous_number) const {
  proto::TrafficResponse response = log_.make_response(previous_number, max_copy_size);
  response.set_is_copy(true);
  return response;
}

}  // namespace ipsecgw
