#include "control_plane/placement/frontend_groups.h"

#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

// Fewer would leave a tenant too few failure domains to spread over.
constexpr std::size_t min_nodes_per_group = 4;

std::uint64_t hash_name(std::string_view name) {
  std::uint64_t hash = 0;
  for (const char character : name) hash = mix_bits(hash ^ static_cast<std::uint8_t>(character));
  return hash;
}

}  // namespace

const FrontendGroup& FrontendGroups::get_group(const std::string& name) const {
  static const FrontendGroup empty_group;
  const auto entry = groups_.find(name);
  return entry == groups_.end() ? empty_group : entry->second;
}

// Rendezvous hashing with a bound on each group's nodes.
std::vector<std::string> FrontendGroups::divide_nodes(const std::vector<OwnerId>& nodes) const {
  std::vector<std::string> groups(nodes.size());
  std::size_t frontend_count = 0;
  for (const auto& [name, group] : groups_) frontend_count += group.get_frontend_count();
  std::map<std::string, std::size_t> quotas;
  for (const auto& [name, group] : groups_) {
    if (group.get_frontend_count() == 0) continue;
    quotas[name] =
        (nodes.size() * group.get_frontend_count() + frontend_count - 1) / frontend_count;
    if (quotas[name] < min_nodes_per_group) return groups;
  }
  if (quotas.size() < 2) return groups;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto quota = std::ranges::max_element(quotas, {}, [&](const auto& entry) {
      return hash_id(nodes[index], hash_name(entry.first));
    });
    groups[index] = quota->first;
    if (--quota->second == 0) quotas.erase(quota);
  }
  return groups;
}

}  // namespace ipsecgw
