#include "control_plane/placement/frontend_scaling.h"

#include <fmt/format.h>

namespace ipsecgw {
namespace {

const FrontendRecords::value_type* find_group_member(const FrontendGroup& group,
                                                     const std::string& name) {
  for (const auto& member : group.get_frontends()) {
    if (member.second.name() == name) return &member;
  }
  return nullptr;
}

}  // namespace

std::vector<std::string> list_scaled_frontend_names(const PoolOptions& options) {
  std::vector<std::string> names;
  while (names.size() < options.max_frontend_count) {
    names.push_back(fmt::format("frontend-{}", options.first_frontend_number + names.size()));
  }
  return names;
}

const FrontendGroup* find_scaled_group(const FrontendGroups& groups, const PoolOptions& options) {
  for (const std::string& name : list_scaled_frontend_names(options)) {
    for (const auto& [group_name, group] : groups.get_groups()) {
      if (find_group_member(group, name) != nullptr) return &group;
    }
  }
  return nullptr;
}

std::vector<std::string> select_surplus_frontends(FrontendGroup group,
                                                  std::vector<std::string> names, std::size_t count,
                                                  std::size_t min_active_count) {
  std::erase_if(names, [&](const auto& name) { return find_group_member(group, name) == nullptr; });
  std::ranges::reverse(names);
  std::stable_partition(names.begin(), names.end(), [&](const std::string& name) {
    return group.is_withdrawn(find_group_member(group, name)->first);
  });
  std::vector<std::string> surplus_names;
  for (const std::string& name : names) {
    if (surplus_names.size() == count) break;
    FrontendGroup remaining = group;
    remaining.remove_frontend(find_group_member(group, name)->second);
    if (remaining.get_frontend_count() - remaining.get_withdrawn_count() < min_active_count ||
        !remaining.holds_commitments()) {
      continue;
    }
    group = std::move(remaining);
    surplus_names.push_back(name);
  }
  return surplus_names;
}

}  // namespace ipsecgw
