#include "management/local_cluster/manifest.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "shared/common/random.h"

namespace ipsecgw {
namespace {

namespace ip = boost::asio::ip;

constexpr std::uint32_t store_member_count = 3;
constexpr std::uint16_t port_block_size = 3;
constexpr std::uint16_t min_port = 20000;
constexpr std::uint16_t first_ephemeral_port = 32768;

template <typename Protocol>
boost::system::error_code probe_endpoint(const Endpoint& endpoint) {
  const typename Protocol::endpoint local(ip::make_address(endpoint.address.to_string()),
                                          endpoint.port);
  boost::asio::io_context context;
  typename Protocol::socket socket(context);
  boost::system::error_code error;
  socket.open(local.protocol(), error);
  if (!error) socket.bind(local, error);
  return error;
}

// Returns the first port of a free block. Only a wildcard socket can occupy a port of address.
Expected<std::uint16_t> find_port_block(const IpAddress& address, std::uint16_t first_port) {
  for (std::uint16_t port = first_port; port < first_ephemeral_port; ++port) {
    if (probe_endpoint<ip::tcp>({address, port}) || probe_endpoint<ip::udp>({address, port})) {
      first_port = port + 1;
    } else if (port + 1 == first_port + port_block_size) {
      return first_port;
    }
  }
  return make_error(ErrorCode::resource_exhausted,
                    "cannot bind a port below {} on {}; check that the loopback interface is up",
                    first_ephemeral_port, address.to_string());
}

// Returns the first host address of a random /29 in 127.192.0.0/10.
IpAddress generate_internal_address() {
  std::array<std::uint8_t, IpAddress::ipv4_size> bytes{};
  const std::uint32_t random_bits = SecureRandom().generate_integer<std::uint32_t>() & 0x003ffff8U;
  write_big_endian(bytes.data(), 0x7fc00001U | random_bits);
  return IpAddress::read_ipv4(bytes.data());
}

IpAddress offset_address(const IpAddress& address, std::uint32_t offset) {
  std::array<std::uint8_t, IpAddress::ipv4_size> bytes{};
  write_big_endian(bytes.data(),
                   read_big_endian<std::uint32_t>(address.get_bytes().data()) + offset);
  return IpAddress::read_ipv4(bytes.data());
}

// Clusters can share these loopback addresses, because the kernel chooses the ports on them.
IpPrefix get_shared_data_prefix() { return IpPrefix::parse("127.16.0.0/14").value(); }

}  // namespace

std::string ProcessRecord::get_name() const {
  return fmt::format("{}-{}", get_process_role_name(role), number);
}

bool ProcessRecord::is_running() const { return ipsecgw::is_running(identity); }

Expected<Manifest> Manifest::create() {
  Manifest manifest{.internal_address = generate_internal_address()};
  ASSIGN_OR_RETURN(manifest.first_edge_port, find_port_block(manifest.internal_address, min_port));
  return manifest;
}

Expected<void> Manifest::apply_options(const LocalClusterOptions& new_options) {
  options = new_options;
  std::uint16_t last_block = first_edge_port;
  for (const ProcessRecord& process : processes) {
    last_block = std::max(last_block, process.first_port);
  }
  std::vector<ProcessRecord> new_processes;
  const std::uint32_t node_count =
      std::max(options.node_count, options.get_pool_options().max_node_count);
  for (const auto& [role, count] :
       {std::pair{ProcessRole::store, store_member_count},
        {ProcessRole::controller, options.controller_count},
        {ProcessRole::frontend,
         options.has_frontend_per_node()
             ? node_count
             : std::max(options.frontend_count, options.get_pool_options().max_frontend_count)},
        {ProcessRole::node, node_count}}) {
    for (std::uint32_t number = 1; number <= count; ++number) {
      ProcessRecord& process = new_processes.emplace_back(ProcessRecord{role, number});
      if (const auto existing_process = find_process(process.get_name())) {
        process = **existing_process;
        continue;
      }
      ASSIGN_OR_RETURN(last_block, find_port_block(internal_address, last_block + port_block_size));
      process.first_port = last_block;
    }
  }
  processes = std::move(new_processes);
  return {};
}

Expected<ProcessRecord*> Manifest::find_process(std::string_view name) {
  for (ProcessRecord& process : processes) {
    if (process.get_name() == name) return &process;
  }
  return make_error(ErrorCode::not_found, "the local cluster has no process '{}'", name);
}

std::string Manifest::get_failure_domain(const ProcessRecord& process) const {
  if (options.zone_count)
    return fmt::format("zone-{}", (process.number - 1) % *options.zone_count + 1);
  const std::optional<std::uint32_t> machine_number = get_machine_number(process);
  const std::uint32_t number = process.role == ProcessRole::frontend && machine_number
                                   ? *machine_number
                                   : options.get_machine_number(process.number);
  if (options.machine_count) return fmt::format("machine-{}", number);
  if (process.role != ProcessRole::node && !machine_number) return process.get_name();
  return fmt::format("{}-{}", options.nodes_per_failure_domain > 1 ? "domain" : "node", number);
}

std::string Manifest::get_rack(const ProcessRecord& process) const {
  if (!options.zone_count) return "";
  if (process.role != ProcessRole::node) return process.get_name();
  return fmt::format("rack-{}", options.get_machine_number(process.number));
}

std::optional<std::uint32_t> Manifest::get_machine_number(const ProcessRecord& process) const {
  if (process.role == ProcessRole::node && options.uses_direct_path()) {
    // A DPDK port belongs to one process.
    return options.uses_dpdk() ? process.number : options.get_machine_number(process.number);
  }
  if (process.role == ProcessRole::frontend &&
      options.frontend_placement == FrontendPlacement::nodes) {
    return process.number;
  }
  return std::nullopt;
}

LocalMachine Manifest::get_machine(std::uint32_t number) const {
  const auto holder = network.holders.find(number);
  return {.network_namespace = fmt::format(
              "/proc/{}/ns/net", holder == network.holders.end() ? 0 : holder->second.pid),
          .internal_link = fmt::format("igw{:03x}-int{}", network.index, number),
          .edge_link = fmt::format("igw{:03x}-edge{}", network.index, number)};
}

IpPrefix Manifest::get_machine_prefix() const {
  constexpr std::uint8_t length = 21;
  return {offset_address(IpAddress::parse("127.128.0.0").value(), network.index << (32U - length)),
          length};
}

std::vector<IpPrefix> Manifest::list_internal_prefixes() const {
  return {{internal_address, 32}, get_shared_data_prefix(), get_machine_prefix()};
}

ProcessLayout Manifest::get_layout(const ProcessRecord& process) const {
  constexpr std::uint32_t frontend_offset = 1024;  // Above the number of any node.
  const bool has_machine = get_machine_number(process).has_value();
  const bool has_port = process.role == ProcessRole::frontend && options.uses_dpdk();
  const IpAddress first_address =
      has_machine || has_port
          ? offset_address(get_machine_prefix().address,
                           process.role == ProcessRole::node ? 0 : frontend_offset)
          : offset_address(get_shared_data_prefix().address,
                           static_cast<std::uint32_t>(process.role) << 16U);
  const IpAddress data_address = offset_address(first_address, process.number);
  return {.role = process.role,
          .name = process.get_name(),
          .failure_domain = get_failure_domain(process),
          .rack = get_rack(process),
          .data_address = data_address,
          .first_endpoint = {has_machine ? data_address : internal_address, process.first_port}};
}

ClusterLayout Manifest::get_cluster_layout() const {
  ClusterLayout cluster;
  for (const ProcessRecord& process : processes) cluster.push_back(get_layout(process));
  return cluster;
}

EdgeEndpoints Manifest::get_edge_endpoints() const {
  const auto get_loopback_endpoint = [this](int address_offset, int port_offset) {
    return Endpoint{offset_address(internal_address, address_offset),
                    static_cast<std::uint16_t>(first_edge_port + port_offset)};
  };
  const auto& gateway = options.gateway_address;
  const auto& vxlan = options.vxlan_address;
  const EdgeEndpoints standard =
      make_standard_edge_endpoints(gateway.value_or(IpAddress()), vxlan.value_or(IpAddress()));
  return {.ike = gateway ? standard.ike : get_loopback_endpoint(1, 0),
          .nat_t = gateway ? standard.nat_t : get_loopback_endpoint(1, 1),
          .vxlan = vxlan ? standard.vxlan : get_loopback_endpoint(2, 2)};
}

Expected<void> Manifest::check_edge_endpoints() const {
  const EdgeEndpoints edge = get_edge_endpoints();
  for (const auto& [field, endpoint] : {std::pair{"gateway_address", edge.ike},
                                        {"gateway_address", edge.nat_t},
                                        {"vxlan_address", edge.vxlan}}) {
    const auto error = probe_endpoint<ip::udp>(endpoint);
    if (options.frontend_placement == FrontendPlacement::nodes) {
      if (error == boost::system::errc::address_not_available) continue;
      return make_field_error(ErrorCode::failed_precondition, field,
                              "with --frontend-placement nodes, {} belongs to the nodes' machines "
                              "and must not be a local address",
                              endpoint.address.to_string());
    }
    if (error) {
      return make_field_error(ErrorCode::failed_precondition, field, "cannot bind UDP {}: {}",
                              endpoint.to_string(), error.message());
    }
  }
  return {};
}

}  // namespace ipsecgw
