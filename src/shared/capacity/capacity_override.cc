#include "shared/capacity/capacity_override.h"

#include "shared/capacity/capacity_settings.h"
#include "shared/common/log.h"

namespace ipsecgw {

CapacityOverride read_capacity_override(FieldReader& role_reader) {
  const auto read_bounds = [](FieldReader& reader) {
    return CapacityOverride{settings::capacity_rate.read_optional(reader),
                            settings::capacity_packet_rate.read_optional(reader)};
  };
  return role_reader.read_optional("capacity", read_bounds).value_or(CapacityOverride{});
}

LinkSettings read_link_settings(FieldReader& role_reader) {
  return {settings::link_speed.read_optional(role_reader),
          settings::shares_interfaces.read_value(role_reader)};
}

void warn_of_excessive_override(const CapacityOverride& capacity_override,
                                const proto::CostModel& cost_model, std::size_t thread_count) {
  const proto::Rate thread_rate =
      to_proto(CapacityModel(cost_model).divide_link(thread_count).get_max_rate());
  const auto check_bound = [&](std::string_view path, const std::optional<std::uint64_t>& bound,
                               std::uint64_t thread_bound) {
    if (bound.value_or(0) <= thread_count * thread_bound) return;
    log_warning(
        "{} is {}, but the calibrated value is {}, so commitments may not be delivered; to allow "
        "for a slow link, set link_speed instead",
        path, *bound, thread_count * thread_bound);
  };
  check_bound(settings::capacity_rate.path, capacity_override.bits_per_second,
              thread_rate.bits_per_second());
  check_bound(settings::capacity_packet_rate.path, capacity_override.packets_per_second,
              thread_rate.packets_per_second());
}

}  // namespace ipsecgw
