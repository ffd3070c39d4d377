#include "peer/bgp_router.h"

#include "shared/common/log.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw::peer {

BgpRouter::BgpRouter(const TunnelConfig& config, Environment& environment)
    : config_(config),
      environment_(environment),
      address_(add_to_ipv4_address(IpAddress::parse(gateway_inside_address).value(), 1)),
      device_({.address = address_,
               .gateway_address = IpAddress::parse(gateway_inside_address).value(),
               .as_number = device_as_number},
              environment.key_random) {
  device_.announce_route(config.peer_prefix);
  for (std::size_t number = 0; number + 1 < config.bgp_prefix_count; ++number) {
    device_.announce_route(get_slot_prefix(number));
  }
}

IpPrefix BgpRouter::get_slot_prefix(std::size_t slot_number) const {
  constexpr std::size_t first_address = 0xac10'0000;  // 172.16.0.0/12 holds a network's slots.
  const std::size_t count = config_.bgp_prefix_count;
  const std::size_t index = config_.index_in_network * count + slot_number % count;
  return {add_to_ipv4_address(IpAddress(), first_address + (index << 4U)), 28};
}

void BgpRouter::replace_route(TimePoint time) {
  if (config_.bgp_prefix_count == 1) return;
  device_.withdraw_route(get_slot_prefix(oldest_slot_number_));
  device_.announce_route(get_slot_prefix(oldest_slot_number_ + config_.bgp_prefix_count - 1));
  ++oldest_slot_number_;
  environment_.statistics.route_change_count += 2;
  change_time_ = change_time_.value_or(time);
}

void BgpRouter::restart_speaker() {
  device_.restart_speaker();
  convergence_time_.reset();
  change_time_.reset();
}

bool BgpRouter::is_addressed(ByteSpan packet) const {
  const auto info = parse_ip_packet(packet);
  return info && info->destination == address_;
}

void BgpRouter::handle_packet(TimePoint time, ByteSpan packet) {
  if (!device_.handle_packet(packet, time)) {
    environment_.findings.misdeliveries.add_incident({time, config_.id, Direction::outbound});
  }
}

std::vector<Bytes> BgpRouter::poll_packets(TimePoint time) {
  std::vector<Bytes> packets = device_.poll_packets(time);
  GeneratorStatistics& statistics = environment_.statistics;
  if (device_.get_reset_count() > counted_reset_count_) {
    log_warning("peer {}: its BGP session ended: {}", config_.peer_id, device_.get_last_error());
    statistics.bgp_reset_count += device_.get_reset_count() - counted_reset_count_;
    counted_reset_count_ = device_.get_reset_count();
  }
  if (!device_.is_converged()) return packets;
  convergence_time_ = convergence_time_.value_or(time);
  if (change_time_) statistics.route_change_delays.add_long_sample(time - *change_time_);
  change_time_.reset();
  return packets;
}

}  // namespace ipsecgw::peer
