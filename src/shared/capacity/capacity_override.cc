#include "shared/capacity/capacity_override.h"

#include "shared/capacity/capacity_settings.h"

namespace ipsecgw {

CapacityOverride read_capacity_override(FieldReader& role_reader) {
  const auto read_bounds = [](FieldReader& reader) {
    return CapacityOverride{settings::capacity_rate.read_optional(reader),
                            settings::capacity_packet_rate.read_optional(reader)};
  };
  return role_reader.read_optional("capacity", read_bounds).value_or(CapacityOverride{});
}

}  // namespace ipsecgw
