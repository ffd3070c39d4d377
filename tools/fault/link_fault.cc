#include "fault/link_fault.h"

#include <fmt/format.h>
#include <net/if.h>
#include <nftables/libnftables.h>

#include <atomic>
#include <mutex>

#include "fault/delay_line.h"
#include "fault/process_wrapper.h"
#include "management/local_cluster/network_namespace.h"

namespace ipsecgw::fault {
namespace {

using Processes = std::span<const LocalProcess>;

// Forwards to a device that does not exist. A drop on output would be reported to the sender.
constexpr std::string_view discard_statement = "fwd to 2147483647";

// Marks each TCP connection with the group of its client. Its server is known by the port.
std::string make_marking_table() {
  std::string marks;  // nftables converts between the two types only through a map.
  for (gid_t id = first_group_id; id <= last_group_id; ++id) marks += fmt::format("{0} : {0},", id);
  return fmt::format(R"(table ip clients {{
    chain datagrams {{
      type filter hook output priority raw
      meta l4proto udp notrack
    }}
    chain connections {{
      type filter hook output priority filter
      tcp flags & (syn | ack) == syn ct mark set meta skgid map {{{0}}}
    }}
    chain machine_datagrams {{
      type filter hook prerouting priority raw
      meta l4proto udp notrack
    }}
    chain machine_connections {{
      type filter hook prerouting priority mangle
      iif != lo tcp flags & (syn | ack) == syn ct mark set ip id map {{{0}}}
    }}
  }})",
                     marks);
}

Expected<void> run_nftables(const std::string& commands) {
  static std::mutex mutex;  // libnftables has global state.
  const std::scoped_lock lock(mutex);
  const std::unique_ptr<nft_ctx, decltype(&nft_ctx_free)> context(nft_ctx_new(NFT_CTX_DEFAULT),
                                                                  nft_ctx_free);
  nft_ctx_buffer_error(context.get());
  if (nft_run_cmd_from_buffer(context.get(), commands.c_str()) == 0) return {};
  return make_error(ErrorCode::internal, "nftables: {}", nft_ctx_get_error_buffer(context.get()));
}

std::string make_table_name() {
  static std::atomic<unsigned> table_count = 0;
  return fmt::format("fault{}_{}", getpid(), ++table_count);
}

// Routes what this namespace sends to machines through a veth pair back into it, and only then to
// them. A packet that a steering program redirects straight to a link passes no netfilter hook.
Expected<void> insert_router_hop() {
  RETURN_IF_ERROR(run_ip_commands(R"(
      link add hop0 mtu 65535 type veth peer hop1 mtu 65535 address 02:00:00:00:00:01
      address add 127.16.255.1 dev hop0
      address add 127.16.255.2 dev hop1
      link set hop0 up
      link set hop1 up
      neighbor add 169.254.0.1 lladdr 02:00:00:00:00:01 dev hop0
      route add 127.128.0.0/10 via 169.254.0.1 dev hop0 onlink src 127.16.255.1 table 1
      rule add priority 1 iif lo table 1
      rule add priority 2 table local
      rule delete priority 0)"));
  for (const std::string name :
       {"hop0/route_localnet", "hop1/route_localnet", "hop1/accept_local", "hop1/forwarding"}) {
    RETURN_IF_ERROR(set_network_sysctl("ipv4/conf/" + name, 1));
  }
  for (const std::string link : {"all", "default", "hop1"}) {
    RETURN_IF_ERROR(set_network_sysctl("ipv4/conf/" + link + "/rp_filter", 0));
  }
  return {};
}

// The values by which nftables recognizes some processes, each as an anonymous set.
struct ProcessSets {
  std::string data_addresses;
  std::string server_ports;
  std::string group_ids;
};

ProcessSets make_process_sets(Processes processes) {
  const auto format_set = [&](auto format_element) {
    std::string elements;
    for (const LocalProcess& process : processes) elements += format_element(process) + ',';
    return '{' + elements + '}';
  };
  return {format_set([](const LocalProcess& process) { return process.data_address.to_string(); }),
          format_set([](const LocalProcess& process) {
            return fmt::format("{}", fmt::join(process.server_ports, ","));
          }),
          format_set([](const auto& process) { return std::to_string(get_group_id(process)); })};
}

// Returns a rule that applies statement to a random share of the packets that match.
std::string make_rule(std::string_view match, double ratio, std::string_view statement) {
  constexpr int resolution = 1'000'000;
  const std::int64_t count = std::llround(ratio * resolution);
  if (count == 0) return "";
  return fmt::format("{} numgen random mod {} <= {} {}\n", match, resolution, count - 1, statement);
}

// One direction of a fault.
struct LinkSet {
  Processes senders;
  Processes receivers;
};

bool contains_process(Processes processes, const LocalProcess& process) {
  return std::ranges::count(processes, process.name, &LocalProcess::name) > 0;
}

std::vector<LinkSet> list_link_sets(LinkDirection direction, Processes processes, Processes peers) {
  if (direction == LinkDirection::receive) return {{peers, processes}};
  // Among one set of processes, one direction covers every link.
  if (direction == LinkDirection::send ||
      std::ranges::equal(processes, peers, {}, &LocalProcess::name, &LocalProcess::name)) {
    return {{processes, peers}};
  }
  return {{processes, peers}, {peers, processes}};
}

std::string make_control_rules(const LinkFault& fault, const LinkSet& links) {
  if (fault.traffic == LinkTraffic::data) return "";
  const ProcessSets senders = make_process_sets(links.senders);
  const ProcessSets receivers = make_process_sets(links.receivers);
  return make_rule(fmt::format("ct direction original ct mark {} tcp dport {}", senders.group_ids,
                               receivers.server_ports),
                   fault.impairment.loss_ratio, "drop") +
         make_rule(fmt::format("ct direction reply ct mark {} tcp sport {}", receivers.group_ids,
                               senders.server_ports),
                   fault.impairment.loss_ratio, "drop");
}

// delay_line may be null if fault neither duplicates nor reorders.
std::string make_data_rules(const LinkFault& fault, const LinkSet& links,
                            const DelayLine* delay_line) {
  if (fault.traffic == LinkTraffic::control) return "";
  const Impairment& impairment = fault.impairment;
  const std::string match =
      fmt::format("ip protocol udp ip saddr {} ip daddr {} meta mark != {}",
                  make_process_sets(links.senders).data_addresses,
                  make_process_sets(links.receivers).data_addresses, DelayLine::output_mark);
  std::string rules = make_rule(match, impairment.loss_ratio, discard_statement);
  if (delay_line == nullptr) return rules;
  const std::string& device = delay_line->get_device_name();
  return rules + make_rule(match, impairment.duplication_ratio, "dup to " + device) +
         make_rule(match, impairment.reordering_ratio, "fwd to " + device);
}

std::string make_edge_rules(const LinkFault& fault, const LinkSet& links, Processes all_processes) {
  std::set<std::string> edge_links;
  for (const LocalProcess& process : links.senders) {
    if (process.machine) edge_links.insert(process.machine->edge_link);
  }
  for (const LocalProcess& process : all_processes) {
    if (process.role == ProcessRole::frontend && !contains_process(links.receivers, process)) {
      return "";
    }
    if (process.machine && !contains_process(links.senders, process)) {
      edge_links.erase(process.machine->edge_link);
    }
  }
  if (fault.traffic == LinkTraffic::control || edge_links.empty()) return "";
  return make_rule(fmt::format("iif {{{}}}", fmt::join(edge_links, ",")),
                   fault.impairment.loss_ratio, "drop");
}

// A datagram from a machine to a process of this namespace leaves through no device.
std::string make_ingress_chains(const LinkFault& fault, std::span<const LinkSet> link_sets,
                                const std::set<std::string>& devices, const DelayLine* delay_line) {
  std::string chains = "chain local_links {\n";
  for (const LinkSet& links : link_sets) {
    std::vector<LocalProcess> receivers;
    std::ranges::copy_if(links.receivers, std::back_inserter(receivers),
                         [](const LocalProcess& process) { return !process.machine; });
    if (!receivers.empty())
      chains += make_data_rules(fault, {links.senders, receivers}, delay_line);
  }
  chains += "}\n";
  for (const std::string& device : devices) {
    if (device == "lo") continue;
    chains += fmt::format(
        "chain from_{0} {{ type filter hook ingress device {0} priority filter; jump local_links; "
        "}}\n",
        device);
  }
  return chains;
}

// Applies fault to the datagrams that leave through devices of the calling thread's namespace. A
// node's receive program takes them before any hook of the receiver.
Expected<Repair> impair_devices(const LinkFault& fault, std::span<const LinkSet> link_sets,
                                const std::set<std::string>& devices, const std::string& table) {
  std::shared_ptr<DelayLine> delay_line;
  if (fault.impairment.duplication_ratio > 0 || fault.impairment.reordering_ratio > 0) {
    ASSIGN_OR_RETURN(delay_line, DelayLine::start(fault.impairment.reordering_delay));
  }
  std::string chains = "chain links {\n";
  for (const LinkSet& links : link_sets) chains += make_data_rules(fault, links, delay_line.get());
  chains += "}\n";
  for (const std::string& device : devices) {
    chains += fmt::format(
        "chain {0} {{ type filter hook egress device {0} priority filter; jump links; }}\n",
        device);
  }
  chains += make_ingress_chains(fault, link_sets, devices, delay_line.get());
  RETURN_IF_ERROR(run_nftables(fmt::format("table netdev {} {{\n{}}}", table, chains)));
  return Repair([table, delay_line] { return run_nftables("delete table netdev " + table); });
}

// Applies fault to TCP connections, whose servers are all in this namespace, and to edge links.
Expected<Repair> impair_router(const LinkFault& fault, std::span<const LinkSet> link_sets,
                               Processes all_processes, const std::string& table) {
  std::string rules;
  for (const LinkSet& links : link_sets) {
    rules += make_control_rules(fault, links) + make_edge_rules(fault, links, all_processes);
  }
  RETURN_IF_ERROR(run_nftables(fmt::format(
      "table ip {} {{\nchain links {{\ntype filter hook prerouting priority filter\n{}}}\n}}",
      table, rules)));
  return Repair([table] { return run_nftables("delete table ip " + table); });
}

// Applies fault to the datagrams between the processes of one machine, which never leave it.
Expected<Repair> impair_machine(const LinkFault& fault, std::span<const LinkSet> link_sets,
                                const std::filesystem::path& network_namespace,
                                const std::string& table) {
  Repair repair;
  RETURN_IF_ERROR(run_in_network_namespace(network_namespace, [&]() -> Expected<void> {
    ASSIGN_OR_RETURN(repair, impair_devices(fault, link_sets, {"lo"}, table));
    return {};
  }));
  return Repair([=] { return run_in_network_namespace(network_namespace, repair); });
}

}  // namespace

Expected<void> prepare_link_faults() {
  RETURN_IF_ERROR(insert_router_hop());
  return run_nftables(make_marking_table());
}

Expected<Repair> inject_link_fault(const LocalCluster& cluster, const LinkFault& fault,
                                   Processes processes, Processes peers) {
  const std::string table = make_table_name();
  const std::vector<LinkSet> link_sets = list_link_sets(fault.direction, processes, peers);
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> all_processes, cluster.list_processes());

  std::set<std::string> devices{"lo"};
  std::set<std::filesystem::path> shared_namespaces;
  for (const LocalProcess& process : all_processes) {
    if (process.machine &&
        (contains_process(processes, process) || contains_process(peers, process)) &&
        !devices.insert(process.machine->internal_link).second) {
      shared_namespaces.insert(process.machine->network_namespace);
    }
  }
  std::vector<Repair> repairs;
  ASSIGN_OR_RETURN(repairs.emplace_back(), impair_devices(fault, link_sets, devices, table));
  ASSIGN_OR_RETURN(repairs.emplace_back(), impair_router(fault, link_sets, all_processes, table));
  for (const std::filesystem::path& path : shared_namespaces) {
    ASSIGN_OR_RETURN(repairs.emplace_back(), impair_machine(fault, link_sets, path, table));
  }
  return Repair([repairs]() -> Expected<void> {
    for (const Repair& repair : repairs) RETURN_IF_ERROR(repair());
    return {};
  });
}

Expected<Repair> delay_interface(const std::string& name, Duration delay) {
  if (if_nametoindex(name.c_str()) == 0) return make_system_error("find the interface " + name);
  ASSIGN_OR_RETURN(const std::shared_ptr<DelayLine> delay_line, DelayLine::start(delay));
  const std::string table = "table netdev " + make_table_name();
  RETURN_IF_ERROR(run_nftables(fmt::format(R"({} {{
    chain output {{
      type filter hook egress device "{}" priority filter
      meta protocol ip meta mark != {} fwd to {}
    }}
  }})",
                                           table, name, DelayLine::output_mark,
                                           delay_line->get_device_name())));
  return Repair([table, delay_line] { return run_nftables("delete " + table); });
}

}  // namespace ipsecgw::fault
