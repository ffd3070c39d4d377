#include "data_plane/node/packet_path/delivery_stage.h"

#include "shared/packet/copy_bytes.h"
#include "shared/packet/edge_output.h"
#include "shared/packet/rendezvous_hash.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// The memory beyond these limits, which only a ledger stall needs, is freed after the stall.
constexpr std::size_t max_spare_batch_count = 8;
constexpr std::size_t max_spare_batch_size = std::size_t{8} << 20U;

// Every worker computes the same value, so a flow keeps its path across a move.
std::uint16_t hash_inner_flow(const IpPacketInfo& info) {
  const auto get_last_word = [](const IpAddress& address) -> std::uint64_t {
    return read_big_endian<std::uint32_t>(address.get_bytes().last<4>().data());
  };
  const std::uint64_t addresses =
      get_last_word(info.source) << 32U | get_last_word(info.destination);
  const std::uint64_t ports =
      info.is_fragment ? 0 : std::uint64_t{info.source_port} << 16U | info.destination_port;
  return static_cast<std::uint16_t>(mix_bits(mix_bits(addresses) ^ ports));
}

}  // namespace

MutableByteSpan DeliveryStage::reserve_packet(const HostedTunnel& tunnel, std::size_t max_size) {
  reserved_key_ = {tunnel.index, max_size};
  const bool continues_run = reserved_key_ == last_key_ &&
                             vxlan_headers_size + max_size <= open_batch_.get_contiguous_size();
  reserved_headroom_size_ = continues_run ? 0 : EdgeOutput::headroom_size;
  return open_batch_.reserve_packet(reserved_headroom_size_ + vxlan_headers_size + max_size)
      .last(max_size);
}

Expected<void, DropReason> DeliveryStage::commit_packet(const HostedTunnel& tunnel,
                                                        const IpPacketInfo& info, bool is_transit) {
  static constexpr NextHop transit_next_hop;
  const NextHop* next_hop =
      is_transit ? &transit_next_hop : tunnel.settings.routes.find_next_hop(info.destination);
  if (next_hop == nullptr) return make_unexpected(DropReason::no_route);
  if (!is_transit && info.total_size > context_.path_mtus.get_vtep_mtu(*next_hop)) [[unlikely]] {
    return make_unexpected(DropReason::above_tunnel_mtu);
  }
  open_batch_.skip_bytes(reserved_headroom_size_);
  auto& [header, datagram, has_headroom] =
      open_batch_.commit_packet(vxlan_headers_size + info.total_size);
  has_headroom = reserved_headroom_size_ != 0;
  last_key_ = reserved_key_;
  open_batch_round_ = context_.ledger.get_required_round();
  write_vxlan_headers(datagram, {.vni = tunnel.settings.vni,
                                 .destination_mac = next_hop->router_mac,
                                 .source_mac = tunnel.settings.gateway_mac,
                                 .ether_type = get_ether_type(info.destination.get_family())});
  const ByteSpan packet = datagram.subspan(vxlan_headers_size);
  header.egress = tunnel.egress.get_egress();
  header.destination = next_hop->vtep;
  header.source_port = GatewayPort::vxlan;
  // A tenant's DSCP must not select a class of the provider's network.
  header.ds_field = get_ds_field(packet) & ecn_mask;
  header.flow_hash = hash_inner_flow(info);
  header.transit_source = is_transit ? tunnel.index : 0;
  header.network_uid = tunnel.settings.network_uid;
  return {};
}

void DeliveryStage::deliver_generated_packet(HostedTunnel& tunnel, ByteSpan packet) {
  if (is_full()) return context_.count_drop(tunnel, DropReason::ledger_backlog_full);
  copy_bytes(packet, reserve_packet(tunnel, packet.size()));
  const IpPacketInfo info = *parse_ip_packet(packet);
  const auto result = commit_packet(tunnel, info, tunnel.settings.is_transit(info.destination));
  if (!result) context_.count_drop(tunnel, result.error());
}

void DeliveryStage::add_barrier(const Egress& egress, const OutputBarrier& barrier) {
  open_batch_round_ = context_.ledger.get_required_round();
  close_batch().barrier.emplace(egress, barrier);
}

DeliveryStage::Batch& DeliveryStage::close_batch() {
  closed_byte_count_ += open_batch_.get_byte_count();
  if (spare_batches_.empty()) spare_batches_.emplace_back();
  closed_batches_.splice(closed_batches_.end(), spare_batches_, spare_batches_.begin());
  Batch& batch = closed_batches_.back();
  batch.round = open_batch_round_;
  batch.barrier.reset();
  std::swap(batch.datagrams, open_batch_);
  return batch;
}

PacketOutput::FlushResult DeliveryStage::flush_output() {
  if (!open_batch_.is_empty() && open_batch_round_ <= context_.ledger.get_closed_round()) {
    close_batch();
  }
  std::size_t batch_count = 0;
  for (const auto& [round, datagrams, barrier] : closed_batches_) {
    if (round > context_.ledger.get_committed_round()) break;
    for (const auto& [header, bytes, has_headroom] : datagrams.get_packets()) {
      const auto result = context_.output.queue_datagram(header, bytes, has_headroom);
      if (!result) context_.counters.drops.count_drop(result.error());
    }
    if (barrier) context_.output.write_barrier(barrier->first, barrier->second);
    ++batch_count;
  }
  PacketOutput::FlushResult result = context_.output.flush_output();
  for (; batch_count > 0; --batch_count) recycle_first_batch();
  return result;
}

void DeliveryStage::recycle_first_batch() {
  DatagramBuffer& datagrams = closed_batches_.front().datagrams;
  closed_byte_count_ -= datagrams.get_byte_count();
  if (spare_batches_.size() < max_spare_batch_count &&
      datagrams.get_byte_count() <= max_spare_batch_size) {
    datagrams.clear_packets();
    spare_batches_.splice(spare_batches_.begin(), closed_batches_, closed_batches_.begin());
  } else {
    closed_batches_.pop_front();
  }
}

std::size_t DeliveryStage::get_packet_count() const {
  std::size_t packet_count = 0;
  for (const Batch& batch : closed_batches_) packet_count += batch.datagrams.get_packets().size();
  return packet_count;
}

}  // namespace ipsecgw
