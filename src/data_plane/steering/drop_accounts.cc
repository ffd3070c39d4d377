#include "data_plane/steering/drop_accounts.h"

#include "data_plane/packet_io/link/drop_report.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration report_interval = 1s;

bool is_mapped_ipv4(const SteeringAddress& address) {
  return is_same_address(address, map_ipv4_address(static_cast<std::uint32_t>(address.low_bits))) !=
         0;
}

}  // namespace

void DropAccounts::count_verdict(const SteeringPacket& packet, SteeringVerdict verdict,
                                 std::uint64_t packet_count) {
  if (verdict == verdict_unknown_vtep || verdict == verdict_no_route) {
    if (table_.find_network(packet.vni) == nullptr) return;  // The kernel counted it earlier.
    NetworkDrops& drops = network_drops_[{packet.vni, to_drop_reason(verdict)}];
    drops = {drops.packet_count + packet_count, current_time_, packet.source};
  } else if (verdict >= verdict_no_worker) {
    count_tunnel_drop(packet.tunnel_index, to_drop_reason(verdict), packet_count);
  }
}

void DropAccounts::count_tunnel_drop(TunnelIndex index, DropReason reason,
                                     std::uint64_t packet_count) {
  const auto [entry, is_new] = unreported_drops_.try_emplace({index, reason});
  if (is_new) entry->second.network_uid = table_.get_network_uid(index);
  entry->second.packet_count += packet_count;
}

void DropAccounts::send_reports(TimePoint current_time) {
  current_time_ = current_time;
  if (current_time < report_time_) return;
  report_time_ = current_time + report_interval;
  std::erase_if(unreported_drops_, [this](const auto& entry) {
    return send_report(entry.first.first, entry.first.second, entry.second);
  });
}

void DropAccounts::remove_network(Vni vni) {
  network_drops_.erase(network_drops_.lower_bound({vni, DropReason{}}),
                       network_drops_.lower_bound({vni + 1, DropReason{}}));
}

bool DropAccounts::send_report(TunnelIndex index, DropReason reason, const TunnelDrops& drops) {
  if (!table_.find_commitment(index)) return true;
  const std::optional<LinkMemberId> worker = table_.find_worker(index);
  if (!worker || !node_links_.is_responsive(*worker) ||
      !node_links_.accepts_drop_reports(*worker)) {
    return false;
  }
  port_.write_record(*worker,
                     {.type = LinkRecordType::drop_report,
                      .tunnel_index = index,
                      .network_uid = drops.network_uid},
                     encode_drop_report({reason, drops.packet_count}));
  return true;
}

void DropAccounts::add_network_drops(Vni vni, proto::PathCheckResponse& response) const {
  for (auto entry = network_drops_.lower_bound({vni, DropReason{}});
       entry != network_drops_.end() && entry->first.first == vni; ++entry) {
    const NetworkDrops& drops = entry->second;
    proto::NetworkDrops& message = *response.add_network_drops();
    message.set_reason(std::string(to_string(entry->first.second)));
    message.set_packet_count(drops.packet_count);
    message.set_age_milliseconds((current_time_ - drops.last_time) / 1ms);
    message.set_source_address(
        to_proto(to_ip_address(drops.last_source, is_mapped_ipv4(drops.last_source))));
  }
}

}  // namespace ipsecgw
