#include "data_plane/node/path_mtu_prober.h"

#include <algorithm>

#include "data_plane/edge_probes/mtu_probe_format.h"
#include "data_plane/edge_probes/probe_sizes.h"
#include "data_plane/node/hosted_tunnel.h"
#include "shared/packet/mtu_limits.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

constexpr int first_probe_count = 2;
// A round whose largest probes were lost by chance is thus corrected within seconds.
constexpr std::uint32_t probe_backoff_factor = 4;

const InstalledSa* find_probed_sa(const HostedTunnel& tunnel) {
  const InstalledSa* sa = nullptr;
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    if (child.sa->is_outbound_enabled()) sa = &*child.sa;
  }
  return sa;
}

// A probe above ethernet_mtu might leave in fragments, which have no DF.
std::uint16_t get_max_probe_size(const HostedTunnel& tunnel, const InstalledSa& sa) {
  const Endpoint& peer = sa.get_ike_peer();
  const std::size_t outer_size = get_ip_header_size(peer.address.get_family()) +
                                 (peer.port == raw_esp_port ? 0 : udp_header_size) +
                                 sa.get_esp_size(tunnel.settings.mtus.outbound);
  const std::size_t reported_mtu = tunnel.path_mtu.reported_value;
  return static_cast<std::uint16_t>(
      std::min({outer_size, ethernet_mtu, reported_mtu == 0 ? ethernet_mtu : reported_mtu}));
}

// Only an address that IKE has verified is probed.
OutputHeader make_probe_header(const HostedTunnel& tunnel, const InstalledSa& sa) {
  const Egress& egress = tunnel.egress.get_egress();
  if (sa.get_ike_peer().port != raw_esp_port) return {egress, sa.get_ike_peer()};
  return {egress, tunnel.keepalive.separate_ike_peer,
          tunnel.keepalive.is_ike_on_nat_t_port ? GatewayPort::nat_t : GatewayPort::ike};
}

}  // namespace

void PathMtuProber::scan_tunnel(HostedTunnel& tunnel, bool has_received) {
  MtuProbeState& state = tunnel.mtu_probe;
  // A lowered limit can forbid every large packet.
  const bool needs_round =
      tunnel.peer.take_large_packet_flag() || tunnel.path_mtu.probed_value != 0;
  state.scan_count = std::min(state.scan_count + 1, MtuProbeState::max_interval_scan_count);
  const bool needs_search = state.scan_count == 1 && state.answered_size < state.max_size;
  state.heard_scan_count =
      has_received ? static_cast<std::uint8_t>(std::min(state.heard_scan_count + 1, UINT8_MAX)) : 0;
  // A round during an outage of the link says nothing about the device.
  state.has_result |= state.max_size != 0 && state.scan_count == 2 && state.heard_scan_count > 2;
  if (!(needs_round || needs_search) || !tunnel.is_forwarding()) return;
  const InstalledSa* sa = find_probed_sa(tunnel);
  if (sa == nullptr || !tunnel.egress.select_frontend()) return;
  const OutputHeader header = make_probe_header(tunnel, *sa);
  const IpAddress& address = header.destination.address;
  const std::uint16_t max_size = get_max_probe_size(tunnel, *sa);
  const bool is_new_path = address != state.device_address;
  if (is_new_path) tunnel.path_mtu.probed_value = 0;
  if (header.destination.port == 0 || max_size <= get_min_mtu(address.get_family())) {
    state = {.device_address = sa->get_ike_peer().address, .has_result = true};
    return;
  }
  if (is_new_path || max_size > state.max_size) {
    state.interval_scan_count = 0;
  } else if (needs_search) {
    state.max_size = max_size;
    for (const std::uint16_t size : list_probe_sizes(max_size)) {
      if (size >= get_min_mtu(address.get_family())) send_probe(tunnel, header, size);
    }
    return;
  }
  if (state.scan_count < state.interval_scan_count) return;

  // As for an ICMP error, a sender that is not on the path must guess the outbound SPI.
  const std::uint64_t nonce = mix_bits(std::uint64_t{sa->get_outbound_spi()} << 32U | state.nonce);
  state = {.device_address = address,
           .nonce = static_cast<std::uint32_t>(nonce) & WorkerProbeId::nonce_mask,
           .max_size = max_size,
           .interval_scan_count = std::clamp(probe_backoff_factor * state.interval_scan_count,
                                             MtuProbeState::min_interval_scan_count,
                                             MtuProbeState::max_interval_scan_count),
           .has_result = state.has_result && !is_new_path,
           .heard_scan_count = state.heard_scan_count};
  for (int count = 0; count < first_probe_count; ++count) send_probe(tunnel, header, max_size);
}

// The probes of a round leave in descending order of size, so its first reply is normally final.
void PathMtuProber::handle_reply(HostedTunnel& tunnel, const WorkerProbeId& id) {
  MtuProbeState& state = tunnel.mtu_probe;
  if (id.nonce != state.nonce || id.size <= state.answered_size || id.size > state.max_size ||
      id.size < get_min_mtu(state.device_address.get_family())) {
    return;
  }
  state.answered_size = id.size;
  state.has_result = true;
  const std::uint16_t value = id.size == state.max_size ? 0 : id.size;
  const std::uint16_t previous_value = std::exchange(tunnel.path_mtu.probed_value, value);
  if (value == 0) {
    state.interval_scan_count = MtuProbeState::max_interval_scan_count;
  } else if (value != previous_value) {
    state.interval_scan_count = MtuProbeState::min_interval_scan_count;
  }
}

void PathMtuProber::send_probe(const HostedTunnel& tunnel, const OutputHeader& header,
                               std::uint16_t size) {
  const Bytes probe = make_mtu_probe(
      WorkerProbeId{tunnel.index, tunnel.mtu_probe.nonce, size}.to_spi(), size,
      header.destination.address.get_family(), header.source_port == GatewayPort::nat_t);
  const auto payload = output_.reserve_datagram(header, probe.size());
  if (payload) std::ranges::copy(probe, payload->begin());
}

}  // namespace ipsecgw
