#include "data_plane/node/testing/memory_node.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

MemoryNode::MemoryNode(EventLoop& loop, MemoryNetwork& control_network,
                       MemoryDatagramNetwork& network, RandomSource& random,
                       const MemoryNodeConfig& config)
    : loop_(loop), options_(config.options), descriptor_(config.descriptor) {
  const IpAddress& address = config.address;
  options_.incarnation = IncarnationId::generate(random);
  *descriptor_.mutable_incarnation() = to_proto(options_.incarnation);
  *descriptor_.mutable_witness_endpoint() = to_proto(Endpoint{address, witness_port});

  std::vector<HostBinding<WorkerHost>> workers;
  while (threads_.size() < config.worker_count) {
    add_thread(network, random, config);
    workers.push_back({threads_.back().host.get(), bind_thread(threads_.back())});
  }
  witness_socket_ = network.open_socket(loop_, {address, witness_port}, [this](auto datagrams) {
    witness_->handle_datagrams(datagrams, loop_.get_time());
  });
  witness_ = std::make_unique<WitnessHost>(options_.get_witness_options(), *witness_socket_, random,
                                           threads_.front().counters.drops, loop.get_time());
  transport_ = control_network.create_transport(
      loop, {options_.incarnation, Role::node, descriptor_.name(), descriptor_.failure_domain()});
  agent_ = std::make_unique<NodeAgent>(
      loop, *transport_, random, descriptor_, options_.ledger.failure_timeout, std::move(workers),
      HostBinding<WitnessHost>{witness_.get(), bind_thread(threads_.front())},
      std::bind_front(&MemoryDatagramNetwork::probe_port, &network, std::ref(loop), address));
}

void MemoryNode::add_thread(MemoryDatagramNetwork& network, RandomSource& random,
                            const MemoryNodeConfig& config) {
  const IpAddress& address = config.address;
  const auto index = static_cast<WorkerIndex>(threads_.size());
  const Endpoint link_endpoint{address, static_cast<std::uint16_t>(first_link_port + index)};
  const Endpoint ledger_endpoint{address, static_cast<std::uint16_t>(first_ledger_port + index)};
  proto::WorkerEndpoints& endpoints = *descriptor_.add_workers();
  *endpoints.mutable_link() = to_proto(link_endpoint);
  *endpoints.mutable_ledger() = to_proto(ledger_endpoint);

  Thread& thread = threads_.emplace_back(loop_);
  thread.link_socket = network.open_socket(loop_, link_endpoint, [this, &thread](auto datagrams) {
    handle_link_datagrams(thread, datagrams);
  });
  thread.ledger_socket =
      network.open_socket(loop_, ledger_endpoint, [this, &thread](auto datagrams) {
        thread.host->handle_ledger_datagrams(datagrams, loop_.get_time());
        run_iteration(thread);
      });
  if (config.edge_interface) {
    thread.edge_output = std::make_unique<MemoryEdgeOutput>(config.edge_interface);
    // Some workers own their buffers, as with DPDK, and others read a kernel's ring.
    thread.lends_buffers = (address.get_bytes().back() + index) % 2 != 0;
  }
  thread.host = std::make_unique<WorkerHost>(
      WorkerContext{index, options_, *thread.link_socket, *thread.ledger_socket, random,
                    thread.counters, thread.edge_output.get()});
}

void MemoryNode::handle_link_datagrams(Thread& thread,
                                       std::span<const ReceivedDatagram> datagrams) {
  const auto receive_datagrams = [&](std::span<const ReceivedDatagram> batch) {
    thread.host->handle_link_datagrams(batch, loop_.get_time());
    run_iteration(thread);
  };
  if (!thread.lends_buffers) return receive_datagrams(datagrams);
  thread.edge_output->lend_buffers(datagrams, receive_datagrams);
}

std::function<void(Task)> MemoryNode::bind_thread(Thread& thread) {
  return [this, &thread](Task task) {
    loop_.post_task(scope_.bind_callback([this, &thread, task = std::move(task)] {
      task();
      run_iteration(thread);
    }));
  };
}

void MemoryNode::run_iteration(Thread& thread) {
  const TimePoint current_time = loop_.get_time();
  TimePoint deadline = thread.host->run_iteration(current_time);
  if (&thread == &threads_.front()) {
    deadline = std::min(deadline, witness_->run_iteration(current_time));
  }
  if (deadline == TimePoint::max() || (thread.timer.is_pending() && thread.deadline <= deadline)) {
    return;
  }
  thread.deadline = deadline;
  thread.timer.start_once(deadline - current_time, [this, &thread] { run_iteration(thread); });
}

}  // namespace ipsecgw
