#include "bench/bypass/network_transport.h"

#include "bench/frame_transport.h"

namespace ipsecgw::bench {
namespace {

// All hosts of one outside network, which use the same UDP port.
class HostGroup final : public DatagramOutput {
 public:
  HostGroup(EmulatedNetwork& network, const LinkAddresses& addresses, NetworkKind kind,
            std::uint16_t port)
      : network_(network), addresses_(addresses), kind_(kind), port_(port) {}

  [[nodiscard]] load::HostTransport::Port get_port() { return {port_, this}; }

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      Bytes frame(frame_payload_offset + datagram.payload.size());
      std::ranges::copy(datagram.payload, frame.data() + frame_payload_offset);
      write_udp_frame_headers(frame, addresses_, {datagram.source_address.value(), port_},
                              datagram.destination);
      network_.send_host_frame(kind_, std::move(frame));
    }
  }

  // The result is valid until the next call.
  std::span<const ReceivedDatagram> receive_datagrams() {
    frames_ = network_.take_host_frames(kind_);
    datagrams_.clear();
    for (Bytes& frame : frames_) {
      const std::optional<IpPacketInfo> info = parse_frame(frame, addresses_);
      if (!info || info->protocol != ip_protocol_udp) continue;
      datagrams_.push_back({.source = {info->source, info->source_port},
                            .destination = {info->destination, info->destination_port},
                            .payload = std::span(frame)
                                           .first(frame_ip_offset + info->total_size)
                                           .subspan(frame_payload_offset),
                            .receive_time = std::chrono::system_clock::now()});
    }
    return datagrams_;
  }

 private:
  EmulatedNetwork& network_;
  const LinkAddresses addresses_;
  const NetworkKind kind_;
  const std::uint16_t port_;
  std::deque<Bytes> frames_;
  std::vector<ReceivedDatagram> datagrams_;
};

class NetworkTransport final : public load::HostTransport {
 public:
  NetworkTransport(EmulatedNetwork& network, const LinkAddresses& addresses)
      : peers_(network, addresses, NetworkKind::peer, nat_t_port),
        vteps_(network, addresses, NetworkKind::tenant, vxlan_port) {}

  Expected<Port> open_port(load::PortKind kind, bool /*uses_gso*/) override {
    return get_group(kind).get_port();
  }

  bool receive_batches(const BatchHandler& handler) override {
    bool has_received = false;
    for (const load::PortKind kind : {load::PortKind::peer, load::PortKind::vtep}) {
      const std::span<const ReceivedDatagram> datagrams = get_group(kind).receive_datagrams();
      if (datagrams.empty()) continue;
      handler(kind, datagrams);
      has_received = true;
    }
    return has_received;
  }

  // The network's queues are unbounded.
  std::uint64_t count_dropped_packets() override { return 0; }

 private:
  HostGroup& get_group(load::PortKind kind) {
    return kind == load::PortKind::peer ? peers_ : vteps_;
  }

  HostGroup peers_;
  HostGroup vteps_;
};

}  // namespace

std::unique_ptr<load::HostTransport> create_network_transport(EmulatedNetwork& network,
                                                              const LinkAddresses& addresses) {
  return std::make_unique<NetworkTransport>(network, addresses);
}

}  // namespace ipsecgw::bench
