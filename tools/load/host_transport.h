#pragma once

#include <functional>
#include <memory>

#include "data_plane/packet_io/packet_thread.h"

namespace ipsecgw::load {

enum class PortKind { peer, vtep };

// Carries the datagrams of the simulated hosts of one generator thread. Not thread-safe.
class HostTransport {
 public:
  // A UDP port that any number of hosts share. output honors OutgoingDatagram::source_address.
  struct Port {
    std::uint16_t number = 0;
    DatagramOutput* output = nullptr;
  };
  // Each datagram has its receive_time.
  using BatchHandler = std::function<void(PortKind, std::span<const ReceivedDatagram> datagrams)>;

  virtual ~HostTransport() = default;

  [[nodiscard]] virtual Expected<Port> open_port(PortKind kind, bool uses_gso) = 0;
  // Makes thread pass what the open ports receive to handler.
  virtual void connect_inputs(PacketThread& thread, const BatchHandler& handler) = 0;
  // Returns the number of packets that the transport itself lost, in either direction.
  [[nodiscard]] virtual std::uint64_t count_dropped_packets() = 0;
};

// Called once for each generator thread, in the order of their indices.
using HostTransportFactory = std::function<Expected<std::unique_ptr<HostTransport>>()>;

// Its few sockets are bound to the wildcard address of the loopback interface. They set the source
// address of each datagram, and so play any number of peers and VTEPs without privilege.
[[nodiscard]] Expected<std::unique_ptr<HostTransport>> create_socket_transport();

}  // namespace ipsecgw::load
