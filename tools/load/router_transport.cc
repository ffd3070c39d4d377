#include "load/router_transport.h"

#include <absl/container/node_hash_map.h>
#include <sys/epoll.h>

#include "data_plane/packet_io/udp_socket.h"
#include "load/polling_transport.h"
#include "load/progress.h"
#include "shared/common/file_descriptor.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::load {
namespace {

constexpr std::size_t max_ready_socket_count = 128;
constexpr std::size_t peer_receive_message_count = 4;  // There are thousands of such sockets.

class RouterTransport final : public PollingTransport {
 public:
  RouterTransport(const IpAddress& local_address, const peer::GatewayEndpoints& gateway,
                  const EcmpGroup& next_hops)
      : local_address_(local_address), gateway_(gateway), next_hops_(next_hops) {}

  Expected<Port> open_port(PortKind kind, bool uses_gso) override {
    TranslatedPort& port = ports_.emplace_back(*this, kind, uses_gso);
    if (!port.epoll.is_open()) return make_system_error("epoll_create1");
    // The mapping of the machine's own address translates nothing, and reserves the port number.
    ASSIGN_OR_RETURN(const UdpSocket* const socket, port.get_or_open_socket(local_address_));
    port.number = socket->get_local_endpoint().port;
    add_input(kind, port);
    return Port{port.number, &port};
  }

  std::uint64_t count_dropped_packets() override { return drops_.get_total_count(); }

 private:
  // One port number of all hosts, and the sockets to which the NAT maps it.
  struct TranslatedPort final : DatagramInput, DatagramOutput {
    using Mappings = absl::node_hash_map<IpAddress, std::unique_ptr<UdpSocket>>;

    TranslatedPort(RouterTransport& owner, PortKind port_kind, bool port_uses_gso)
        : router(owner), kind(port_kind), uses_gso(port_uses_gso) {}

    Expected<UdpSocket*> get_or_open_socket(const IpAddress& host) {
      if (const auto found = mappings.find(host); found != mappings.end()) {
        return found->second.get();
      }
      UdpSocketOptions options{.local_endpoint = {router.local_address_},
                               .uses_gso = uses_gso,
                               .has_receive_timestamps = true};
      if (kind == PortKind::peer) options.receive_message_count = peer_receive_message_count;
      ASSIGN_OR_RETURN(std::unique_ptr<UdpSocket> socket, UdpSocket::open(options, router.drops_));
      Mappings::value_type& mapping = *mappings.emplace(host, std::move(socket)).first;
      epoll_event event{.events = EPOLLIN, .data = {.ptr = &mapping}};
      const int descriptor = mapping.second->get_descriptor();
      if (epoll_ctl(epoll.get_value(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
        return make_system_error("epoll_ctl");
      }
      return mapping.second.get();
    }

    void send_batch(std::span<const OutgoingDatagram> datagrams) override {
      for (auto next = datagrams.begin(); next != datagrams.end();) {
        const std::optional<IpAddress> host = next->source_address;
        outgoing.clear();
        for (; next != datagrams.end() && next->source_address == host; ++next) {
          outgoing.push_back({route_datagram(*next), next->header, next->payload});
        }
        const auto socket = get_or_open_socket(host.value_or(router.local_address_));
        if (socket) {
          (*socket)->send_batch(outgoing);
        } else {
          router.record_mapping_failure(socket.error(), outgoing.size());
        }
      }
    }

    // A real VTEP derives its source port from the inner flow, for which the VNI stands here.
    [[nodiscard]] Endpoint route_datagram(const OutgoingDatagram& datagram) const {
      const std::uint64_t flow_key =
          kind == PortKind::peer
              ? absl::HashOf(datagram.source_address.value_or(IpAddress()), number,
                             datagram.destination)
              : parse_vxlan_headers(datagram.payload).value_or(VxlanHeaders{}).vni;
      const auto next_hop = router.next_hops_.select_next_hop(flow_key, Clock::now());
      return {next_hop.value_or(datagram.destination.address), datagram.destination.port};
    }

    [[nodiscard]] int get_descriptor() const override { return epoll.get_value(); }

    ReceivedBatch receive_batch() override {
      std::array<epoll_event, max_ready_socket_count> events{};
      const std::size_t ready_count =
          std::max(0, epoll_wait(epoll.get_value(), events.data(), events.size(), /*timeout=*/0));
      const Endpoint& advertised =
          kind == PortKind::peer ? router.gateway_.nat_t : router.gateway_.vxlan;
      bool is_full = ready_count == events.size();
      received.clear();
      for (const epoll_event& event : std::span(events).first(ready_count)) {
        const auto& [host, socket] = *static_cast<Mappings::value_type*>(event.data.ptr);
        const ReceivedBatch batch = socket->receive_batch();
        is_full |= batch.is_full;
        for (ReceivedDatagram datagram : batch.datagrams) {
          datagram.destination = {host, number};
          if (router.next_hops_.has_next_hop(datagram.source.address)) {
            datagram.source.address = advertised.address;
          }
          received.push_back(datagram);
        }
      }
      return {received, is_full};
    }

    RouterTransport& router;
    const PortKind kind;
    const bool uses_gso;
    std::uint16_t number = 0;
    const FileDescriptor epoll{epoll_create1(EPOLL_CLOEXEC)};
    Mappings mappings;  // By the address of the host.
    std::vector<OutgoingDatagram> outgoing;
    std::vector<ReceivedDatagram> received;
  };

  void record_mapping_failure(const Error& error, std::size_t packet_count) {
    if (drops_.get_count(DropReason::send_failed) == 0) {
      print_progress("Cannot give a peer its socket: {}", error.to_string());
    }
    drops_.count_drop(DropReason::send_failed, packet_count);
  }

  const IpAddress local_address_;
  const peer::GatewayEndpoints gateway_;
  const EcmpGroup& next_hops_;
  DropCounters drops_;
  std::list<TranslatedPort> ports_;
};

}  // namespace

Expected<std::unique_ptr<HostTransport>> create_router_transport(
    const IpAddress& local_address, const peer::GatewayEndpoints& gateway,
    const EcmpGroup& next_hops) {
  return std::make_unique<RouterTransport>(local_address, gateway, next_hops);
}

}  // namespace ipsecgw::load
