#include "data_plane/steering/packet_steering.h"

#include <cstring>

#include "data_plane/rate_control/rate_meter.h"
#include "data_plane/steering/steering_function.h"

struct SteeringContext {
  const ipsecgw::SteeringTable& table;
  ipsecgw::ByteSpan payload;
  const ipsecgw::TenantNetwork* network = nullptr;
};

IPSECGW_STEERING_INLINE int read_packet_bytes(const SteeringContext* context, __u32 offset,
                                              void* output, __u32 size) {
  if (offset + size > context->payload.size()) return 0;
  std::memcpy(output, &context->payload[offset], size);
  return 1;
}

IPSECGW_STEERING_INLINE const NetworkEntry* find_network_entry(SteeringContext* context,
                                                               __u32 vni) {
  context->network = context->table.find_network(vni);
  return context->network != nullptr ? &context->network->get_entry() : nullptr;
}

IPSECGW_STEERING_INLINE const NetworkValue* find_network_value(const SteeringContext* context,
                                                               const NetworkKey* key) {
  return context->network->find_value(*key);
}

IPSECGW_STEERING_INLINE __u32 get_tunnel_target(const SteeringContext* context,
                                                __u32 tunnel_index) {
  return context->table.get_workers().get_target(tunnel_index);
}

IPSECGW_STEERING_INLINE __u64 get_tunnel_network_uid(const SteeringContext* context,
                                                     __u32 tunnel_index) {
  return context->table.get_network_uid(tunnel_index);
}

IPSECGW_STEERING_INLINE int is_worker_live(const SteeringContext* context, __u32 slot) {
  return context->table.get_workers().is_live(slot);
}

namespace ipsecgw {

static_assert(steering_spi_slot_bits == spi_slot_bits);
static_assert(std::chrono::nanoseconds(steering_burst_nanoseconds) == rate_burst_duration);

SteeringVerdict select_tunnel(const SteeringTable& table, ByteSpan payload,
                              SteeringPacket& packet) {
  SteeringContext context{table, payload};
  return find_packet_tunnel(&context, &packet);
}

SteeringVerdict select_worker(const SteeringTable& table, SteeringPacket& packet) {
  const SteeringContext context{table};
  return find_packet_worker(&context, &packet);
}

SteeringVerdict police_packet(const TunnelLimits& limits,
                              std::span<MeterState, steering_class_count> meters,
                              const SteeringPacket& packet, TimePoint time) {
  return apply_tunnel_limits(&limits, meters.data(), &packet,
                             {to_steering_time(time), /*packet_count=*/1, packet.payload_size,
                              /*max_nanoseconds=*/UINT64_MAX});
}

}  // namespace ipsecgw
