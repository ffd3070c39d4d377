#include "data_plane/frontend/dpdk/port_steering.h"

#include <shared_mutex>

#include "data_plane/packet_io/direct/steered_header.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {
namespace {

// Each build of the steering function has its own SteeringContext, so this one must be internal.
#include "data_plane/steering/steering_function.h"

struct SteeringContext {
  PortSteeringTable& table;
  ByteSpan payload;
  const PortSteeringTable::Network* network = nullptr;  // As in Candidate.
};

IPSECGW_STEERING_INLINE int read_packet_bytes(const SteeringContext* context, __u32 offset,
                                              void* output, __u32 size) {
  if (offset + size > context->payload.size()) return 0;
  std::memcpy(output, &context->payload[offset], size);
  return 1;
}

IPSECGW_STEERING_INLINE const NetworkEntry* find_network_entry(SteeringContext* context,
                                                               __u32 /*vni*/) {
  return context->network != nullptr ? &context->network->entry : nullptr;
}

IPSECGW_STEERING_INLINE const NetworkValue* find_network_value(const SteeringContext* context,
                                                               const NetworkKey* key) {
  return context->table.find_network_value(*key);
}

IPSECGW_STEERING_INLINE __u32 get_tunnel_target(const SteeringContext* context,
                                                __u32 tunnel_index) {
  return context->table.get_tunnel(tunnel_index).target;
}

IPSECGW_STEERING_INLINE __u64 get_tunnel_network_uid(const SteeringContext* context,
                                                     __u32 tunnel_index) {
  return context->table.get_tunnel(tunnel_index).network_uid;
}

IPSECGW_STEERING_INLINE int is_worker_live(const SteeringContext* context, __u32 slot) {
  return context->table.is_worker_live(slot) ? 1 : 0;
}

static_assert(device_headroom_size >= FrameTemplate::max_size + sizeof(SteeredHeader));

SteeringAddress read_steering_source(const PlainPacket& packet) {
  const std::uint8_t* bytes = packet.get_source_bytes();
  if (packet.is_ipv4) return map_ipv4_address(read_big_endian<std::uint32_t>(bytes));
  return {read_big_endian<std::uint64_t>(bytes), read_big_endian<std::uint64_t>(bytes + 8)};
}

// Threads charge a meter without a lock. One that overwrites another's charge lets a packet more
// pass.
template <typename Value>
Value load_shared_value(Value& value) {
  return std::atomic_ref(value).load(std::memory_order_relaxed);
}

template <typename Value>
void store_shared_value(Value& value, std::type_identity_t<Value> new_value) {
  std::atomic_ref(value).store(new_value, std::memory_order_relaxed);
}

bool charge_packet_meter(std::int64_t& charged_time, std::uint32_t interval, std::int64_t time) {
  MeterState meter{load_shared_value(charged_time), INT64_MIN};
  if (interval == 0 ||
      charge_meter(&meter, {interval, 0}, steering_burst_nanoseconds,
                   {time, /*packet_count=*/1, /*byte_count=*/0, UINT64_MAX}) == 0) {
    return false;
  }
  store_shared_value(charged_time, meter.packets_charged_until);
  return true;
}

SteeringVerdict apply_policers(PortSteeringTable::Policers& policers, const SteeringPacket& packet,
                               std::int64_t time) {
  const SteeringClass traffic_class = get_steering_class(&packet, policers.limits.peer_address);
  auto& [packets_charged_until, bytes_charged_until] = policers.meters[traffic_class];
  std::array<MeterState, steering_class_count> meters{};
  MeterState& meter = meters[traffic_class];
  meter = {load_shared_value(packets_charged_until), load_shared_value(bytes_charged_until)};
  const SteeringVerdict verdict =
      apply_tunnel_limits(&policers.limits, meters.data(), &packet,
                          {time, /*packet_count=*/1, packet.payload_size, UINT64_MAX});
  if (verdict == verdict_accepted) {
    store_shared_value(packets_charged_until, meter.packets_charged_until);
    store_shared_value(bytes_charged_until, meter.bytes_charged_until);
  }
  return verdict;
}

}  // namespace

PortSteering::PortSteering(const Options& options, PortSteeringTable& table, PortQueue& queue,
                           PacketCounters& counters, ExceptionHandler handle_exceptions)
    : read_time_(options.read_time),
      edge_(options.edge),
      link_endpoint_(options.link_endpoint),
      port_sides_(options.port_sides),
      table_(table),
      queue_(queue),
      counters_(counters),
      handle_exceptions_(std::move(handle_exceptions)),
      unsent_flag_(queue.get_index() != 0 ? &table.add_fenced_queue() : nullptr) {}

PacketThread::InputState PortSteering::poll_frames(TimePoint current_time, bool is_stale) {
  using enum PacketThread::InputState;
  for (std::size_t count = 0; count < max_batch_count; ++count) {
    if (const std::size_t size = run_round(current_time, is_stale); size < batch_size) {
      if (std::exchange(backlog_time_, {}) >= max_backlog_time) table_.end_backlog();
      return count + size == 0 ? empty : drained;
    }
    const TimePoint round_start_time = std::exchange(current_time, read_time_());
    backlog_time_ += std::min(current_time - round_start_time, max_round_time);
  }
  return backlogged;
}

// The ports take turns, so that a flood on one delays no other by more than a batch.
std::size_t PortSteering::run_round(TimePoint current_time, bool is_stale) {
  std::shared_lock lock(table_.get_lock(), std::defer_lock);
  std::array<Frame, batch_size> storage;
  std::size_t max_size = 0;
  for (std::size_t port = 0; port < queue_.get_port_count(); ++port) {
    const std::span<const Frame> frames = queue_.receive_frames(port, storage);
    if (frames.empty()) continue;
    max_size = std::max(max_size, frames.size());
    if (is_stale) [[unlikely]] {
      queue_.drop_frames(frames, DropReason::thread_stalled);
      continue;
    }
    if (queue_.get_index() != 0 && !lock) lock.lock();
    handle_batch(port, frames, current_time);
  }
  flush_frames();
  return max_size;
}

bool PortSteering::flush_frames() {
  const bool is_flushed = queue_.flush_frames();
  if (unsent_flag_ != nullptr) unsent_flag_->store(!is_flushed, std::memory_order_release);
  return is_flushed;
}

TimePoint PortSteering::finish_iteration(TimePoint current_time) {
  return flush_frames() ? TimePoint::max() : current_time + PortQueue::flush_retry_interval;
}

PortSteering::Recipient PortSteering::find_recipient(const PlainPacket& packet,
                                                     PerEdgeSide<bool> sides) const {
  const auto is_for = [&packet](const Endpoint& endpoint) {
    return packet.destination_port == endpoint.port && packet.has_destination(endpoint.address);
  };
  if (sides[peer_side_index] && is_for(edge_.nat_t_endpoint)) return nat_t;
  if (sides[tenant_side_index] && is_for(edge_.vxlan_endpoint)) return vxlan;
  if (is_for(link_endpoint_)) return link;
  if (!sides[peer_side_index]) return kernel;
  if (edge_.accepts_raw_esp && is_for({edge_.nat_t_endpoint.address, raw_esp_port})) return nat_t;
  return is_for(edge_.ike_endpoint) ? ike : kernel;
}

bool PortSteering::charge_commitment(const SteeringPacket& packet, std::int64_t time) {
  PortSteeringTable::Tunnel& tunnel = table_.get_tunnel(packet.tunnel_index);
  const std::uint32_t side = packet.is_from_tenant;
  // Anyone can send ESP with a tunnel's SPI, so only that from its peer's address counts.
  if (get_steering_class(&packet, tunnel.peer_address) == steering_class_from_other_address)
    return false;
  if (charge_packet_meter(tunnel.charged_times[side], tunnel.own_intervals[side], time))
    return true;
  if (tunnel.shared_interval == 0) return false;
  PortSteeringTable::Network* network = table_.find_network(tunnel.vni);
  return network != nullptr &&
         charge_packet_meter(network->charged_times[side], tunnel.shared_interval, time);
}

bool PortSteering::take_backlog_allowance(TunnelIndex tunnel_index) {
  PortSteeringTable::Tunnel& tunnel = table_.get_tunnel(tunnel_index);
  const std::uint8_t number = table_.get_backlog_number();
  const std::uint16_t count = load_shared_value(tunnel.backlog_number) == number
                                  ? load_shared_value(tunnel.backlog_excess_count)
                                  : 0;
  if (count == backlog_excess_allowance) return false;
  store_shared_value(tunnel.backlog_number, number);
  store_shared_value(tunnel.backlog_excess_count, static_cast<std::uint16_t>(count + 1));
  return true;
}

bool PortSteering::steer_packet(Candidate& candidate, TimePoint current_time, Frame& output) {
  SteeringPacket& packet = candidate.packet;
  const PlainPacket& plain = candidate.plain;
  const Recipient recipient = packet.is_from_tenant != 0 ? vxlan : nat_t;
  // IKE has tunnel index zero. Keepalives and edge probes have that too, or are malformed.
  if (candidate.verdict != verdict_accepted || packet.tunnel_index == 0 ||
      packet.may_be_neighbor_request != 0) [[unlikely]] {
    defer_datagram(recipient, plain, candidate.buffer);
    return false;
  }
  const SteeringContext context{table_};
  SteeringVerdict verdict = find_packet_worker(&context, &packet);
  if (verdict != verdict_accepted) [[unlikely]] {
    drop_packet(candidate, verdict);
    return false;
  }
  PortSteeringTable::Worker& worker = table_.get_worker(packet.worker_slot);
  const std::int64_t time = to_steering_time(current_time);
  const MutableByteSpan payload(plain.ip - sizeof(SteeredHeader),
                                sizeof(SteeredHeader) + plain.ip_size);
  if (!worker.headers.can_carry(payload.size())) [[unlikely]] {
    if (relay_limiter_.take_tokens(current_time) || charge_commitment(packet, time)) {
      defer_datagram(recipient, plain, candidate.buffer);
    } else {
      drop_packet(candidate, verdict_above_fair_share);
    }
    return false;
  }
  if (table_.get_tunnel(packet.tunnel_index).has_limits) [[unlikely]] {
    verdict = apply_policers(table_.get_policers(packet.tunnel_index), packet, time);
    if (verdict != verdict_accepted) {
      drop_packet(candidate, verdict);
      return false;
    }
  }
  const bool is_committed = charge_commitment(packet, time);
  if (!is_committed && backlog_time_ >= max_backlog_time &&
      !take_backlog_allowance(packet.tunnel_index)) [[unlikely]] {
    drop_packet(candidate, verdict_above_fair_share);
    return false;
  }
  const std::uint32_t kind = recipient == vxlan ? steered_kind_tenant : steered_kind_esp;
  const std::uint32_t flags = is_committed ? 0 : steered_excess_flag;
  write_big_endian(payload.data(), kind << 24U | flags << 16U | packet.tunnel_index);
  write_big_endian(&payload[offsetof(SteeredHeader, counter)],
                   worker.take_counter(counter_ranges_[packet.worker_slot]));
  write_big_endian(&payload[offsetof(SteeredHeader, link_id)], worker.link_id);
  write_big_endian<NetworkUid>(&payload[offsetof(SteeredHeader, network_uid)], packet.network_uid);
  worker.headers.write_frame(payload, {}, output);
  output.buffer = candidate.buffer;
  return true;
}

// One packet's lookups are a chain of cache misses. Each pass starts the loads of the next.
[[gnu::flatten]] void PortSteering::handle_batch(std::size_t port, std::span<const Frame> frames,
                                                 TimePoint current_time) {
  counter_ranges_.resize(table_.get_worker_slot_count());
  const MacAddress mac_address = queue_.get_interface(port).mac_address;
  const PerEdgeSide<bool> sides = table_.is_edge_open() ? port_sides_[port] : PerEdgeSide<bool>{};
  std::size_t candidate_count = 0;
  // The new headers extend into the cache line before the frame.
  visit_received_frames(
      frames, -static_cast<std::ptrdiff_t>(cache_line_size), [&](const Frame& frame) {
        Candidate& candidate = candidates_[candidate_count];
        const ByteSpan bytes(frame.data, frame.size);
        const Recipient recipient =
            parse_plain_packet({frame.data, frame.size}, mac_address, candidate.plain)
                ? find_recipient(candidate.plain, sides)
                : kernel;
        if (recipient == kernel) [[unlikely]] {
          queue_.pass_to_kernel(port, frame,
                                has_ip_destination(bytes, edge_.nat_t_endpoint.address) ||
                                    has_ip_destination(bytes, edge_.vxlan_endpoint.address),
                                current_time);
          return;
        }
        const ByteSpan payload = candidate.plain.get_payload();
        if ((recipient != nat_t && recipient != vxlan) || payload.size() < steering_esp_header_size)
            [[unlikely]] {
          defer_datagram(recipient, candidate.plain, frame.buffer);
          return;
        }
        if (recipient == vxlan) {
          table_.prefetch_network(read_vni(payload));
        } else {
          __builtin_prefetch(
              &table_.get_tunnel(get_tunnel_index(read_big_endian<Spi>(payload.data()))));
        }
        candidate.buffer = frame.buffer;
        candidate.packet = {.source = read_steering_source(candidate.plain),
                            .size = static_cast<std::uint32_t>(payload.size()),
                            .is_from_tenant = recipient == vxlan};
        ++candidate_count;
      });
  const std::span candidates = std::span(candidates_).first(candidate_count);
  for (Candidate& candidate : candidates) {
    if (candidate.packet.is_from_tenant == 0) continue;
    candidate.network = table_.find_network(read_vni(candidate.plain.get_payload()));
    if (candidate.network != nullptr) prefetch_lines<2>(candidate.network);
  }
  for (Candidate& candidate : candidates) {
    SteeringContext context{table_, candidate.plain.get_payload(), candidate.network};
    candidate.verdict = find_packet_tunnel(&context, &candidate.packet);
    __builtin_prefetch(&table_.get_tunnel(candidate.packet.tunnel_index));
  }
  if (!candidates.empty()) has_traffic_.store(true, std::memory_order_relaxed);
  std::size_t steered_count = 0;
  std::uint64_t tenant_count = 0;
  std::uint64_t byte_count = 0;
  for (Candidate& candidate : candidates) {
    if (!steer_packet(candidate, current_time, output_frames_[steered_count])) continue;
    ++steered_count;
    tenant_count += candidate.packet.is_from_tenant;
    byte_count += candidate.packet.size;
  }
  queue_.queue_frames(std::span(output_frames_).first(steered_count));
  counters_.received_from_peers.increment(steered_count - tenant_count);
  counters_.steered_from_peers.increment(steered_count - tenant_count);
  counters_.received_from_tenants.increment(tenant_count);
  counters_.steered_from_tenants.increment(tenant_count);
  counters_.received_bytes.increment(byte_count);
  if (!dropped_frames_.empty()) {
    queue_.free_frames(dropped_frames_);
    dropped_frames_.clear();
  }
  if (!exceptions_.is_empty()) handle_exceptions_(exceptions_, current_time);
}

[[gnu::noinline]] void PortSteering::drop_packet(const Candidate& candidate,
                                                 SteeringVerdict verdict) {
  (candidate.packet.is_from_tenant != 0 ? counters_.received_from_tenants
                                        : counters_.received_from_peers)
      .increment();
  counters_.drops.count_drop(to_drop_reason(verdict));
  exceptions_.add_drop(candidate.packet, verdict);
  dropped_frames_.push_back({.buffer = candidate.buffer});
}

[[gnu::noinline]] void PortSteering::defer_datagram(Recipient recipient, const PlainPacket& packet,
                                                    FrameBuffer* buffer) {
  if (!has_valid_checksum(packet)) {
    dropped_frames_.push_back({.buffer = buffer});
    return counters_.drops.count_drop(DropReason::invalid_checksum);
  }
  const std::array endpoints{&edge_.ike_endpoint, &edge_.nat_t_endpoint, &edge_.vxlan_endpoint,
                             &link_endpoint_};
  const IpAddress& address = endpoints[static_cast<std::size_t>(recipient)]->address;
  exceptions_.add_datagram(recipient,
                           {.source = packet.get_source(),
                            .destination = {address, packet.destination_port},
                            .payload = packet.get_payload(),
                            .ds_field = get_ds_field({packet.ip, packet.ip_size})},
                           buffer);
}

}  // namespace ipsecgw
