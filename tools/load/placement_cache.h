#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "load/concurrency.h"

namespace ipsecgw::load {

// What a run has learned about placement, for selecting targets while the API is unavailable.
// Thread-safe.
class PlacementCache {
 public:
  // Takes the arguments and the result of GatewayApi::list_tunnel_nodes().
  void update_tunnel_nodes(std::span<const std::string> listed_node_names,
                           const std::vector<std::string>& tunnel_nodes);
  // The tunnels of these nodes fail over, so their nodes are unknown until the next update.
  void forget_nodes(std::span<const std::string> node_names);
  // Returns tunnel_count node names by TunnelId. A name is empty if it is unknown.
  [[nodiscard]] std::vector<std::string> get_tunnel_nodes(std::size_t tunnel_count);

  // Returns current_names of the first call for owner_name.
  [[nodiscard]] std::set<std::string> get_first_witnesses(
      const std::string& owner_name, const std::set<std::string>& current_names);

 private:
  Synchronized<std::vector<std::string>> tunnel_nodes_;
  Synchronized<std::map<std::string, std::set<std::string>>> first_witnesses_;
};

}  // namespace ipsecgw::load
