#include "load/placement_cache.h"

#include <algorithm>

namespace ipsecgw::load {

void PlacementCache::update_tunnel_nodes(std::span<const std::string> listed_node_names,
                                         const std::vector<std::string>& tunnel_nodes) {
  tunnel_nodes_.access_value([&](std::vector<std::string>& cached_nodes) {
    cached_nodes.resize(tunnel_nodes.size());
    for (std::size_t id = 0; id < tunnel_nodes.size(); ++id) {
      if (listed_node_names.empty() || !tunnel_nodes[id].empty() ||
          std::ranges::count(listed_node_names, cached_nodes[id]) > 0) {
        cached_nodes[id] = tunnel_nodes[id];
      }
    }
  });
}

void PlacementCache::forget_nodes(std::span<const std::string> node_names) {
  tunnel_nodes_.access_value([&](std::vector<std::string>& cached_nodes) {
    for (std::string& node : cached_nodes) {
      if (std::ranges::count(node_names, node) > 0) node.clear();
    }
  });
}

std::vector<std::string> PlacementCache::get_tunnel_nodes(std::size_t tunnel_count) {
  std::vector<std::string> tunnel_nodes = tunnel_nodes_.copy_value();
  tunnel_nodes.resize(tunnel_count);
  return tunnel_nodes;
}

std::set<std::string> PlacementCache::get_first_witnesses(
    const std::string& owner_name, const std::set<std::string>& current_names) {
  return first_witnesses_.access_value([&](auto& witnesses) {
    return witnesses.try_emplace(owner_name, current_names).first->second;
  });
}

}  // namespace ipsecgw::load
