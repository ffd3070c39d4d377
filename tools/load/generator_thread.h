#pragma once

#include <future>
#include <list>

#include "data_plane/packet_io/packet_thread.h"
#include "load/host_transport.h"
#include "load/run_record.h"
#include "peer/tunnel_set.h"

namespace ipsecgw::load {

// One thread that sends, receives and checks all packets of its tunnels, so it needs no lock.
//
// It reads on a timer and never waits for its inputs. On one machine the gateway's sending thread
// would pay for each wake-up, which no remote host makes it do. Delays come from the kernel's
// receive timestamps, so the timer does not add to them.
class GeneratorThread {
 public:
  GeneratorThread(std::unique_ptr<HostTransport> transport, const peer::GatewayEndpoints& gateway,
                  std::uint64_t salt, std::uint64_t seed);

  // nat_size exceeds the nat_index of every tunnel.
  [[nodiscard]] Expected<void> start(std::size_t thread_index, std::size_t nat_size);

  // Tunnels that send runs of packets use ports with segmentation offload. The others use ports
  // that send each packet as its own datagram.
  [[nodiscard]] const peer::TunnelPorts& get_ports(const peer::TunnelConfig& config) const {
    return (config.shape.max_run_length > 1 ? segmenting_ports_ : plain_ports_)[config.nat_index];
  }

  // Each runs on the thread. The caller waits for the result before it destroys what task refers
  // to.
  using TunnelSetTask =
      std::function<void(peer::TunnelSet& tunnels, peer::Environment& environment)>;
  [[nodiscard]] std::future<void> post_task(TunnelSetTask task);
  [[nodiscard]] std::future<void> copy_results(GeneratorResults& results);
  [[nodiscard]] std::future<void> reset_results();

 private:
  [[nodiscard]] Expected<std::vector<peer::TunnelPorts>> open_tunnel_ports(std::size_t nat_size,
                                                                           bool uses_gso);
  [[nodiscard]] Expected<peer::SharedPort> open_port(PortKind kind, bool uses_gso);
  TimePoint run_iteration(TimePoint start_time);
  void handle_batch(PortKind kind, std::span<const ReceivedDatagram> datagrams);
  void send_batch();
  [[nodiscard]] std::size_t count_queued_datagrams() const;

  SecureRandom key_random_;
  peer::Environment environment_;
  peer::TunnelSet tunnels_{environment_};
  std::unique_ptr<HostTransport> transport_;
  std::uint64_t dropped_count_at_reset_ = 0;
  std::list<DatagramQueue> queues_;             // One for each port.
  std::vector<peer::TunnelPorts> plain_ports_;  // Each is indexed by nat_index.
  std::vector<peer::TunnelPorts> segmenting_ports_;
  std::unique_ptr<PacketThread> thread_;  // Last, so that it stops first.
};

}  // namespace ipsecgw::load
