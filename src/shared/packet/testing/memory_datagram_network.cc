#include "shared/packet/testing/memory_datagram_network.h"

#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {

class MemoryDatagramNetwork::Socket final : public DatagramOutput {
 public:
  Socket(MemoryDatagramNetwork& network, const Endpoint& endpoint)
      : network_(network), endpoint_(endpoint) {}
  ~Socket() override { network_.receivers_.erase(endpoint_); }

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      network_.route_datagram({datagram.source_address.value_or(endpoint_.address), endpoint_.port},
                              datagram);
    }
  }

 private:
  MemoryDatagramNetwork& network_;
  Endpoint endpoint_;
};

std::unique_ptr<DatagramOutput> MemoryDatagramNetwork::open_socket(EventLoop& receiving_loop,
                                                                   const Endpoint& endpoint,
                                                                   ReceiveHandler handler) {
  const bool is_new =
      receivers_.emplace(endpoint, Receiver{receiving_loop, std::move(handler)}).second;
  IPSECGW_CHECK(is_new, "endpoint {} is already bound", endpoint.to_string());
  return std::make_unique<Socket>(*this, endpoint);
}

void MemoryDatagramNetwork::probe_port(EventLoop& sending_loop, const IpAddress& source,
                                       const Endpoint& destination, const Task& on_refusal) {
  if (receivers_.contains(destination)) return;
  for (const Duration probe_delay : policy_({{source, 0}, destination, {}})) {
    for (const Duration error_delay : policy_({destination, {source, 0}, {}})) {
      sending_loop.post_delayed_task(probe_delay + error_delay, on_refusal);
    }
  }
}

void MemoryDatagramNetwork::route_datagram(const Endpoint& source,
                                           const OutgoingDatagram& datagram) {
  RecordedDatagram copy = copy_datagram(datagram);
  const auto receiver = receivers_.find(copy.destination);
  EventLoop& loop = receiver == receivers_.end() ? loop_ : receiver->second.loop;
  for (const Duration delay : policy_({source, copy.destination, copy.payload})) {
    loop.post_delayed_task(delay, scope_.bind_callback([this, source, copy]() mutable {
      const auto iterator = receivers_.find(copy.destination);
      if (iterator == receivers_.end()) return;
      // The handler may close its own socket.
      const ReceiveHandler handler = iterator->second.handler;
      const ReceivedDatagram received{source, copy.destination, copy.payload};
      handler({&received, 1});
    }));
  }
}

}  // namespace ipsecgw
