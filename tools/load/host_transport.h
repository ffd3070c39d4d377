#pragma once

#include <functional>
#include <memory>

#include "shared/common/error.h"
#include "shared/packet/datagram.h"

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
  // Each datagram has its receive_time, and is valid until the next receive_batches().
  using BatchHandler = std::function<void(PortKind, std::span<const ReceivedDatagram> datagrams)>;

  virtual ~HostTransport() = default;

  [[nodiscard]] virtual Expected<Port> open_port(PortKind kind, bool uses_gso) = 0;
  // Passes one batch of each readable port to handler, and returns whether there was one. It never
  // blocks.
  virtual bool receive_batches(const BatchHandler& handler) = 0;
  // Returns the number of packets that the transport itself lost, in either direction.
  [[nodiscard]] virtual std::uint64_t count_dropped_packets() = 0;
};

// Called once for each generator thread, in the order of their indices.
using HostTransportFactory = std::function<Expected<std::unique_ptr<HostTransport>>()>;

// Its few sockets are bound to the wildcard address. They set the source
// address of each datagram, and so play any number of peers and VTEPs without privilege. With
// is_loopback_only, they receive from no other interface, which excludes nodes on the direct path.
[[nodiscard]] Expected<std::unique_ptr<HostTransport>> create_socket_transport(
    bool is_loopback_only);

}  // namespace ipsecgw::load
