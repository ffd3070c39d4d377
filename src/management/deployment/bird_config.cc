#include "management/deployment/bird_config.h"

#include <fmt/format.h>

namespace ipsecgw {
namespace {

constexpr std::string_view common_format = R"(# Generated. Make changes in the inventory.
log syslog {{ warning, error, remote }};
router id {};

protocol device {{}}

protocol bfd {{
  interface "*" {{ interval 100 ms; multiplier 5; }};
}}
)";

constexpr std::string_view side_format = R"(
{family} table {side}_table;

# ipsecgw-announce.service enables it while a front end is healthy.
protocol static ipsecgw_{side} {{
  disabled;
  {family} {{ table {side}_table; }};
  route {address}/{bit_count} blackhole;
}}

template bgp {side}_router {{
  local as {local_as};
  direct;
  bfd;
  graceful restart off;
  connect delay time 1;
  connect retry time 5;
  error wait time 1, 5;
  {family} {{ table {side}_table; import none; export all; next hop self; }};
}}

)";

// Each side has its own table, so that routers toward the Internet never learn vxlan_address.
std::string format_side(std::string_view side, const IpAddress& address,
                        const std::vector<IpAddress>& routers, const BgpSessions& bgp) {
  std::string text = fmt::format(
      side_format, fmt::arg("side", side), fmt::arg("family", address.is_ipv4() ? "ipv4" : "ipv6"),
      fmt::arg("address", address.to_string()), fmt::arg("bit_count", address.get_bit_count()),
      fmt::arg("local_as", bgp.local_as));
  for (std::size_t index = 0; index < routers.size(); ++index) {
    text += fmt::format("protocol bgp {0}_router_{1} from {0}_router {{ neighbor {2} as {3}; }}\n",
                        side, index + 1, routers[index].to_string(), bgp.router_as);
  }
  return text;
}

}  // namespace

std::string make_bird_config(const InventoryMachine& machine) {
  const InventoryGroup& group = machine.frontend_group.value();
  const IpAddress router_id =
      IpAddress::read_ipv4(machine.address.get_bytes().last<IpAddress::ipv4_size>().data());
  return fmt::format(common_format, router_id.to_string()) +
         format_side("peer", group.gateway_address, group.bgp.peer_routers, group.bgp) +
         format_side("tenant", group.vxlan_address, group.bgp.tenant_routers, group.bgp);
}

bool is_generated_bird_config(std::string_view text) {
  return text.starts_with(common_format.substr(0, common_format.find('\n')));
}

}  // namespace ipsecgw
