// Which network interfaces carry the frames of which others: VLANs, bonds, bridges and the like.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>
#include <vector>

struct nlmsghdr;

namespace ipsecgw {

// Each method treats an unknown name as that of a port: an interface with none below it.
class LinkTopology {
 public:
  // Reads the calling thread's network namespace. It can wait seconds for the RTNL lock.
  [[nodiscard]] static LinkTopology read();

  // message is an RTM_NEWLINK from the kernel.
  void add_link(const nlmsghdr& message);

  // Returns the interfaces each of which may carry all the traffic of name, including name. It has
  // no member of a bond that spreads flows, because that bond's speed is the sum of its members'.
  [[nodiscard]] std::set<std::string> list_bottlenecks(const std::string& name) const;
  [[nodiscard]] std::set<std::string> list_ports(const std::string& name) const;
  // Returns the number of queues over which the input of name is always spread.
  [[nodiscard]] unsigned count_receive_queues(
      const std::string& name,
      absl::FunctionRef<unsigned(const std::string& port)> count_port_queues) const;
  // Whether name is a bond or a team, or is above one.
  [[nodiscard]] bool uses_bond(const std::string& name) const;

 private:
  struct Link {
    std::string name;
    std::string kind;      // Empty for a network card.
    int parent_index = 0;  // Of a VLAN or the like, if the parent is in this namespace.
    int master_index = 0;
    bool spreads_flows = false;
  };

  [[nodiscard]] std::pair<int, Link> find_link(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> list_lower_links(const std::string& name) const;

  std::map<int, Link> links_;  // By index.
};

}  // namespace ipsecgw
