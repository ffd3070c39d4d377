#include "management/cluster_layout/process_role.h"

#include "shared/common/field_reader.h"

namespace ipsecgw {
namespace {

constexpr std::array<std::string_view, 4> role_names{"store", "controller", "frontend", "node"};

}  // namespace

std::string_view get_process_role_name(ProcessRole role) {
  return role_names.at(static_cast<std::size_t>(role));
}

Expected<ProcessRole> parse_process_role(std::string_view text) {
  return EnumParser<ProcessRole>{{role_names.begin(), role_names.end()}}(text);
}

}  // namespace ipsecgw
