#pragma once

#include <map>
#include <memory>
#include <vector>

#include "shared/common/event_loop.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// Carries datagrams between simulated sockets in one thread, deterministically.
class MemoryDatagramNetwork {
 public:
  using ReceiveHandler = std::function<void(std::span<const ReceivedDatagram>)>;
  // Returns the delay of each copy to deliver: none loses the datagram and two duplicate it.
  using DeliveryPolicy = std::function<std::vector<Duration>(const ReceivedDatagram&)>;

  explicit MemoryDatagramNetwork(EventLoop& loop) : loop_(loop) {}

  // Returns a socket that sends from endpoint, and passes what arrives there to handler until it is
  // destroyed. This network must outlive it.
  [[nodiscard]] std::unique_ptr<DatagramOutput> open_socket(const Endpoint& endpoint,
                                                            ReceiveHandler handler) {
    return open_socket(loop_, endpoint, std::move(handler));
  }
  // The same, for a process that has its own loop and so can be paused.
  [[nodiscard]] std::unique_ptr<DatagramOutput> open_socket(EventLoop& receiving_loop,
                                                            const Endpoint& endpoint,
                                                            ReceiveHandler handler);

  // Runs on_refusal on sending_loop if no socket has destination, and the policy delivers both an
  // empty datagram and the ICMP error.
  void probe_port(EventLoop& sending_loop, const IpAddress& source, const Endpoint& destination,
                  const Task& on_refusal);

  // The default policy delivers each datagram once after 50 microseconds.
  void set_delivery_policy(DeliveryPolicy policy) { policy_ = std::move(policy); }

 private:
  class Socket;
  struct Receiver {
    EventLoop& loop;
    ReceiveHandler handler;
  };

  void route_datagram(const Endpoint& source, const OutgoingDatagram& datagram);

  EventLoop& loop_;
  std::map<Endpoint, Receiver> receivers_;
  DeliveryPolicy policy_ = [](const auto&) { return std::vector<Duration>{50us}; };
  CallbackScope scope_;
};

}  // namespace ipsecgw
