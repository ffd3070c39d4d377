#include "data_plane/node/packet_path/delivery_stage.h"

#include "shared/packet/copy_bytes.h"
#include "shared/packet/edge_output.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// The memory beyond these limits, which only a ledger stall needs, is freed after the stall.
constexpr std::size_t max_spare_batch_count = 8;
constexpr std::size_t max_spare_batch_size = std::size_t{8} << 20U;

static_assert(EdgeOutput::headroom_size >= unowned_frame_headroom_size + FrameTemplate::max_size);

std::uint16_t hash_inner_flow(const IpPacketInfo& info) {
  const auto get_last_word = [](const IpAddress& address) {
    return read_big_endian<std::uint32_t>(address.get_bytes().last<4>().data());
  };
  return ipsecgw::hash_inner_flow(
      get_last_word(info.source), get_last_word(info.destination),
      info.is_fragment ? 0 : std::uint32_t{info.source_port} << 16U | info.destination_port);
}

}  // namespace

DeliveryStage::~DeliveryStage() {
  if (held_frame_count_ == 0) return;
  close_batch();
  for (const Batch& batch : closed_batches_) context_.frame_port->discard_frames(batch.frames);
}

Expected<DeliveryStage::Route, DropReason> DeliveryStage::find_route(
    const HostedTunnel& tunnel, const IpPacketInfo& info) const {
  static constexpr NextHop transit_next_hop;
  const bool is_transit = tunnel.settings.is_transit(info.destination);
  const NextHop* next_hop =
      is_transit ? &transit_next_hop : tunnel.settings.routes.find_next_hop(info.destination);
  if (next_hop == nullptr) return make_unexpected(DropReason::no_route);
  if (!is_transit && info.total_size > context_.path_mtus.get_vtep_mtu(*next_hop)) [[unlikely]] {
    return make_unexpected(DropReason::above_tunnel_mtu);
  }
  return Route{next_hop, hash_inner_flow(info), is_transit};
}

MutableByteSpan DeliveryStage::reserve_packet(const HostedTunnel& tunnel, std::size_t max_size) {
  DatagramBuffer& datagrams = open_batch_.datagrams;
  reserved_key_ = {tunnel.index, max_size};
  const bool continues_run = reserved_key_ == last_key_ &&
                             vxlan_headers_size + max_size <= datagrams.get_contiguous_size();
  reserved_headroom_size_ = continues_run ? 0 : EdgeOutput::headroom_size;
  return datagrams.reserve_packet(reserved_headroom_size_ + vxlan_headers_size + max_size)
      .last(max_size);
}

void DeliveryStage::commit_packet(const HostedTunnel& tunnel, const Route& route,
                                  std::size_t size) {
  open_batch_.datagrams.skip_bytes(reserved_headroom_size_);
  Datagram& datagram = open_batch_.datagrams.commit_packet(vxlan_headers_size + size);
  datagram.has_headroom = reserved_headroom_size_ != 0;
  last_key_ = reserved_key_;
  write_headers(tunnel, route, datagram);
}

void DeliveryStage::add_datagram(const HostedTunnel& tunnel, const Route& route,
                                 MutableByteSpan packet) {
  Datagram& datagram = open_batch_.datagrams.add_packet(
      {packet.data() - vxlan_headers_size, vxlan_headers_size + packet.size()});
  datagram.has_headroom = true;
  last_key_ = {};
  write_headers(tunnel, route, datagram);
}

void DeliveryStage::write_headers(const HostedTunnel& tunnel, const Route& route,
                                  Datagram& datagram) {
  open_batch_.round = context_.ledger.get_required_round();
  datagram.preceding_frame_count = open_batch_.frames.size();
  const ByteSpan packet = datagram.bytes.subspan(vxlan_headers_size);
  const AddressFamily family = is_ipv4_packet(packet) ? AddressFamily::ipv4 : AddressFamily::ipv6;
  write_vxlan_headers(datagram.bytes, make_vxlan_headers(tunnel, *route.next_hop, family));
  OutputHeader& header = datagram.header;
  header.egress = tunnel.egress.get_egress();
  header.destination = route.next_hop->vtep;
  header.source_port = GatewayPort::vxlan;
  header.ds_field = get_underlay_ds_field(packet);
  header.flow_hash = route.flow_hash;
  header.transit_source = route.is_transit ? tunnel.index : 0;
  header.network_uid = tunnel.settings.network_uid;
}

void DeliveryStage::deliver_generated_packet(HostedTunnel& tunnel, ByteSpan packet) {
  if (is_full()) return context_.count_drop(tunnel, DropReason::ledger_backlog_full);
  const auto route = find_route(tunnel, *parse_ip_packet(packet));
  if (!route) return context_.count_drop(tunnel, route.error());
  copy_bytes(packet, reserve_packet(tunnel, packet.size()));
  commit_packet(tunnel, *route, packet.size());
}

void DeliveryStage::add_barrier(const Egress& egress, const OutputBarrier& barrier) {
  open_batch_.round = context_.ledger.get_required_round();
  close_batch().barrier.emplace(egress, barrier);
}

DeliveryStage::Batch& DeliveryStage::close_batch() {
  closed_byte_count_ += open_batch_.datagrams.get_byte_count();
  if (spare_batches_.empty()) spare_batches_.emplace_back();
  closed_batches_.splice(closed_batches_.end(), spare_batches_, spare_batches_.begin());
  Batch& batch = closed_batches_.back();
  batch.round = open_batch_.round;
  batch.barrier.reset();
  std::swap(batch.datagrams, open_batch_.datagrams);
  std::swap(batch.frames, open_batch_.frames);
  return batch;
}

void DeliveryStage::send_batch(const Batch& batch) {
  std::size_t sent_count = 0;
  const auto send_frames = [&](std::size_t end_index) {
    if (end_index == sent_count) return;
    context_.frame_port->queue_frames(
        std::span(batch.frames).first(end_index).subspan(std::exchange(sent_count, end_index)));
  };
  for (const auto& [header, bytes, has_headroom, frame_count] : batch.datagrams.get_packets()) {
    send_frames(frame_count);
    const auto result = context_.output.queue_datagram(header, bytes, has_headroom);
    if (!result) context_.counters.drops.count_drop(result.error());
  }
  send_frames(batch.frames.size());
  held_frame_count_ -= batch.frames.size();
  if (batch.barrier) context_.output.write_barrier(batch.barrier->first, batch.barrier->second);
}

PacketOutput::FlushResult DeliveryStage::flush_output() {
  // A batch may hold only the allocations of dropped packets.
  if ((open_batch_.datagrams.get_byte_count() != 0 || !open_batch_.frames.empty()) &&
      open_batch_.round <= context_.ledger.get_closed_round()) {
    close_batch();
  }
  std::size_t batch_count = 0;
  for (const Batch& batch : closed_batches_) {
    if (batch.round > context_.ledger.get_committed_round()) break;
    send_batch(batch);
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
    closed_batches_.front().frames.clear();
    spare_batches_.splice(spare_batches_.begin(), closed_batches_, closed_batches_.begin());
  } else {
    closed_batches_.pop_front();
  }
}

std::size_t DeliveryStage::get_packet_count() const {
  std::size_t packet_count = held_frame_count_;
  for (const Batch& batch : closed_batches_) packet_count += batch.datagrams.get_packets().size();
  return packet_count;
}

}  // namespace ipsecgw
