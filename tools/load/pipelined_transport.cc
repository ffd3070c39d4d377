#include "load/pipelined_transport.h"

#include <atomic>
#include <future>
#include <list>

#include "data_plane/packet_io/packet_thread.h"
#include "shared/packet/copy_bytes.h"

namespace ipsecgw::load {
namespace {

// A batch's wait for the stage counts as the gateway's delay, which these keep short.
constexpr Duration pipeline_poll_interval = 50us;
constexpr std::size_t max_queued_batch_count = 16;

// A transport, and the only thread that uses it.
class TransportStage final : public HostTransport {
 public:
  TransportStage(std::unique_ptr<HostTransport> transport, std::unique_ptr<PacketThread> thread)
      : transport_(std::move(transport)), thread_(std::move(thread)) {
    thread_->start("host-io", [this](TimePoint start_time) {
      send_queued_batches();
      fill_received_batches();
      return start_time;
    });
  }

  Expected<Port> open_port(PortKind kind, bool uses_gso) override {
    ASSIGN_OR_RETURN(const Port port,
                     call_on_thread([&] { return transport_->open_port(kind, uses_gso); }));
    return Port{port.number, &outputs_.emplace_back(*this, *port.output)};
  }

  bool receive_batches(const BatchHandler& handler) override {
    if (!has_received_batches_) return false;
    for (const auto& [kind, datagrams] : received_batches_) handler(kind, datagrams);
    received_batches_.clear();
    has_received_batches_ = false;
    return true;
  }

  std::uint64_t count_dropped_packets() override {
    return call_on_thread([this] { return transport_->count_dropped_packets(); });
  }

 private:
  struct QueuingOutput final : DatagramOutput {
    QueuingOutput(TransportStage& owner, DatagramOutput& port_output)
        : stage(owner), output(port_output) {}

    void send_batch(std::span<const OutgoingDatagram> datagrams) override {
      stage.queue_batch(output, datagrams);
    }

    TransportStage& stage;
    DatagramOutput& output;
  };

  struct QueuedBatch {
    DatagramOutput* output = nullptr;
    std::vector<OutgoingDatagram> datagrams;
    Bytes payloads;  // Never shrinks.
  };

  void queue_batch(DatagramOutput& output, std::span<const OutgoingDatagram> datagrams) {
    // Waiting makes the generator fall behind its plan, so a slow stage invalidates the run.
    sent_count_.wait(queued_count_ - max_queued_batch_count);
    QueuedBatch& batch = queued_batches_[queued_count_ % max_queued_batch_count];
    std::size_t total_size = 0;
    for (const OutgoingDatagram& datagram : datagrams) total_size += datagram.payload.size();
    batch.output = &output;
    batch.payloads.resize(std::max(total_size, batch.payloads.size()));
    batch.datagrams.assign(datagrams.begin(), datagrams.end());
    // Adjacent payloads are copied together. Only a long copy overwrites the lines in the other
    // core's cache without fetching them.
    MutableByteSpan destination = batch.payloads;
    ByteSpan source;
    for (OutgoingDatagram& datagram : batch.datagrams) {
      const ByteSpan payload = datagram.payload;
      if (payload.data() != source.data() + source.size()) {
        copy_bytes(source, destination);
        destination = destination.subspan(source.size());
        source = payload.first(0);
      }
      datagram.payload = destination.subspan(source.size(), payload.size());
      source = {source.data(), source.size() + payload.size()};
    }
    copy_bytes(source, destination);
    ++queued_count_;
  }

  template <typename Function>
  std::invoke_result_t<Function> call_on_thread(Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    thread_->post_task([task] { (*task)(); });
    return result.get();
  }

  void send_queued_batches() {
    for (const std::uint64_t end_count = queued_count_; sent_count_ < end_count;) {
      const QueuedBatch& batch = queued_batches_[sent_count_ % max_queued_batch_count];
      batch.output->send_batch(batch.datagrams);
      ++sent_count_;
      sent_count_.notify_one();
    }
  }

  void fill_received_batches() {
    if (has_received_batches_) return;
    has_received_batches_ = transport_->receive_batches(
        [this](PortKind kind, auto datagrams) { received_batches_.emplace_back(kind, datagrams); });
  }

  const std::unique_ptr<HostTransport> transport_;
  std::list<QueuingOutput> outputs_;
  std::array<QueuedBatch, max_queued_batch_count> queued_batches_{};  // A ring.
  std::atomic<std::uint64_t> queued_count_ = 0;
  std::atomic<std::uint64_t> sent_count_ = 0;
  // The caller's while has_received_batches_ is set, and otherwise the thread's.
  std::vector<std::pair<PortKind, std::span<const ReceivedDatagram>>> received_batches_;
  std::atomic<bool> has_received_batches_ = false;
  const std::unique_ptr<PacketThread> thread_;  // Last, so that it stops first.
};

class PipelinedTransport final : public HostTransport {
 public:
  PipelinedTransport(std::unique_ptr<HostTransport> peers, std::unique_ptr<HostTransport> vteps)
      : peers_(std::move(peers)), vteps_(std::move(vteps)) {}

  Expected<Port> open_port(PortKind kind, bool uses_gso) override {
    return (kind == PortKind::peer ? peers_ : vteps_)->open_port(kind, uses_gso);
  }

  bool receive_batches(const BatchHandler& handler) override {
    const bool has_peer_batches = peers_->receive_batches(handler);
    return vteps_->receive_batches(handler) || has_peer_batches;
  }

  std::uint64_t count_dropped_packets() override {
    return peers_->count_dropped_packets() + vteps_->count_dropped_packets();
  }

 private:
  const std::unique_ptr<HostTransport> peers_;
  const std::unique_ptr<HostTransport> vteps_;
};

Expected<std::unique_ptr<HostTransport>> create_stage(
    const HostTransportFactory& create_transport) {
  ASSIGN_OR_RETURN(auto transport, create_transport());
  ASSIGN_OR_RETURN(auto thread, PacketThread::create(pipeline_poll_interval));
  return std::make_unique<TransportStage>(std::move(transport), std::move(thread));
}

}  // namespace

Expected<std::unique_ptr<HostTransport>> create_pipelined_transport(
    const HostTransportFactory& create_transport) {
  ASSIGN_OR_RETURN(auto peers, create_stage(create_transport));
  ASSIGN_OR_RETURN(auto vteps, create_stage(create_transport));
  return std::make_unique<PipelinedTransport>(std::move(peers), std::move(vteps));
}

}  // namespace ipsecgw::load
