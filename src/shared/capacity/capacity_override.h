// The `capacity` field of a role file, and how it combines with the calibration.
#pragma once

#include <optional>

#include "shared/capacity/capacity_model.h"

namespace ipsecgw {

class FieldReader;

// Upper bounds on the sums of the commitments of a whole process.
struct CapacityOverride {
  std::optional<std::uint64_t> bits_per_second;     // rate
  std::optional<std::uint64_t> packets_per_second;  // packet_rate
};

// What the operator knows about the interfaces, and the kernel does not.
struct LinkSettings {
  std::optional<std::uint64_t> max_bits_per_second;  // link_speed
  bool shares_interfaces = false;
};

[[nodiscard]] CapacityOverride read_capacity_override(FieldReader& role_reader);
[[nodiscard]] LinkSettings read_link_settings(FieldReader& role_reader);

// Logs each bound that exceeds what thread_count threads with cost_model carry.
void warn_of_excessive_override(const CapacityOverride& capacity_override,
                                const proto::CostModel& cost_model, std::size_t thread_count);

// Sets the capacity of a NodeDescriptor or FrontendRecord. An override replaces the cost model by
// one bound per dimension, and the calibration supplies the bound that it omits.
template <typename Record>
void advertise_capacity(const proto::CostModel& cost_model, std::size_t thread_count,
                        const CapacityOverride& capacity_override, Record& record) {
  const proto::Rate thread_rate =
      to_proto(CapacityModel(cost_model).divide_link(thread_count).get_max_rate());
  const auto& [bit_rate, packet_rate] = capacity_override;
  proto::Rate& capacity = *record.mutable_capacity();
  capacity.set_bits_per_second(bit_rate.value_or(thread_count * thread_rate.bits_per_second()));
  capacity.set_packets_per_second(
      packet_rate.value_or(thread_count * thread_rate.packets_per_second()));
  if (!bit_rate && !packet_rate) *record.mutable_cost_model() = cost_model;
}

}  // namespace ipsecgw
