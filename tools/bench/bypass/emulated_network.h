// The networks around a gateway on memif links: the peers' side, the tenants' side, and a switch
// between the gateway's machines.
//
//   trace --> ingress links --> gateway --> outside links --> capture
//                                ^   |
//                                switch
//
// The links are lossless, as with Ethernet flow control: a trace pauses while too many frames wait
// in the rings, or are anywhere in the gateway. It never depends on which machine has a tunnel.
#pragma once

#include <deque>
#include <optional>

#include "bench/bypass/frame_log.h"
#include "bench/bypass/memif_server.h"
#include "checker/packet_record.h"
#include "load/concurrency.h"
#include "shared/common/address.h"

namespace ipsecgw::bench {

enum class NetworkKind { peer, tenant, internal };

struct LinkOptions {
  NetworkKind network = NetworkKind::internal;
  std::optional<MacAddress> mac_address;  // Required on the internal network.
};

struct NetworkOptions {
  std::filesystem::path socket_path;
  // By memif ID. The first link of each outside network gets all traffic for the gateway.
  std::vector<LinkOptions> links;
  std::size_t max_queued_frame_count = 0;  // In all rings together.
  std::size_t max_in_flight_count = 0;     // Sent, and neither captured nor presumed lost.
  // For the switch, two senders and two receivers, each of which spins while a trace plays.
  std::vector<int> cores;
};

// The traffic of one direction during a playback.
struct Stream {
  FrameLog* trace = nullptr;
  FrameLog* capture = nullptr;
  alignas(64) std::atomic<std::size_t> sent_count = 0;
  alignas(64) std::atomic<std::size_t> captured_count = 0;
};

struct Playback {
  checker::PerDirection<Stream> streams;
  // An upper bound of the time for which both ingress rings were empty.
  alignas(64) std::atomic<Duration> starved_time{};
};

class EmulatedNetwork {
 public:
  [[nodiscard]] static Expected<std::unique_ptr<EmulatedNetwork>> start(NetworkOptions options);

  // Frames of the simulated hosts, such as IKE. Thread-safe. network is an outside one.
  void send_host_frame(NetworkKind network, Bytes frame);
  [[nodiscard]] std::deque<Bytes> take_host_frames(NetworkKind network);

  // Until stop_playback(), sends the traces and captures all ESP and everything for the tenants.
  void start_playback(Playback& playback);
  void stop_playback();

 private:
  struct OutsideNetwork {
    std::vector<MemifLink*> links;
    load::Synchronized<std::deque<Bytes>> frames_from_hosts;
    std::atomic<bool> has_frames_from_hosts = false;
    load::Synchronized<std::deque<Bytes>> frames_for_hosts;
  };
  struct SwitchPort {
    MacAddress mac_address;
    MemifLink* link = nullptr;
  };

  explicit EmulatedNetwork(NetworkOptions options);

  [[nodiscard]] OutsideNetwork& get_network(NetworkKind network) {
    return outside_networks_.at(static_cast<std::size_t>(network));
  }
  void start_pinned_thread(std::function<void(const std::stop_token&)> function);
  void send_trace(const std::stop_token& stop_token, Playback& playback,
                  checker::Direction direction);
  [[nodiscard]] std::size_t count_queued_frames() const;

  // Each does a bounded amount of work, and returns whether it moved a frame.
  bool switch_frames();
  bool send_host_frames(NetworkKind network);
  // stream is null outside a playback.
  bool receive_frames(NetworkKind network, Stream* stream);

  const NetworkOptions options_;
  std::vector<MemifLink> links_;
  std::array<OutsideNetwork, 2> outside_networks_;
  std::vector<SwitchPort> switch_ports_;
  std::unique_ptr<MemifServer> server_;
  std::vector<std::jthread> threads_;
};

}  // namespace ipsecgw::bench
