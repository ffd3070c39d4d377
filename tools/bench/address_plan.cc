#include "bench/address_plan.h"

namespace ipsecgw::bench {
namespace {

// Each range is a /9.
constexpr std::size_t max_host_count = 1U << 16;
constexpr std::uint32_t peer_range = 0xf000'0000;            // 240.0.0.0
constexpr std::uint32_t vtep_range = 0xf080'0000;            // 240.128.0.0
constexpr std::uint32_t peer_prefix_range = 0x0a00'0000;     // 10.0.0.0
constexpr std::uint32_t network_prefix_range = 0x0a80'0000;  // 10.128.0.0

constexpr std::size_t max_vteps_per_thread = 256;
constexpr std::uint8_t prefix_length = 32 - thread_index_shift;

IpAddress make_address(std::uint32_t range, std::size_t host_index, std::size_t thread_index) {
  const std::size_t offset = (host_index * max_thread_count + thread_index) << thread_index_shift;
  std::array<std::uint8_t, IpAddress::ipv4_size> bytes{};
  write_big_endian(bytes.data(), static_cast<std::uint32_t>(range + offset));
  return IpAddress::read_ipv4(bytes.data());
}

}  // namespace

peer::TunnelId get_tunnel_of_peer(const IpAddress& peer_address) {
  const auto offset = read_big_endian<std::uint32_t>(peer_address.get_bytes().data()) - peer_range;
  return (offset >> thread_index_shift) / max_thread_count;
}

Expected<void> assign_addresses(scenario::Plan& plan, const load::Generator& generator,
                                bool has_unique_prefixes) {
  if (plan.tunnels.size() > max_host_count) {
    return make_field_error(ErrorCode::invalid_argument, "groups", "{} tunnels exceed {}",
                            plan.tunnels.size(), max_host_count);
  }
  for (std::size_t index = 0; index < plan.networks.size(); ++index) {
    const std::size_t thread_index = generator.get_thread_index(index);
    if (thread_index >= max_thread_count) {
      return make_field_error(ErrorCode::invalid_argument, "generator_threads", "exceeds {}",
                              max_thread_count);
    }
    peer::TenantNetwork& network = plan.networks[index].network;
    network.vtep_address = make_address(vtep_range, index % max_vteps_per_thread, thread_index);
    if (has_unique_prefixes) {
      network.prefix = {make_address(network_prefix_range, index, thread_index), prefix_length};
    }
    for (const peer::TunnelId id : plan.networks[index].tunnel_ids) {
      peer::TunnelConfig& config = plan.tunnels[id].config;
      config.network = network;
      config.peer_address = make_address(peer_range, id, thread_index);
      if (has_unique_prefixes) {
        config.peer_prefix = {make_address(peer_prefix_range, id, thread_index), prefix_length};
      }
    }
  }
  return {};
}

}  // namespace ipsecgw::bench
