#include "data_plane/node/traffic_outbox.h"

#include <algorithm>
#include <limits>

namespace ipsecgw {

TrafficOutbox::TrafficOutbox(const proto::TrafficResponse& reports)
    : stored_number_(reports.stored_number()), sent_number_(stored_number_) {
  proto::TrafficReport report;
  for (const std::string& serialized_report : reports.reports()) {
    report.ParseFromString(serialized_report);
    reports_.push_back({get_first_time(report), serialized_report});
    unstored_size_ += serialized_report.size();
  }
}

void TrafficOutbox::OpenSums::add_sum(const proto::TunnelTraffic& traffic) {
  const auto [sum, is_new] =
      tunnels.try_emplace({traffic.tunnel_index(), traffic.tunnel_uid()}, traffic);
  if (!is_new) add_traffic(sum->second, traffic);
}

proto::TrafficReport TrafficOutbox::OpenSums::take_report(int max_tunnel_count) {
  proto::TrafficReport report;
  report.set_first_unix_milliseconds(first_time.time_since_epoch() / 1ms);
  while (!tunnels.empty() && report.tunnels_size() < max_tunnel_count) {
    *report.add_tunnels() = std::move(tunnels.extract(tunnels.begin()).mapped());
  }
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
  add_sum(traffic, time);
}

void TrafficOutbox::add_sums(const proto::TrafficReport& sums) {
  for (const proto::TunnelTraffic& sum : sums.tunnels()) add_sum(sum, get_first_time(sums));
}

void TrafficOutbox::add_sum(const proto::TunnelTraffic& traffic, WallTime time) {
  OpenSums& sums = open_sums_[to_unix_hour(time)];
  sums.first_time = std::min(sums.first_time, time);
  sums.add_sum(traffic);
  if (open_sums_.size() <= max_open_hour_count) return;
  const auto first_hour = open_sums_.extract(open_sums_.begin());
  for (const auto& [key, sum] : first_hour.mapped().tunnels) {
    open_sums_.begin()->second.add_sum(sum);
  }
}

std::vector<proto::TrafficReport> TrafficOutbox::take_open_sums() {
  std::vector<proto::TrafficReport> reports;
  for (auto& [hour, sums] : std::exchange(open_sums_, {})) {
    reports.push_back(sums.take_report(std::numeric_limits<int>::max()));
  }
  return reports;
}

proto::TrafficResponse TrafficOutbox::copy_reports() const {
  proto::TrafficResponse response;
  response.set_stored_number(stored_number_);
  for (const Report& report : reports_) response.add_reports(report.serialized_report);
  return response;
}

WallTime TrafficOutbox::find_first_unstored_time() const {
  WallTime time = open_sums_.empty() ? WallTime::max() : open_sums_.begin()->second.first_time;
  for (const Report& report : reports_) time = std::min(time, report.first_time);
  return time;
}

void TrafficOutbox::handle_request(const proto::TrafficRequest& request) {
  for (; stored_number_ < request.stored_number() && !reports_.empty(); ++stored_number_) {
    unstored_size_ -= reports_.front().serialized_report.size();
    reports_.pop_front();
  }
  sent_number_ = std::clamp(request.received_number(), stored_number_, get_last_number());
}

proto::TrafficResponse TrafficOutbox::take_response() {
  proto::TrafficResponse response;
  response.set_stored_number(stored_number_);
  response.set_first_number(sent_number_ + 1);
  std::size_t size = 0;
  while (size < max_response_size && (sent_number_ < get_last_number() || close_reports())) {
    const std::string& report = reports_[sent_number_++ - stored_number_].serialized_report;
    response.add_reports(report);
    size += report.size();
  }
  return response;
}

bool TrafficOutbox::close_reports() {
  if (open_sums_.empty() || unstored_size_ > max_unstored_size) return false;
  auto first_hour = open_sums_.extract(open_sums_.begin());
  for (OpenSums& sums = first_hour.mapped(); !sums.tunnels.empty();) {
    reports_.push_back(
        {sums.first_time, sums.take_report(max_report_tunnel_count).SerializeAsString()});
    unstored_size_ += reports_.back().serialized_report.size();
  }
  return true;
}

}  // namespace ipsecgw
