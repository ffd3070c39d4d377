#include "shared/capacity/capacity_override.h"

#include "shared/common/field_reader.h"
#include "shared/common/units.h"

namespace ipsecgw {

CapacityOverride read_capacity_override(FieldReader& role_reader) {
  const auto read_bounds = [](FieldReader& reader) {
    return CapacityOverride{reader.read_optional("rate", parse_bit_rate),
                            reader.read_optional("packet_rate", parse_packet_rate)};
  };
  return role_reader.read_optional("capacity", read_bounds).value_or(CapacityOverride{});
}

}  // namespace ipsecgw
