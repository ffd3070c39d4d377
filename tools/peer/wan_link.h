#pragma once

#include <array>
#include <functional>
#include <map>

#include "peer/tunnel_config.h"
#include "shared/packet/datagram_queue.h"

namespace ipsecgw::peer {

// A UDP port that any number of simulated hosts share, each with its own address.
struct SharedPort {
  std::uint16_t number = 0;
  DatagramQueue* output = nullptr;
};

// A peer uses one of them at a time. The other is its next NAT mapping.
using PeerPorts = std::array<SharedPort, 2>;

// A datagram from the gateway at the peer's end of the WAN. Lost datagrams arrive too, marked, so
// that the checker sees everything that the gateway sent.
struct WanArrival {
  TimePoint gateway_exit_time;
  Endpoint source;
  MutableByteSpan payload;
  WanOutcome outcome;
  bool is_port_mapped = true;  // If not, the NAT discards it.
};

// The path between one peer and the gateway: its NAT mapping and its WAN. Without WanConditions it
// neither copies nor queues.
class WanLink {
 public:
  using ArrivalHandler = std::function<void(TimePoint time, const WanArrival& arrival)>;

  // config and engine outlive this object.
  WanLink(const TunnelConfig& config, const PeerPorts& ports, RandomEngine& engine,
          ArrivalHandler handler)
      : config_(config), ports_(ports), engine_(engine), handler_(std::move(handler)) {}

  struct Transmission {
    MutableByteSpan payload;  // The caller fills it before its next call.
    WanOutcome outcome;
  };
  [[nodiscard]] Transmission reserve_datagram(TimePoint time, const Endpoint& destination,
                                              std::size_t size);
  // Sends from the peer's address without impairments, as a host next to the gateway could.
  void inject_datagram(const Endpoint& destination, ByteSpan payload, bool uses_mapped_port);

  void receive_datagram(TimePoint time, TimePoint arrival_time, const ReceivedDatagram& datagram);

  [[nodiscard]] std::uint16_t get_mapped_port() const { return ports_.front().number; }
  void rebind_port() { std::swap(ports_.front(), ports_.back()); }

  void handle_timeout(TimePoint time);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return in_transit_.empty() ? TimePoint::max() : in_transit_.begin()->first;
  }

 private:
  struct QueuedDatagram {
    Direction direction;
    TimePoint entry_time;
    Endpoint gateway_endpoint;
    SharedPort port;
    WanOutcome outcome;
    Bytes payload;
  };

  QueuedDatagram& enqueue_datagram(QueuedDatagram datagram);
  void release_datagram(TimePoint time, QueuedDatagram& datagram);

  const TunnelConfig& config_;
  PeerPorts ports_;  // The mapped one is first.
  RandomEngine& engine_;
  ArrivalHandler handler_;
  PerDirection<WanModel> models_;
  std::multimap<TimePoint, QueuedDatagram> in_transit_;  // By exit time, then in order of entry.
};

}  // namespace ipsecgw::peer
