#include "load/vtep_flood.h"

#include <future>
#include <thread>

#include "data_plane/packet_io/cpu_throttle.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::load {
namespace {

constexpr std::size_t ports_per_thread = 8;
constexpr Duration max_lag = 20ms;

// Copies of one datagram, which a socket sends as one GSO message.
class DatagramRun {
 public:
  DatagramRun(ByteSpan payload, const Endpoint& destination)
      : datagrams_(std::min(max_gso_segment_count, max_udp_payload_size / payload.size())),
        bytes_(datagrams_.size() * payload.size()) {
    for (std::size_t index = 0; index < datagrams_.size(); ++index) {
      const auto copy = MutableByteSpan(bytes_).subspan(index * payload.size(), payload.size());
      std::ranges::copy(payload, copy.begin());
      datagrams_[index] = {.destination = destination, .payload = copy};
    }
  }
  DatagramRun(const DatagramRun&) = delete;

  [[nodiscard]] std::span<const OutgoingDatagram> get_datagrams() const { return datagrams_; }

 private:
  std::vector<OutgoingDatagram> datagrams_;
  Bytes bytes_;
};

Bytes make_flood_datagram(const peer::TunnelConfig& tunnel, std::size_t packet_size) {
  const peer::TenantNetwork& network = tunnel.network;
  Bytes datagram(vxlan_headers_size + packet_size);
  write_vxlan_headers(datagram, {network.vni, network.gateway_mac, network.router_mac});
  write_udp_packet_headers(std::span(datagram).subspan(vxlan_headers_size),
                           {network.prefix.address, peer::flood_port},
                           {tunnel.peer_prefix.address, peer::flood_port});
  return datagram;
}

Expected<std::uint64_t> send_paced_runs(const DatagramRun& run, const IpAddress& source,
                                        double packets_per_second, TimePoint end_time,
                                        const std::stop_token& stop_token) {
  DropCounters drops;
  std::array<std::unique_ptr<UdpSocket>, ports_per_thread> sockets;
  for (auto& socket : sockets) {
    ASSIGN_OR_RETURN(socket, UdpSocket::open({.local_endpoint = {source}}, drops));
  }
  const std::size_t run_length = run.get_datagrams().size();
  const auto interval = std::chrono::duration_cast<Duration>(
      1s * (static_cast<double>(run_length) / packets_per_second));
  std::uint64_t run_count = 0;
  for (TimePoint send_time = Clock::now();
       std::max(send_time, Clock::now()) < end_time && !stop_token.stop_requested();
       send_time = std::max(send_time + interval, Clock::now() - max_lag)) {
    std::this_thread::sleep_until(send_time);
    sockets[run_count++ % sockets.size()]->send_batch(run.get_datagrams());
  }
  return run_count * run_length - drops.get_total_count();
}

}  // namespace

Expected<double> measure_read_rate(std::size_t packet_size) {
  constexpr int runs_per_sample = 100;
  DropCounters drops;
  const Endpoint loopback{IpAddress::parse("127.0.0.1").value()};
  ASSIGN_OR_RETURN(const auto sender, UdpSocket::open({.local_endpoint = loopback}, drops));
  ASSIGN_OR_RETURN(const auto receiver, UdpSocket::open({.local_endpoint = loopback,
                                                         .uses_gro = false,
                                                         .has_receive_timestamps = true,
                                                         .reads_ds_field = true},
                                                        drops));
  const DatagramRun run(Bytes(vxlan_headers_size + packet_size), receiver->get_local_endpoint());
  std::array<double, 11> rates{};
  for (double& rate : rates) {
    for (int index = 0; index < runs_per_sample; ++index) sender->send_batch(run.get_datagrams());
    const Duration start_cpu_time = read_thread_cpu_time();
    std::size_t read_count = 0;
    while (const std::size_t count = receiver->receive_batch().datagrams.size())
      read_count += count;
    rate = static_cast<double>(read_count) / to_seconds(read_thread_cpu_time() - start_cpu_time);
  }
  std::ranges::sort(rates);
  return rates[rates.size() / 2];
}

Expected<std::uint64_t> send_flood(const scenario::FloodTunnel& flood,
                                   const peer::TunnelConfig& tunnel, const Endpoint& gateway,
                                   double packets_per_second, const std::stop_token& stop_token) {
  const DatagramRun run(make_flood_datagram(tunnel, flood.packet_size), gateway);
  const TimePoint end_time = Clock::now() + flood.duration;
  std::vector<std::future<Expected<std::uint64_t>>> counts(flood.thread_count);
  for (auto& count : counts) {
    count =
        std::async(std::launch::async, send_paced_runs, std::cref(run), tunnel.network.vtep_address,
                   packets_per_second / flood.thread_count, end_time, stop_token);
  }
  std::uint64_t total_count = 0;
  for (auto& count : counts) {
    ASSIGN_OR_RETURN(const std::uint64_t sent_count, count.get());
    total_count += sent_count;
  }
  return total_count;
}

}  // namespace ipsecgw::load
