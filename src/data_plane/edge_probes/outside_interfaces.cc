#include "data_plane/edge_probes/outside_interfaces.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <net/if.h>

#include "data_plane/packet_io/routing/network_interface.h"
#include "shared/common/field_reader.h"

namespace ipsecgw {

OutsideInterfaces read_outside_interfaces(FieldReader& reader, std::string_view role_name,
                                          std::string_view condition) {
  OutsideInterfaces interfaces;
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    const std::string_view field_name = interface_field_names[index];
    std::vector<std::string>& names = interfaces[index];
    for (const std::string& element : reader.read_optional_list(field_name, parse_string)) {
      for (const auto name : absl::StrSplit(element, absl::ByAnyChar(", "), absl::SkipEmpty())) {
        names.emplace_back(name);
      }
    }
    if (names.size() > max_outside_interface_count) {
      reader.reject_field(field_name, fmt::format("expected at most {} interfaces, got {}",
                                                  max_outside_interface_count, names.size()));
    } else if (names.empty() && !condition.empty()) {
      reader.reject_field(
          field_name,
          fmt::format("is required with {}: add `peer_interfaces: NAME` and `tenant_interfaces: "
                      "NAME`, the machine's interfaces toward devices and toward VTEPs, to the "
                      "inventory's section `{}` or to the role file",
                      condition, role_name));
    }
  }
  return interfaces;
}

Expected<void> check_outside_interfaces(const OutsideInterfaces& interfaces,
                                        std::size_t underlay_mtu) {
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    for (const std::string& name : interfaces[index]) {
      if (if_nametoindex(name.c_str()) != 0) continue;
      return make_system_error(
          fmt::format("find interface '{}' of {}", name, interface_field_names[index]));
    }
  }
  for (const std::string& name : interfaces[tenant_side_index]) {
    const Expected<NetworkInterface> interface = NetworkInterface::read(name);
    if (!interface || interface->mtu >= underlay_mtu) continue;
    return make_field_error(ErrorCode::failed_precondition, "underlay_mtu",
                            "expected at most {}, the MTU of '{}' in tenant_interfaces, got {}",
                            interface->mtu, name, underlay_mtu);
  }
  return {};
}

std::string find_interface_problem(const OutsideInterfaces& interfaces) {
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    const std::vector<std::string>& names = interfaces[index];
    if (!names.empty() && std::ranges::none_of(names, has_carrier)) {
      return fmt::format("none of {} ({}) has a carrier", interface_field_names[index],
                         fmt::join(names, ", "));
    }
  }
  return "";
}

}  // namespace ipsecgw
