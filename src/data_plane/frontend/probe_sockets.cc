#include "data_plane/frontend/probe_sockets.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/icmp_error.h"

namespace ipsecgw {
namespace {

constexpr Duration address_refresh_interval = 1s;
// Together they hold a round of replies to 1,000 nodes' probes of 8 responders.
constexpr std::size_t probe_buffer_size = std::size_t{8} << 20U;
constexpr int max_batch_count = 256;
constexpr std::size_t messages_per_batch = 32;

// Prefers the shortest prefix, because a virtual address usually has a prefix to itself.
std::optional<IpAddress> select_own_address(const std::vector<InterfaceAddress>& addresses,
                                            const std::string& interface_name,
                                            const IpAddress& edge_address) {
  const IpPrefix link_local_prefix = IpPrefix::parse("fe80::/10").value();
  const InterfaceAddress* selection = nullptr;
  for (const InterfaceAddress& entry : addresses) {
    if (entry.interface_name == interface_name && entry.address != edge_address &&
        entry.address.get_family() == edge_address.get_family() &&
        !link_local_prefix.contains(entry.address) &&
        (selection == nullptr || entry.netmask < selection->netmask)) {
      selection = &entry;
    }
  }
  return selection == nullptr ? std::nullopt : std::optional(selection->address);
}

}  // namespace

Expected<std::unique_ptr<ProbeSockets>> ProbeSockets::open(
    const EdgeConfig& config, const proto::FrontendGroupRecord& group) {
  std::unique_ptr<ProbeSockets> result(
      new ProbeSockets(config, list_group_paths(group, config.responders)));
  for (const proto::EdgePath& path : result->group_paths_) {
    const SocketKey key = get_socket_key(path);
    if (!key.is_icmp) continue;
    if (auto status = result->open_socket(key, config.get_endpoint(key.side_index).address);
        !status) {
      return make_field_error(status.error().code,
                              std::string(responder_field_names[key.side_index]), "cannot ping: {}",
                              status.error().message);
    }
  }
  if (!result->group_paths_.empty()) {
    ASSIGN_OR_RETURN(const auto addresses, list_interface_addresses());
    result->bind_interface_sockets(addresses);
  }
  return result;
}

// An interface that was created again has another index, so each refresh opens new sockets.
void ProbeSockets::open_injectors() {
  injectors_.clear();
  for (const proto::EdgePath& path : group_paths_) {
    const Endpoint& endpoint = config_.get_endpoint(path.side_index());
    // A virtual address has one holder, which gets every reply. A load balancer's is not local.
    if (config_.has_virtual_addresses || to_endpoint(path.source()) != endpoint) continue;
    for (const std::string& name : config_.interface_names[path.side_index()]) {
      if (Expected<InputInjector> injector = InputInjector::open(endpoint.address, name)) {
        injectors_.try_emplace({path.side_index(), name}, std::move(*injector));
      } else if (!std::exchange(has_logged_injector_error_, true)) {
        log_warning("cannot test the input of {interface} for the group's address: {error}", name,
                    injector.error().message);
      }
    }
  }
}

ProbeSockets::SocketKey ProbeSockets::get_socket_key(const proto::EdgePath& path) {
  return {path.side_index(), path.via(), path.responder().port() == icmp_responder_port};
}

// A UDP socket has the edge's port, so that a firewall treats its probes as it treats traffic.
Expected<void> ProbeSockets::open_socket(const SocketKey& key, const IpAddress& address) {
  if (sockets_.contains(key) && sockets_.at(key)->get_local_endpoint().address == address)
    return {};
  sockets_.erase(key);
  const UdpSocketOptions options{
      .local_endpoint = {address, config_.get_endpoint(key.side_index).port},
      .is_port_shared = true,
      .is_transparent = config_.has_virtual_addresses && key.interface_name.empty(),
      .kernel_buffer_size = probe_buffer_size,
      .receive_message_count = messages_per_batch,
      .device_name = key.interface_name,
      .uses_gso = false,
      .uses_gro = false};
  ASSIGN_OR_RETURN(auto socket, key.is_icmp ? UdpSocket::open_icmp_echo(options, drops_)
                                            : UdpSocket::open(options, drops_));
  sockets_[key] = std::move(socket);
  return {};
}

void ProbeSockets::refresh_addresses(TimePoint current_time) {
  if (!addresses_.valid()) {
    if (current_time < refresh_time_) return;
    refresh_time_ = current_time + address_refresh_interval;
    addresses_ = std::async(std::launch::async, list_interface_addresses);
  } else if (addresses_.wait_for(0s) == std::future_status::ready) {
    if (const Addresses addresses = addresses_.get()) bind_interface_sockets(*addresses);
  }
}

// Binding fails during IPv6 duplicate address detection. The next refresh repeats it.
void ProbeSockets::bind_interface_sockets(const std::vector<InterfaceAddress>& addresses) {
  for (const proto::EdgePath& path : group_paths_) {
    SocketKey key = get_socket_key(path);
    for (const std::string& name : config_.interface_names[key.side_index]) {
      key.interface_name = name;
      const std::optional<IpAddress> address =
          select_own_address(addresses, name, config_.get_endpoint(key.side_index).address);
      if (!address || !open_socket(key, *address)) sockets_.erase(key);
    }
  }
  open_injectors();
}

// The kernel uses no interface without a carrier, and a side without any is reported as such.
void ProbeSockets::add_interface_paths(const proto::EdgePath& group_path,
                                       std::vector<proto::EdgePath>& paths) const {
  for (const std::string& name : config_.interface_names[group_path.side_index()]) {
    if (!has_carrier(name)) continue;
    proto::EdgePath path = group_path;
    path.set_via(name);
    if (sockets_.contains(get_socket_key(path))) paths.emplace_back(path).clear_source();
    if (injectors_.contains({path.side_index(), name})) {
      path.set_is_injected(true);
      paths.push_back(std::move(path));
    }
  }
}

void ProbeSockets::update_observation(FrontendPolicy::Observation& observation,
                                      TimePoint current_time) {
  if (group_paths_.empty()) return;
  refresh_addresses(current_time);
  observation.paths = group_paths_;
  for (const proto::EdgePath& path : group_paths_) add_interface_paths(path, observation.paths);
  const bool has_traffic = observation.input.has_traffic;
  for (const auto& [key, socket] : sockets_) {
    const std::size_t header_size = key.is_icmp ? icmp_header_size : 0;
    ReceivedBatch batch{.is_full = true};
    for (int count = 0; batch.is_full && count < max_batch_count; ++count) {
      batch = socket->receive_batch();
      for (const ReceivedDatagram& datagram : batch.datagrams) {
        observation.input.record_datagram(
            datagram.payload.subspan(std::min(header_size, datagram.payload.size())));
      }
    }
    if (batch.is_full) ++full_batch_count_;
  }
  observation.input.has_traffic = has_traffic;
  observation.overflow_count +=
      full_batch_count_ + drops_.get_count(DropReason::receive_buffer_full);
}

bool ProbeSockets::send_probe(const EdgeProbe& probe) {
  if (probe.path.is_injected()) {
    injectors_.at({probe.path.side_index(), probe.path.via()})
        .inject_packet(build_reply_packet(to_endpoint(probe.path.source()),
                                          to_endpoint(probe.path.responder()), probe.id));
    return true;
  }
  const SocketKey key = get_socket_key(probe.path);
  if (!key.is_icmp && key.interface_name.empty()) return false;
  UdpSocket& socket = *sockets_.at(key);
  const Endpoint responder = to_endpoint(probe.path.responder());
  const Bytes packet = build_probe_packet(socket.get_local_endpoint(), responder, probe.id);
  socket.send_datagram(
      responder, ByteSpan(packet).last(edge_probe_size + (key.is_icmp ? icmp_header_size : 0)));
  return true;
}

}  // namespace ipsecgw
