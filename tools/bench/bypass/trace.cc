#include "bench/bypass/trace.h"

#include <random>

#include "bench/address_plan.h"
#include "shared/packet/checksum.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::bench {
namespace {

// Room for a gateway's own packets, and for the duplicates of a faulty one.
constexpr std::size_t spare_frame_count = 20'000;
// A tunnel is starved if it gets under half of at least this many packets.
constexpr std::size_t min_starved_packet_count = 10;

std::size_t estimate_log_size(std::span<const TracedTunnel> tunnels, std::size_t packet_count) {
  const auto mean_size = static_cast<std::size_t>(tunnels.front().config.shape.get_mean_size());
  return (packet_count + spare_frame_count) *
         (frame_payload_offset + esp::Transform::max_overhead + mean_size);
}

IpAddress get_first_host(const IpPrefix& prefix) {
  return prefix.address.fill_host_bits(prefix.address.get_bit_count() - 1, true);
}

}  // namespace

void TraceFindings::merge(const TraceFindings& other) {
  sent_count += other.sent_count;
  delivered_count += other.delivered_count;
  delivered_in_window_count += other.delivered_in_window_count;
  duplicate_delivery_count += other.duplicate_delivery_count;
  sequence_reuse_count += other.sequence_reuse_count;
  misdelivery_count += other.misdelivery_count;
  starved_tunnel_count += other.starved_tunnel_count;
  delays.merge(other.delays);
}

Trace::Trace(std::span<TracedTunnel> tunnels, const TraceFormat& format,
             checker::Direction direction, std::size_t packet_count)
    : tunnels_(tunnels),
      format_(format),
      direction_(direction),
      packets_(packet_count),
      frames_(packet_count, estimate_log_size(tunnels, packet_count)),
      capture_(packet_count + spare_frame_count, estimate_log_size(tunnels, packet_count)) {}

checker::TunnelIdentity Trace::get_identity(peer::TunnelId id) const {
  const peer::TunnelConfig& config = tunnels_[id].config;
  return {id, salt_, get_first_host(config.peer_prefix), get_first_host(config.network.prefix)};
}

void Trace::generate_frames(std::uint64_t seed) {
  peer::RandomEngine engine(2 * seed + static_cast<std::uint64_t>(direction_));
  salt_ = engine();
  std::vector<double> rates;
  rates.reserve(tunnels_.size());
  for (const TracedTunnel& tunnel : tunnels_) {
    rates.push_back(tunnel.config.packets_per_second[direction_]);
  }
  std::discrete_distribution<peer::TunnelId> tunnel_ids(rates.begin(), rates.end());
  frames_.clear_frames();
  capture_.clear_frames();
  for (std::size_t index = 0; index < packets_.size(); ++index) {
    const peer::TunnelId id = tunnel_ids(engine);
    packets_[index] = {id,
                       static_cast<std::uint16_t>(tunnels_[id].config.shape.sample_size(engine))};
    if (direction_ == checker::Direction::inbound) {
      write_esp_frame(index);
    } else {
      write_tenant_frame(index);
    }
  }
}

void Trace::write_esp_frame(std::size_t index) {
  const PlannedPacket& planned = packets_[index];
  TracedTunnel& tunnel = tunnels_[planned.tunnel_id];
  const esp::Transform& transform = tunnel.send_transform;
  const std::size_t offset = format_.is_encapsulated ? frame_payload_offset : frame_udp_offset;
  const MutableByteSpan frame =
      frames_.reserve_frame(offset + transform.get_packet_size(planned.size));
  IPSECGW_CHECK(!frame.empty(), "the trace has no room for packet {}", index);
  const MutableByteSpan packet =
      frame.subspan(offset + transform.get_payload_offset(), planned.size);
  checker::write_test_packet(get_identity(planned.tunnel_id), direction_, index, packet);
  const std::uint64_t sequence_number = ++tunnel.sent_count;
  transform.encrypt_packet(sequence_number, /*iv=*/sequence_number, packet, frame.subspan(offset));

  const Endpoint& gateway = format_.gateway.nat_t;
  const IpAddress& source = tunnel.config.peer_address;
  if (format_.is_encapsulated) {
    write_udp_frame_headers(frame, format_.addresses, {source, gateway.port}, gateway);
    return;
  }
  write_ethernet_header(frame, format_.addresses);
  write_ip_header(frame.subspan(frame_ip_offset), {source, gateway.address, ip_protocol_esp});
}

void Trace::write_tenant_frame(std::size_t index) {
  const PlannedPacket& planned = packets_[index];
  const std::size_t offset =
      format_.is_encapsulated ? frame_payload_offset + vxlan_headers_size : frame_ip_offset;
  const MutableByteSpan frame = frames_.reserve_frame(offset + planned.size);
  IPSECGW_CHECK(!frame.empty(), "the trace has no room for packet {}", index);
  checker::write_test_packet(get_identity(planned.tunnel_id), direction_, index,
                             frame.subspan(offset));
  if (!format_.is_encapsulated) {
    write_ethernet_header(frame, format_.addresses);
    return;
  }
  const peer::TenantNetwork& network = tunnels_[planned.tunnel_id].config.network;
  const Endpoint& gateway = format_.gateway.vxlan;
  write_vxlan_headers(frame.subspan(frame_payload_offset),
                      {network.vni, network.gateway_mac, network.router_mac});
  write_udp_frame_headers(frame, format_.addresses, {network.vtep_address, gateway.port}, gateway);
}

TraceFindings Trace::verify_capture(const checker::TimeRange& window) {
  TraceFindings findings{.sent_count = packets_.size(),
                         .misdelivery_count = capture_.has_overflowed() ? 1U : 0U};
  for (std::size_t position = 0; position < capture_.get_frames().size(); ++position) {
    const auto arrival = open_frame(capture_.get_mutable_frame(position), findings);
    const std::optional<std::size_t> index = arrival ? find_packet_index(*arrival) : std::nullopt;
    if (!index) {
      ++findings.misdelivery_count;
    } else if (std::exchange(packets_[*index].has_arrived, true)) {
      ++findings.duplicate_delivery_count;
    } else if (arrival->is_accepted) {
      packets_[*index].is_delivered = true;
      ++findings.delivered_count;
      const TimePoint time = capture_.get_times()[position];
      if (!window.contains(time)) continue;
      ++findings.delivered_in_window_count;
      findings.delays.add_sample(
          std::chrono::ceil<checker::Microseconds>(time - frames_.get_times()[*index]));
    }
  }
  findings.starved_tunnel_count = count_starved_tunnels();
  return findings;
}

std::optional<Trace::Arrival> Trace::open_frame(MutableByteSpan frame, TraceFindings& findings) {
  const std::optional<IpPacketInfo> info = parse_frame(frame, format_.addresses);
  if (!info) return {};
  const MutableByteSpan packet = frame.subspan(frame_ip_offset, info->total_size);
  const MutableByteSpan header = packet.first(ipv4_header_size);
  if (!format_.is_encapsulated) write_checksum(header, ipv4_checksum_offset);
  if (sum_words(header) != 0xffff) return {};
  const bool is_inbound = direction_ == checker::Direction::inbound;
  if (!format_.is_encapsulated) {
    return is_inbound ? open_tenant_packet(*info, packet)
                      : open_esp_packet(*info, packet.subspan(ipv4_header_size), findings);
  }

  const Endpoint& gateway = is_inbound ? format_.gateway.vxlan : format_.gateway.nat_t;
  const MutableByteSpan datagram = packet.subspan(ipv4_header_size);
  if (info->protocol != ip_protocol_udp || info->source != gateway.address ||
      info->destination_port != gateway.port ||
      read_big_endian<std::uint16_t>(&datagram[4]) != datagram.size()) {
    return {};
  }
  const MutableByteSpan payload = datagram.subspan(udp_header_size);
  return is_inbound ? open_tenant_packet(*info, payload)
                    : open_esp_packet(*info, payload, findings);
}

std::optional<Trace::Arrival> Trace::open_esp_packet(const IpPacketInfo& info,
                                                     MutableByteSpan packet,
                                                     TraceFindings& findings) {
  const peer::TunnelId id = get_tunnel_of_peer(info.destination);
  const std::optional<esp::Header> header = esp::parse_header(packet);
  if (id >= tunnels_.size() || !header) return {};
  TracedTunnel& tunnel = tunnels_[id];
  const esp::Transform& transform = tunnel.receive_transform;
  if (info.destination != tunnel.config.peer_address || header->spi != transform.get_spi()) {
    return {};
  }
  const std::uint64_t number = header->low_sequence_number;
  const auto inner_packet = transform.decrypt_in_place(number, packet);
  if (!inner_packet) return {};
  const bool is_new_number = tunnel.received_numbers.insert(number);
  const bool is_new_iv = tunnel.received_ivs.insert(transform.recover_iv(packet).value_or(0));
  if (!is_new_number || !is_new_iv) ++findings.sequence_reuse_count;
  return Arrival{inner_packet->bytes, id, tunnel.replay_filter.accept_number(number)};
}

std::optional<Trace::Arrival> Trace::open_tenant_packet(const IpPacketInfo& info,
                                                        ByteSpan packet) const {
  const std::size_t offset = format_.is_encapsulated ? vxlan_headers_size : 0;
  if (packet.size() < offset) return {};
  const std::optional<checker::PacketLabel> label =
      checker::read_packet_label(packet.subspan(offset));
  if (!label || label->tunnel >= tunnels_.size()) return {};
  const peer::TenantNetwork& network = tunnels_[label->tunnel].config.network;
  if (format_.is_encapsulated &&
      (info.destination != network.vtep_address ||
       parse_vxlan_headers(packet) !=
           VxlanHeaders{network.vni, network.router_mac, network.gateway_mac})) {
    return {};
  }
  return Arrival{packet.subspan(offset), label->tunnel};
}

std::optional<std::size_t> Trace::find_packet_index(const Arrival& arrival) const {
  const std::optional<checker::PacketLabel> label = checker::read_packet_label(arrival.packet);
  if (!label || label->direction != direction_ || label->index >= packets_.size()) return {};
  const PlannedPacket& planned = packets_[label->index];
  if (planned.tunnel_id != arrival.tunnel_id || planned.size != arrival.packet.size() ||
      !checker::is_packet_intact(get_identity(planned.tunnel_id), *label, arrival.packet)) {
    return {};
  }
  return label->index;
}

std::size_t Trace::count_starved_tunnels() const {
  struct Counts {
    std::size_t sent = 0;
    std::size_t delivered = 0;
  };
  std::vector<Counts> counts(tunnels_.size());
  for (const PlannedPacket& packet : packets_) {
    ++counts[packet.tunnel_id].sent;
    counts[packet.tunnel_id].delivered += packet.is_delivered ? 1 : 0;
  }
  return std::ranges::count_if(counts, [](const Counts& tunnel) {
    return tunnel.sent >= min_starved_packet_count && 2 * tunnel.delivered < tunnel.sent;
  });
}

}  // namespace ipsecgw::bench
