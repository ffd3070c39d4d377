#include "data_plane/packet_io/routing/link_topology.h"

#include <net/if.h>
// After net/if.h, which cannot follow the linux/if.h that this includes.
#include <linux/if_bonding.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <numeric>

#include "data_plane/packet_io/routing/netlink_dump.h"

namespace ipsecgw {
namespace {

// IFLA_LINK also names the peer of a veth interface, and the underlay of a tunnel.
bool has_parent(std::string_view kind) {
  constexpr std::array<std::string_view, 7> kinds{"vlan",   "macvlan", "macvtap", "ipvlan",
                                                  "ipvtap", "macsec",  "dsa"};
  return std::ranges::count(kinds, kind) != 0;
}

bool is_spreading_mode(std::uint8_t bond_mode) {
  return bond_mode == BOND_MODE_ROUNDROBIN || bond_mode == BOND_MODE_XOR ||
         bond_mode == BOND_MODE_8023AD;
}

}  // namespace

LinkTopology LinkTopology::read() {
  LinkTopology topology;
  dump_netlink_table(RTM_GETLINK, sizeof(ifinfomsg),
                     [&](const nlmsghdr& message) { topology.add_link(message); });
  return topology;
}

void LinkTopology::add_link(const nlmsghdr& message) {
  const ByteSpan attributes = get_attributes(message, sizeof(ifinfomsg));
  const ByteSpan info = find_attribute(attributes, IFLA_LINKINFO);
  Link link{.name = read_text_attribute(attributes, IFLA_IFNAME),
            .kind = read_text_attribute(info, IFLA_INFO_KIND),
            .master_index = read_attribute<int>(attributes, IFLA_MASTER)};
  if (has_parent(link.kind) && find_attribute(attributes, IFLA_LINK_NETNSID).empty()) {
    link.parent_index = read_attribute<int>(attributes, IFLA_LINK);
  }
  link.spreads_flows =
      link.kind == "bond" && is_spreading_mode(read_attribute<std::uint8_t>(
                                 find_attribute(info, IFLA_INFO_DATA), IFLA_BOND_MODE));
  links_[static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&message))->ifi_index] = link;
}

std::pair<int, LinkTopology::Link> LinkTopology::find_link(const std::string& name) const {
  for (const auto& [index, link] : links_) {
    if (link.name == name) return {index, link};
  }
  return {-1, {name}};
}

// The kernel allows no cycle among them.
std::vector<std::string> LinkTopology::list_lower_links(const std::string& name) const {
  const auto [index, link] = find_link(name);
  std::vector<std::string> names;
  for (const auto& [other_index, other] : links_) {
    // These ports of a bridge lead to containers and virtual machines.
    const bool is_local_port =
        link.kind == "bridge" && (other.kind == "veth" || other.kind == "tun");
    if (other_index == link.parent_index || (other.master_index == index && !is_local_port)) {
      names.push_back(other.name);
    }
  }
  return names;
}

std::set<std::string> LinkTopology::list_bottlenecks(const std::string& name) const {
  std::set<std::string> names{name};
  if (find_link(name).second.spreads_flows) return names;
  for (const std::string& lower : list_lower_links(name)) names.merge(list_bottlenecks(lower));
  return names;
}

std::set<std::string> LinkTopology::list_ports(const std::string& name) const {
  std::set<std::string> ports;
  for (const std::string& lower : list_lower_links(name)) ports.merge(list_ports(lower));
  return ports.empty() ? std::set{name} : ports;
}

unsigned LinkTopology::count_receive_queues(
    const std::string& name,
    absl::FunctionRef<unsigned(const std::string& port)> count_port_queues) const {
  std::vector<unsigned> counts;
  for (const std::string& lower : list_lower_links(name)) {
    counts.push_back(count_receive_queues(lower, count_port_queues));
  }
  if (counts.empty()) return count_port_queues(name);
  return find_link(name).second.spreads_flows ? std::accumulate(counts.begin(), counts.end(), 0U)
                                              : std::ranges::min(counts);
}

bool LinkTopology::uses_bond(const std::string& name) const {
  const auto [index, link] = find_link(name);
  return link.kind == "bond" || link.kind == "team" ||
         std::ranges::any_of(list_lower_links(name),
                             [this](const std::string& lower) { return uses_bond(lower); });
}

}  // namespace ipsecgw
