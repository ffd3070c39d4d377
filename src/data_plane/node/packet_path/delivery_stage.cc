#include "data_plane/node/packet_path/delivery_stage.h"

#include "shared/packet/copy_bytes.h"
#include "shared/packet/rendezvous_hash.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// The memory beyond these limits, which only a ledger stall needs, is freed after the stall.
constexpr std::size_t max_spare_batch_count = 16;
constexpr std::size_t max_spare_batch_size = std::size_t{1} << 20U;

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

MutableByteSpan DeliveryStage::reserve_packet(std::size_t max_size) {
  return open_batch_.reserve_packet(vxlan_headers_size + max_size).subspan(vxlan_headers_size);
}

Expected<void, DropReason> DeliveryStage::commit_packet(const HostedTunnel& tunnel,
                                                        const IpPacketInfo& info) {
  const NextHop* next_hop = tunnel.settings.routes.find_next_hop(info.destination);
  if (next_hop == nullptr) return make_unexpected(DropReason::no_route);
  const MutableByteSpan datagram = open_batch_.reserve_packet(vxlan_headers_size + info.total_size);
  write_vxlan_headers(datagram, {.vni = tunnel.settings.vni,
                                 .destination_mac = next_hop->router_mac,
                                 .source_mac = tunnel.settings.gateway_mac,
                                 .ether_type = get_ether_type(info.destination.get_family())});
  const ByteSpan packet = datagram.subspan(vxlan_headers_size);
  OutputHeader& header = open_batch_.commit_packet(datagram.size()).header;
  header.egress = tunnel.egress.get_egress();
  header.destination = next_hop->vtep;
  header.source_port = GatewayPort::vxlan;
  // A tenant's DSCP must not select a class of the provider's network.
  header.ds_field = get_ds_field(packet) & ecn_mask;
  header.allows_fragmentation = allows_outer_fragmentation(packet);
  header.flow_hash = hash_inner_flow(info);
  return {};
}

void DeliveryStage::deliver_generated_packet(HostedTunnel& tunnel, ByteSpan packet) {
  if (is_full()) return context_.count_drop(tunnel, DropReason::ledger_backlog_full);
  copy_bytes(packet, reserve_packet(packet.size()));
  const auto result = commit_packet(tunnel, *parse_ip_packet(packet));
  if (!result) context_.count_drop(tunnel, result.error());
}

void DeliveryStage::add_barrier(const Egress& egress, const OutputBarrier& barrier) {
  append_closed_batch().barrier.emplace(egress, barrier);
}

void DeliveryStage::close_batch() {
  if (!open_batch_.is_empty()) append_closed_batch();
}

DeliveryStage::Batch& DeliveryStage::append_closed_batch() {
  closed_byte_count_ += open_batch_.get_byte_count();
  if (spare_batches_.empty()) spare_batches_.emplace_back();
  closed_batches_.splice(closed_batches_.end(), spare_batches_, spare_batches_.begin());
  Batch& batch = closed_batches_.back();
  batch.round = context_.ledger.get_required_round();
  batch.barrier.reset();
  std::swap(batch.datagrams, open_batch_);
  return batch;
}

void DeliveryStage::send_committed_batches() {
  while (!closed_batches_.empty() &&
         closed_batches_.front().round <= context_.ledger.get_committed_round()) {
    auto& [round, datagrams, barrier] = closed_batches_.front();
    for (const auto& [header, bytes] : datagrams.get_packets()) {
      if (const auto payload = context_.output.reserve_datagram(header, bytes.size())) {
        copy_bytes(bytes, *payload);
      } else {
        context_.counters.drops.count_drop(payload.error());
      }
    }
    if (barrier) context_.output.write_barrier(barrier->first, barrier->second);
    closed_byte_count_ -= datagrams.get_byte_count();
    if (spare_batches_.size() < max_spare_batch_count &&
        datagrams.get_byte_count() <= max_spare_batch_size) {
      datagrams.clear_packets();
      spare_batches_.splice(spare_batches_.begin(), closed_batches_, closed_batches_.begin());
    } else {
      closed_batches_.pop_front();
    }
  }
}

std::size_t DeliveryStage::get_packet_count() const {
  std::size_t packet_count = 0;
  for (const Batch& batch : closed_batches_) packet_count += batch.datagrams.get_packets().size();
  return packet_count;
}

}  // namespace ipsecgw
