#include "data_plane/node/traffic_outbox.h"

#include <algorithm>

namespace ipsecgw {

TrafficOutbox::TrafficOutbox(const proto::TrafficResponse& reports)
    : reports_(reports.reports().begin(), reports.reports().end()),
      stored_number_(reports.stored_number()),
      sent_number_(stored_number_) {
  for (const std::string& report : reports_) unstored_size_ += report.size();
}

void TrafficOutbox::OpenSums::add_sum(const proto::TunnelTraffic& traffic) {
  const auto [sum, is_new] =
      tunnels.try_emplace({traffic.tunnel_index(), traffic.tunnel_uid()}, traffic);
  if (!is_new) add_traffic(sum->second, traffic);
}

void TrafficOutbox::OpenSums::take_sums(OpenSums& source) {
  for (const auto& [key, sum] : std::exchange(source.tunnels, {})) add_sum(sum);
}

void TrafficOutbox::set_hour(UnixHour unix_hour) {
  if (unix_hour == current_sums_.unix_hour) return;
  earlier_sums_.take_sums(current_sums_);
  earlier_sums_.unix_hour = std::exchange(current_sums_.unix_hour, unix_hour);
}

void TrafficOutbox::add_increment(const TrafficIncrement& increment) {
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
  add_sum(traffic);
}

void TrafficOutbox::add_sum(const proto::TunnelTraffic& traffic) { current_sums_.add_sum(traffic); }

proto::TrafficReport TrafficOutbox::take_open_sums() {
  current_sums_.take_sums(earlier_sums_);
  proto::TrafficReport sums;
  for (auto& [key, sum] : std::exchange(current_sums_.tunnels, {})) {
    *sums.add_tunnels() = std::move(sum);
  }
  return sums;
}

proto::TrafficResponse TrafficOutbox::copy_reports() const {
  proto::TrafficResponse response;
  response.set_stored_number(stored_number_);
  response.mutable_reports()->Add(reports_.begin(), reports_.end());
  return response;
}

void TrafficOutbox::handle_request(const proto::TrafficRequest& request) {
  for (; stored_number_ < request.stored_number() && !reports_.empty(); ++stored_number_) {
    unstored_size_ -= reports_.front().size();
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
    const std::string& report = reports_[sent_number_++ - stored_number_];
    response.add_reports(report);
    size += report.size();
  }
  return response;
}

bool TrafficOutbox::close_reports() {
  if (!has_open_sums() || unstored_size_ > max_unstored_size) return false;
  for (OpenSums* sums : {&earlier_sums_, &current_sums_}) {
    auto& tunnels = sums->tunnels;
    while (!tunnels.empty()) {
      proto::TrafficReport report;
      report.set_unix_hour(sums->unix_hour);
      while (!tunnels.empty() && report.tunnels_size() < max_report_tunnel_count) {
        *report.add_tunnels() = std::move(tunnels.extract(tunnels.begin()).mapped());
      }
      unstored_size_ += reports_.emplace_back(report.SerializeAsString()).size();
    }
  }
  return true;
}

}  // namespace ipsecgw
