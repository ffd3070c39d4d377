#include "data_plane/node/packet_path/decryption_stage.h"

#include "shared/packet/icmp_echo.h"
#include "shared/packet/ipv4_fragmentation.h"
#include "shared/packet/tcp_header.h"

namespace ipsecgw {
namespace {

// Replaces the source of a "packet too big" with the destination that it quotes, because path MTU
// discovery must work even if a router's own address may not be used. Fails for any other packet.
Expected<void, DropReason> replace_router_address(esp::InnerPacket& packet) {
  auto& [bytes, info] = packet;
  const std::optional<IpPacketInfo> reply = parse_reversed_quote(bytes, info);
  if (!reply || read_big_endian<std::uint16_t>(&bytes[info.header_size]) !=
                    get_icmp_type_and_code(IcmpErrorKind::too_big, info.source.get_family())) {
    return make_unexpected(DropReason::selector_mismatch);
  }
  set_icmp_source(bytes, info, reply->source);
  return {};
}

// A router in the office may have any address, so no selector has checked the source of its error.
Expected<void, DropReason> check_router_error(const HostedTunnelSettings& settings,
                                              esp::InnerPacket& error) {
  if (!settings.may_be_assigned(error.info.source)) return {};
  const std::optional<IpPacketInfo> reply = parse_reversed_quote(error.bytes, error.info);
  if (reply && reply->source == error.info.source) return {};
  return replace_router_address(error);
}

// With BGP, the selectors admit the errors of routers whose addresses the device does not announce.
Expected<void, DropReason> handle_unrouted_source(const HostedTunnel& tunnel,
                                                  esp::InnerPacket& packet) {
  if (!tunnel.settings.has_bgp) return make_unexpected(DropReason::selector_mismatch);
  if (replace_router_address(packet) && tunnel.is_source_allowed(packet.info.source) &&
      !tunnel.leaves_inside_subnet(packet.info.source, packet.info.destination)) {
    return {};
  }
  return make_unexpected(DropReason::no_source_route);
}

bool is_bgp_segment(const IpPacketInfo& info) {
  return info.protocol == ip_protocol_tcp && !info.is_fragment &&
         info.destination_port == bgp_tcp_port;
}

}  // namespace

PacketResult DecryptionStage::decrypt_packet(HostedTunnel& tunnel, Packet& packet) {
  const esp::Header header = *esp::parse_header(packet.bytes);
  InstalledSa* sa = tunnel.sas.find_inbound_sa(header.spi);
  if (sa == nullptr) {
    return tunnel.sas.is_pending(header.spi) ? context_.hold_packet(tunnel, packet)
                                             : make_unexpected(DropReason::unknown_spi);
  }
  if (delivery_.is_full()) return make_unexpected(DropReason::ledger_backlog_full);
  if (sa->uses_cbc()) [[unlikely]] {
    DeferredPacket& deferred = deferred_packets_.at(deferred_count_);
    if (sa->queue_icv(header, packet.bytes, deferred.icv, context_.cbc_jobs)) {
      deferred.packet = packet;
      deferred.tunnel = &tunnel;
      deferred.sa = sa;
      ++deferred_count_;
      return 0;
    }
  }
  return open_packet(tunnel, *sa, packet, /*icv=*/nullptr);
}

void DecryptionStage::finish_deferred_packets(ResultHandler handle_result) {
  for (auto& [packet, tunnel, sa, icv] :
       std::span(deferred_packets_).first(std::exchange(deferred_count_, 0))) {
    handle_result(*tunnel, packet, open_packet(*tunnel, *sa, packet, &icv));
  }
}

PacketResult DecryptionStage::open_packet(HostedTunnel& tunnel, InstalledSa& sa, Packet& packet,
                                          const esp::ExpectedIcv* icv) {
  return forward_packet(
      tunnel, sa, packet,
      sa.decrypt_packet(*esp::parse_header(packet.bytes), packet.bytes, packet.source,
                        delivery_.reserve_packet(tunnel, packet.bytes.size()), icv,
                        context_.ledger),
      [&](const esp::InnerPacket& inner_packet, const DeliveryStage::Route& route) {
        delivery_.commit_packet(tunnel, route, inner_packet.bytes.size());
      });
}

// RecordCache::build_inbound_record() states when these rules are known to admit a packet.
PacketResult DecryptionStage::forward_packet(HostedTunnel& tunnel, const InstalledSa& sa,
                                             Packet& packet,
                                             Expected<esp::InnerPacket, DropReason> checked_packet,
                                             DeliveryHandler deliver_packet) {
  if (!checked_packet) return make_unexpected(checked_packet.error());
  esp::InnerPacket& inner_packet = *checked_packet;
  const auto& [bytes, info] = inner_packet;
  RETURN_IF_ERROR(check_peak_rates(tunnel, packet, bytes));
  if (sa.is_admitted_by_quote(info)) [[unlikely]] {
    RETURN_IF_ERROR(check_router_error(tunnel.settings, inner_packet));
  }
  if (tunnel.settings.has_inside_addresses) [[unlikely]] {
    if (const auto result = handle_inside_packet(tunnel, inner_packet)) return *result;
    if (tunnel.leaves_inside_subnet(info.source, info.destination)) {
      RETURN_IF_ERROR(replace_router_address(inner_packet));
      // No selector has checked the new source.
      if (sa.is_admitted_by_quote(info) ||
          tunnel.leaves_inside_subnet(info.source, info.destination)) {
        return make_unexpected(DropReason::selector_mismatch);
      }
    }
  }
  if (!tunnel.is_source_allowed(info.source)) [[unlikely]] {
    RETURN_IF_ERROR(handle_unrouted_source(tunnel, inner_packet));
  }
  if (tunnel.settings.has_selectors &&
      tunnel.settings.is_excluded(info.destination, tunnel.settings.is_transit(info.destination))) {
    return make_unexpected(DropReason::selector_mismatch);
  }
  RETURN_IF_ERROR(decapsulate_ecn(bytes, packet.outer_ds_field));
  if (is_tcp_syn(bytes, info)) [[unlikely]] {
    clamp_tcp_mss(bytes, info, context_.path_mtus.get_tcp_mtu(tunnel, sa, info.destination));
  }
  if (!can_decrement_hop_limit(bytes) ||
      context_.path_mtus.may_exceed_inbound_mtu(tunnel, bytes.size())) [[unlikely]] {
    if (const auto result = enforce_limits(tunnel, inner_packet)) return *result;
  }
  ASSIGN_OR_RETURN(const DeliveryStage::Route route, delivery_.find_route(tunnel, info));
  // The other tunnel's encryption decrements the hop limit of a transit packet.
  if (!route.is_transit) decrement_hop_limit(bytes);
  deliver_packet(inner_packet, route);
  count_packet(tunnel, bytes.size());
  return bytes.size();
}

std::optional<PacketResult> DecryptionStage::handle_inside_packet(HostedTunnel& tunnel,
                                                                  const esp::InnerPacket& packet) {
  const auto& [bytes, info] = packet;
  for (const auto& [address, subnet] : tunnel.inside_addresses) {
    if (info.destination != address) continue;
    if (tunnel.settings.has_bgp && subnet.contains(info.source) && is_bgp_segment(info)) {
      return queue_host_packet(tunnel, bytes);
    }
    const Bytes reply = subnet.contains(info.source) ? build_echo_reply(bytes, info) : Bytes();
    if (reply.empty()) return make_unexpected(DropReason::no_route);
    count_packet(tunnel, bytes.size());
    queue_reply(tunnel, reply);
    return bytes.size();
  }
  return std::nullopt;
}

std::optional<PacketResult> DecryptionStage::enforce_limits(HostedTunnel& tunnel,
                                                            const esp::InnerPacket& packet) {
  if (!can_decrement_hop_limit(packet.bytes)) {
    send_error_to_peer(tunnel, {IcmpErrorKind::hop_limit_exceeded}, packet);
    return make_unexpected(DropReason::hop_limit_exceeded);
  }
  const std::size_t mtu = get_effective_mtu(
      packet.info, context_.path_mtus.get_inbound_mtu(tunnel, packet.info.destination));
  if (packet.bytes.size() <= mtu) return std::nullopt;
  if (!can_fragment_packet(packet.bytes, packet.info)) {
    // A packet whose sender cannot be told is delivered if it fits the underlay.
    if (!send_error_to_peer(tunnel, {IcmpErrorKind::too_big, mtu}, packet)) return std::nullopt;
    return make_unexpected(DropReason::above_tunnel_mtu);
  }

  // The packet may lie in the space of the next delivery, so all fragments are made before the
  // first.
  if (!tunnel.settings.is_transit(packet.info.destination)) decrement_hop_limit(packet.bytes);
  fragments_.clear_packets();
  fragment_ipv4_packet(packet.bytes, packet.info, mtu,
                       [&](std::size_t size) { return fragments_.append_packet(size); });
  for (const auto& [fragment] : fragments_.get_packets()) {
    delivery_.deliver_generated_packet(tunnel, fragment);
    count_packet(tunnel, fragment.size());
  }
  return packet.bytes.size();
}

bool DecryptionStage::send_error_to_peer(HostedTunnel& tunnel, const IcmpError& error,
                                         const esp::InnerPacket& cause) {
  IcmpErrorBuffer buffer;
  const ByteSpan reply = write_icmp_error(error, cause.bytes, cause.info, buffer);
  if (reply.empty() || tunnel.sas.find_outbound_sa(*parse_ip_packet(reply)) == nullptr) {
    return false;
  }
  queue_reply(tunnel, reply);
  return true;
}

void DecryptionStage::queue_reply(HostedTunnel& tunnel, ByteSpan reply) {
  if (!tunnel.icmp_error_limiter.take_tokens(context_.current_time)) return;
  const auto result = hold_until_commit(tunnel, reply, ReplyKind::icmp);
  if (!result) context_.count_drop(tunnel, result.error());
}

// The tunnel's limit comes first, so that one device cannot use up its tenant's.
PacketResult DecryptionStage::queue_host_packet(HostedTunnel& tunnel, ByteSpan packet) {
  if (!tunnel.host_packet_limiter.take_tokens(context_.current_time) ||
      !tunnel.meters.tenant->host_packet_limiter.take_tokens(context_.current_time)) {
    return make_unexpected(DropReason::host_rate_limit);
  }
  RETURN_IF_ERROR(hold_until_commit(tunnel, packet, ReplyKind::shard));
  const Bytes echo = tunnel.bgp_responder.answer_packet(packet, context_.current_time);
  if (!echo.empty()) RETURN_IF_ERROR(hold_until_commit(tunnel, echo, ReplyKind::bgp_echo));
  // The limits above bound it. As offered load, keepalives would keep an idle pool's load stored.
  return 0;
}

Expected<void, DropReason> DecryptionStage::hold_until_commit(const HostedTunnel& tunnel,
                                                              ByteSpan packet, ReplyKind kind) {
  if (replies_.size() == max_reply_count) return make_unexpected(DropReason::ledger_backlog_full);
  replies_.push_back({context_.ledger.get_required_round(), tunnel.index,
                      tunnel.ownership.get_acquired_epoch(), Bytes(packet.begin(), packet.end()),
                      kind});
  return {};
}

std::optional<DecryptionStage::Reply> DecryptionStage::pop_committed_reply() {
  if (replies_.empty() || replies_.front().round > context_.ledger.get_committed_round()) {
    return std::nullopt;
  }
  Reply reply = std::move(replies_.front());
  replies_.pop_front();
  return reply;
}

}  // namespace ipsecgw
