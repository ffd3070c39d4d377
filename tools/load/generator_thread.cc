#include "load/generator_thread.h"

namespace ipsecgw::load {
namespace {

// The resolution of send times.
constexpr Duration batch_interval = 100us;
// The longest time for which a datagram waits for an idle thread.
constexpr Duration idle_read_interval = 1ms;

// A packet's send time is taken before its batch is sent, so the sending of the packets ahead of it
// counts as the gateway's delay. These limits keep that error near 0.1 ms.
constexpr std::size_t max_batch_datagram_count = 24;
constexpr Duration max_batch_preparation_time = 50us;
// An iteration sends fewer datagrams than it can receive, so that no socket overflows.
constexpr int max_batches_per_iteration = 4;

// Returns the wall clock minus the monotonic clock, from readings that no preemption separated.
Duration measure_wall_clock_offset() {
  while (true) {
    const TimePoint time = Clock::now();
    const WallTime wall_time = std::chrono::system_clock::now();
    if (Clock::now() - time < 50us) return wall_time.time_since_epoch() - time.time_since_epoch();
  }
}

}  // namespace

GeneratorThread::GeneratorThread(std::unique_ptr<HostTransport> transport,
                                 const peer::GatewayEndpoints& gateway, std::uint64_t salt,
                                 std::uint64_t seed)
    : environment_{.gateway = gateway,
                   .salt = salt,
                   .key_random = key_random_,
                   .engine = peer::RandomEngine(seed)},
      transport_(std::move(transport)) {}

Expected<void> GeneratorThread::start(std::size_t thread_index, std::size_t nat_size) {
  ASSIGN_OR_RETURN(thread_, PacketThread::create(batch_interval));
  ASSIGN_OR_RETURN(plain_ports_, open_tunnel_ports(nat_size, /*uses_gso=*/false));
  ASSIGN_OR_RETURN(segmenting_ports_, open_tunnel_ports(nat_size, /*uses_gso=*/true));
  thread_->start(fmt::format("generator-{}", thread_index),
                 std::bind_front(&GeneratorThread::run_iteration, this));
  return {};
}

std::future<void> GeneratorThread::post_task(TunnelSetTask task) {
  const auto packaged_task = std::make_shared<std::packaged_task<void()>>(
      [this, task = std::move(task)] { task(tunnels_, environment_); });
  std::future<void> completion = packaged_task->get_future();
  thread_->post_task([packaged_task] { (*packaged_task)(); });
  return completion;
}

std::future<void> GeneratorThread::copy_results(GeneratorResults& results) {
  return post_task([this, &results](peer::TunnelSet& /*tunnels*/, peer::Environment& environment) {
    results = {environment.findings, environment.statistics, /*thread_count=*/1,
               transport_->count_dropped_packets() - dropped_count_at_reset_};
  });
}

std::future<void> GeneratorThread::reset_results() {
  return post_task([this](peer::TunnelSet& /*tunnels*/, peer::Environment& environment) {
    environment.findings = {.machine_stalls = environment.findings.machine_stalls,
                            .is_overload_expected = environment.findings.is_overload_expected};
    environment.statistics = {};
    dropped_count_at_reset_ = transport_->count_dropped_packets();
  });
}

Expected<std::vector<peer::TunnelPorts>> GeneratorThread::open_tunnel_ports(std::size_t nat_size,
                                                                            bool uses_gso) {
  ASSIGN_OR_RETURN(const peer::SharedPort vtep_port, open_port(PortKind::vtep, uses_gso));
  std::vector<peer::TunnelPorts> port_sets(nat_size, {.vtep = vtep_port});
  for (peer::TunnelPorts& ports : port_sets) {
    for (peer::SharedPort& port : ports.peer) {
      ASSIGN_OR_RETURN(port, open_port(PortKind::peer, uses_gso));
    }
  }
  return port_sets;
}

Expected<peer::SharedPort> GeneratorThread::open_port(PortKind kind, bool uses_gso) {
  ASSIGN_OR_RETURN(const HostTransport::Port port, transport_->open_port(kind, uses_gso));
  return peer::SharedPort{port.number, &queues_.emplace_back(*port.output)};
}

TimePoint GeneratorThread::run_iteration(TimePoint start_time) {
  const bool has_received = transport_->receive_batches(
      [this](PortKind kind, auto datagrams) { handle_batch(kind, datagrams); });
  const TimePoint next_read_time = start_time + (has_received ? 0s : idle_read_interval);
  for (int index = 0; index < max_batches_per_iteration; ++index) send_batch();
  return std::min(next_read_time, tunnels_.get_next_deadline());
}

void GeneratorThread::handle_batch(PortKind kind, std::span<const ReceivedDatagram> datagrams) {
  const Duration wall_clock_offset = measure_wall_clock_offset();
  const TimePoint time = Clock::now();
  for (const ReceivedDatagram& datagram : datagrams) {
    // The kernel's timestamp excludes the time that the datagram waited for this thread.
    const TimePoint arrival_time =
        std::min(time, TimePoint(datagram.receive_time.time_since_epoch() - wall_clock_offset));
    if (kind == PortKind::peer) {
      tunnels_.handle_peer_datagram(time, arrival_time, datagram);
    } else {
      tunnels_.handle_vtep_datagram(arrival_time, datagram);
    }
  }
}

void GeneratorThread::send_batch() {
  TimePoint time = Clock::now();
  const TimePoint end_time = time + max_batch_preparation_time;
  for (; time < end_time && tunnels_.get_next_deadline() <= time; time = Clock::now()) {
    tunnels_.handle_next_timeout(time);
    if (count_queued_datagrams() >= max_batch_datagram_count) break;
  }
  for (DatagramQueue& queue : queues_) queue.flush_datagrams();
}

std::size_t GeneratorThread::count_queued_datagrams() const {
  std::size_t count = 0;
  for (const DatagramQueue& queue : queues_) count += queue.get_datagram_count();
  return count;
}

}  // namespace ipsecgw::load
