#include "data_plane/node/worker_calibration.h"

#include <net/if.h>

#include "data_plane/node/discarding_edge_output.h"
#include "data_plane/node/synthetic_frontend.h"
#include "data_plane/node/worker.h"
#include "data_plane/packet_io/cpu_throttle.h"
#include "data_plane/rate_control/calibration.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/witness_host.h"

namespace ipsecgw {
namespace {

constexpr int witness_count = 3;
// Each has one packet per direction in a batch, so every inbound packet changes a ledger entry.
constexpr std::size_t tunnel_count = calibration_batch_size / 2;
constexpr std::size_t tunnels_per_message = 4;
// The share of a core that a loaded worker spends on wake-ups and sparsely filled link messages,
// whatever its packet rate. See journal/capacity-calibration.md.
constexpr double fixed_cpu_share = 0.06;
// A round has every cipher, so there are too few for the fastest batch to be repeatable. The
// measurement may run while the cores' other hardware threads are idle, and traffic while they are
// busy.
constexpr CalibrationPlan relay_plan{.round_count = 15, .quantile = 0.5, .load_factor = 1.3};
// Part of that margin is in the measurement, whose sockets cost more than a ring and AF_XDP.
constexpr CalibrationPlan direct_plan{.round_count = 15, .quantile = 0.5, .load_factor = 1.1};

// A worker, its witnesses and a front end, all on one thread and in virtual time.
class Calibration {
 public:
  Expected<void> start_worker(const IpAddress& address, std::size_t mtu, DataPath data_path) {
    ASSIGN_OR_RETURN(frontend_socket_, open_calibration_socket(address, counters_.drops));
    ASSIGN_OR_RETURN(link_socket_, open_calibration_socket(address, counters_.drops));
    ASSIGN_OR_RETURN(ledger_socket_, open_calibration_socket(address, counters_.drops));
    frontend_.emplace(SyntheticFrontend::Config{frontend_socket_->get_local_endpoint(),
                                                link_socket_->get_local_endpoint(), mtu, data_path},
                      *frontend_socket_, random_);
    proto::NodeDirective directive = frontend_->get_directive();
    for (int count = 0; count < witness_count; ++count) {
      RETURN_IF_ERROR(add_witness(address, mtu, directive));
    }
    const NodeOptions options{IncarnationId::generate(random_), mtu};
    if (data_path == DataPath::direct) {
      ASSIGN_OR_RETURN(PacketSocket socket,
                       PacketSocket::open(static_cast<int>(if_nametoindex("lo"))));
      edge_output_ = std::make_unique<DiscardingEdgeOutput>(std::move(socket), counters_.drops);
    }
    worker_.emplace(WorkerContext{0, options, *link_socket_, *ledger_socket_, random_, counters_,
                                  edge_output_.get()},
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
    for (const TunnelIndex index : indexes) {
      frontend_->write_inbound_packet(index, packet_size);
      frontend_->write_outbound_packet(index, packet_size);
      if (index % tunnels_per_message == 0) frontend_->flush_packets();
    }
    const BatchCost start{read_thread_cpu_time(), get_forwarded_count()};
    drain_input(*link_socket_, [&](auto batch) { worker_->handle_link_datagrams(batch, time_); });
    commit_round();
    const Duration cpu_time = read_thread_cpu_time() - start.cpu_time;
    if (!edge_output_) drain_input(*frontend_socket_, [](auto /*batch*/) {});
    return {cpu_time, get_forwarded_count() - start.forwarded_count};
  }

 private:
  struct Witness {
    std::unique_ptr<UdpSocket> socket;
    std::unique_ptr<WitnessHost> host;
  };

  Expected<void> add_witness(const IpAddress& address, std::size_t mtu,
                             proto::NodeDirective& directive) {
    const NodeOptions options{IncarnationId::generate(random_), mtu};
    Witness& witness = witnesses_.emplace_back();
    ASSIGN_OR_RETURN(witness.socket, open_calibration_socket(address, counters_.drops));
    witness.host = std::make_unique<WitnessHost>(options.get_witness_options(), *witness.socket,
                                                 random_, counters_.drops, time_);
    witness.host->handle_directive(directive);
    proto::Witness& member = *directive.mutable_witness_plan()->mutable_target()->add_witnesses();
    *member.mutable_incarnation() = to_proto(options.incarnation);
    *member.mutable_endpoint() = to_proto(witness.socket->get_local_endpoint());
    return {};
  }

  void commit_round() {
    time_ += ReplicatorOptions().min_round_interval;
    std::ignore = worker_->run_iteration(time_);
    for (const Witness& witness : witnesses_) {
      drain_input(*witness.socket,
                  [&](auto batch) { witness.host->handle_datagrams(batch, time_); });
    }
    drain_input(*ledger_socket_,
                [&](auto batch) { worker_->handle_ledger_datagrams(batch, time_); });
    std::ignore = worker_->run_iteration(time_);
  }

  [[nodiscard]] std::uint64_t get_forwarded_count() const {
    return counters_.inbound.packets.get_value() + counters_.outbound.packets.get_value();
  }

  SecureRandom random_;
  TimePoint time_{1h};
  WorkerCounters counters_;
  std::unique_ptr<UdpSocket> frontend_socket_;
  std::unique_ptr<UdpSocket> link_socket_;
  std::unique_ptr<UdpSocket> ledger_socket_;
  std::vector<Witness> witnesses_;
  std::optional<SyntheticFrontend> frontend_;
  std::unique_ptr<EdgeOutput> edge_output_;
  std::optional<Worker> worker_;
};

}  // namespace

Expected<proto::CostModel> calibrate_worker(const IpAddress& address, std::size_t mtu,
                                            double cpu_share, DataPath data_path) {
  Calibration calibration;
  RETURN_IF_ERROR(calibration.start_worker(address, mtu, data_path));
  proto::CostModel model;
  model.set_cpu_share(static_cast<float>(std::max(cpu_share - fixed_cpu_share, cpu_share / 4)));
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
  ASSIGN_OR_RETURN(
      auto costs,
      measure_packet_costs(ciphers.size(), data_path == DataPath::direct ? direct_plan : relay_plan,
                           run_batch));
  for (std::size_t index = 0; index < ciphers.size(); ++index) {
    costs[index].set_cipher(ciphers[index]);
    *model.add_costs() = costs[index];
  }
  return model;
}

}  // namespace ipsecgw
