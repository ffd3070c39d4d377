#include "data_plane/node/worker_calibration.h"

#include <net/if.h>

#include "data_plane/node/discarding_edge_output.h"
#include "data_plane/node/memory_queue.h"
#include "data_plane/node/synthetic_buffer_pool.h"
#include "data_plane/node/synthetic_frontend.h"
#include "data_plane/node/worker.h"
#include "data_plane/packet_io/cpu_throttle.h"
#include "data_plane/rate_control/calibration.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/witness_host.h"

namespace ipsecgw {
namespace {

constexpr std::size_t witness_count = 3;
// Each has a packet per direction in a batch, and so changes its ledger entry in every round.
constexpr std::size_t tunnel_count = calibration_batch_size / 2;
constexpr std::size_t tunnels_per_message = 4;

// See journal/capacity-calibration.md for the measurements behind each value.
struct WorkerPlan {
  // The load factors cover a busy second hardware thread, state that has left the cache, and
  // drivers.
  CalibrationPlan rounds;
  // For each tunnel, direction and ledger round. A loaded worker has about such batches.
  std::size_t packet_count = 1;
  // The share of a core that a loaded worker spends on wake-ups, whatever its packet rate.
  double fixed_cpu_share = 0.06;
};

WorkerPlan get_worker_plan(DataPath data_path) {
  // A round has every cipher, so there are too few for the fastest short batch to be repeatable.
  WorkerPlan plan{.rounds = {.round_count = 15, .quantile = 0.5, .load_factor = 1.3}};
  if (data_path == DataPath::direct) {
    // These batches are long, and the machine's load changes the fastest one least.
    plan.rounds = {.round_count = 15, .quantile = 0, .load_factor = 1.7, .byte_load_factor = 2};
    plan.packet_count = 2;
  }
  if (data_path == DataPath::dpdk) {
    plan.rounds.load_factor = 2.6;
    plan.rounds.byte_load_factor = 1.5;
    plan.packet_count = 4;
    plan.fixed_cpu_share = 0.15;
  }
  return plan;
}

// One member's side of the transport between members: a socket, or else memory as on DPDK.
class CalibrationPort {
 public:
  Expected<void> open_port(const IpAddress& address, DropCounters& drops) {
    ASSIGN_OR_RETURN(socket_, open_calibration_socket(address, drops));
    queue_.emplace(get_endpoint());
    return {};
  }

  [[nodiscard]] const Endpoint& get_endpoint() const { return socket_->get_local_endpoint(); }
  [[nodiscard]] UdpSocket& get_socket() { return *socket_; }
  [[nodiscard]] MemoryQueue& get_queue() { return *queue_; }
  [[nodiscard]] DatagramOutput& get_output(bool uses_memory) {
    return uses_memory ? static_cast<DatagramOutput&>(*queue_) : *socket_;
  }

 private:
  std::unique_ptr<UdpSocket> socket_;
  std::optional<MemoryQueue> queue_;  // What the member has sent in memory.
};

// A worker, its witnesses and a front end, all on one thread and in virtual time.
//
//            Packets arrive in    Packets leave through    The ledger uses
//   relay    a socket             a socket                 sockets
//   direct   a read-only ring     a packet socket          sockets
//   dpdk     owned buffers        those buffers            memory
class Calibration {
 public:
  explicit Calibration(DataPath data_path) : data_path_(data_path) {}

  Expected<void> start_worker(const IpAddress& address, std::size_t mtu) {
    for (CalibrationPort* port : {&frontend_port_, &link_port_, &ledger_port_})
      RETURN_IF_ERROR(port->open_port(address, counters_.drops));
    frontend_.emplace(
        SyntheticFrontend::Config{frontend_port_.get_endpoint(), link_port_.get_endpoint(), mtu,
                                  is_relay() ? DataPath::relay : DataPath::direct},
        frontend_port_.get_output(/*uses_memory=*/!is_relay()), random_);
    proto::NodeDirective directive = frontend_->get_directive();
    for (Witness& witness : witnesses_)
      RETURN_IF_ERROR(start_witness(address, mtu, witness, directive));
    const NodeOptions options{IncarnationId::generate(random_), mtu};
    if (data_path_ == DataPath::direct) {
      ASSIGN_OR_RETURN(PacketSocket socket,
                       PacketSocket::open(static_cast<int>(if_nametoindex("lo"))));
      edge_output_ = std::make_unique<DiscardingEdgeOutput>(std::move(socket), counters_.drops);
    }
    if (is_dpdk()) edge_output_ = std::make_unique<DiscardingEdgeOutput>();
    worker_.emplace(WorkerContext{0, options, link_port_.get_socket(),
                                  ledger_port_.get_output(/*uses_memory=*/is_dpdk()), random_,
                                  counters_, edge_output_.get()},
                    directive, time_);
    return {};
  }

  std::vector<TunnelIndex> add_tunnels(proto::EspCipher cipher) {
    std::vector<TunnelIndex> indexes;
    while (indexes.size() < tunnel_count) {
      const proto::AcquireCommand command = frontend_->add_tunnel(cipher);
      worker_->handle_acquire(command, time_);
      indexes.push_back(command.tunnel_index());
    }
    commit_round();
    return indexes;
  }

  BatchCost run_batch(std::span<const TunnelIndex> indexes, std::size_t packet_size) {
    for (std::size_t count = 0; count < get_worker_plan(data_path_).packet_count; ++count) {
      for (const TunnelIndex index : indexes) {
        frontend_->write_inbound_packet(index, packet_size);
        frontend_->write_outbound_packet(index, packet_size);
        if (index % tunnels_per_message == 0) frontend_->flush_packets();
      }
    }
    std::vector<ReceivedDatagram>& datagrams = frontend_port_.get_queue().datagrams;
    if (is_dpdk()) buffers_.lend_buffers(datagrams);
    evict_payloads(datagrams);
    const auto handle_batch = [&](auto batch) { worker_->handle_link_datagrams(batch, time_); };
    const BatchCost start{read_thread_cpu_time(), get_forwarded_count()};
    if (is_relay()) {
      drain_input(link_port_.get_socket(), handle_batch);
    } else {
      handle_batch(std::span<const ReceivedDatagram>(datagrams));
    }
    commit_round();
    const Duration cpu_time = read_thread_cpu_time() - start.cpu_time;
    frontend_port_.get_queue().clear_datagrams();
    if (is_relay()) drain_input(frontend_port_.get_socket(), [](auto /*batch*/) {});
    return {cpu_time, get_forwarded_count() - start.forwarded_count};
  }

 private:
  struct Witness {
    CalibrationPort port;
    std::optional<WitnessHost> host;
  };

  [[nodiscard]] bool is_relay() const { return data_path_ == DataPath::relay; }
  [[nodiscard]] bool is_dpdk() const { return data_path_ == DataPath::dpdk; }

  Expected<void> start_witness(const IpAddress& address, std::size_t mtu, Witness& witness,
                               proto::NodeDirective& directive) {
    const NodeOptions options{IncarnationId::generate(random_), mtu};
    RETURN_IF_ERROR(witness.port.open_port(address, counters_.drops));
    witness.host.emplace(options.get_witness_options(),
                         witness.port.get_output(/*uses_memory=*/is_dpdk()), random_,
                         counters_.drops, time_);
    witness.host->handle_directive(directive);
    proto::Witness& member = *directive.mutable_witness_plan()->mutable_target()->add_witnesses();
    *member.mutable_incarnation() = to_proto(options.incarnation);
    *member.mutable_endpoint() = to_proto(witness.port.get_endpoint());
    return {};
  }

  void commit_round() {
    time_ += ReplicatorOptions().min_round_interval;
    std::ignore = worker_->run_iteration(time_);
    if (is_dpdk()) {
      exchange_round_in_memory();
    } else {
      exchange_round_on_sockets();
    }
    std::ignore = worker_->run_iteration(time_);
  }

  void exchange_round_on_sockets() {
    for (Witness& witness : witnesses_) {
      drain_input(witness.port.get_socket(),
                  [&](auto batch) { witness.host->handle_datagrams(batch, time_); });
    }
    drain_input(ledger_port_.get_socket(),
                [&](auto batch) { worker_->handle_ledger_datagrams(batch, time_); });
  }

  void exchange_round_in_memory() {
    for (Witness& witness : witnesses_) {
      for (const ReceivedDatagram& update : ledger_port_.get_queue().datagrams) {
        if (update.destination == witness.port.get_endpoint())
          witness.host->handle_datagrams({&update, 1}, time_);
      }
    }
    ledger_port_.get_queue().clear_datagrams();
    for (Witness& witness : witnesses_) {
      worker_->handle_ledger_datagrams(witness.port.get_queue().datagrams, time_);
      witness.port.get_queue().clear_datagrams();
    }
  }

  [[nodiscard]] std::uint64_t get_forwarded_count() const {
    return counters_.inbound.packets.get_value() + counters_.outbound.packets.get_value();
  }

  const DataPath data_path_;
  SecureRandom random_;
  TimePoint time_{1h};
  WorkerCounters counters_;
  CalibrationPort frontend_port_;
  CalibrationPort link_port_;
  CalibrationPort ledger_port_;
  SyntheticBufferPool buffers_;
  std::array<Witness, witness_count> witnesses_;
  std::optional<SyntheticFrontend> frontend_;
  std::unique_ptr<EdgeOutput> edge_output_;
  std::optional<Worker> worker_;
};

}  // namespace

Expected<proto::CostModel> calibrate_worker(const IpAddress& address, std::size_t mtu,
                                            double cpu_share, DataPath data_path) {
  const WorkerPlan plan = get_worker_plan(data_path);
  Calibration calibration(data_path);
  RETURN_IF_ERROR(calibration.start_worker(address, mtu));
  proto::CostModel model;
  model.set_cpu_share(
      static_cast<float>(std::max(cpu_share - plan.fixed_cpu_share, cpu_share / 4)));
  std::vector<proto::EspCipher> ciphers;
  std::vector<std::vector<TunnelIndex>> tunnels;
  for (int number = proto::ESP_CIPHER_UNSPECIFIED + 1; number <= proto::EspCipher_MAX; ++number) {
    if (!proto::EspCipher_IsValid(number)) continue;
    ciphers.push_back(static_cast<proto::EspCipher>(number));
    tunnels.push_back(calibration.add_tunnels(ciphers.back()));
  }
  const auto run_batch = [&](std::size_t index, std::size_t packet_size) {
    return calibration.run_batch(tunnels[index], packet_size);
  };
  ASSIGN_OR_RETURN(auto costs, measure_packet_costs(ciphers.size(), plan.rounds, run_batch));
  for (std::size_t index = 0; index < ciphers.size(); ++index) {
    costs[index].set_cipher(ciphers[index]);
    *model.add_costs() = costs[index];
  }
  return model;
}

}  // namespace ipsecgw
