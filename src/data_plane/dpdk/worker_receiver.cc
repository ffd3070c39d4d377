#include "data_plane/dpdk/worker_receiver.h"

#include "data_plane/packet_io/direct/aggregate.h"

namespace ipsecgw {
namespace {

// A flood that never lets the ring run empty still leaves most of the time to the worker.
constexpr std::size_t max_port_read_count = 4096;
// Under a standing backlog the queue cycles through more memory than the cache holds.
constexpr std::size_t entry_prefetch_distance = 16;

bool is_excess(ByteSpan payload) {
  return has_steered_header(payload) &&
         (payload[offsetof(SteeredHeader, tunnel_index)] & steered_excess_flag) != 0;
}

}  // namespace

WorkerReceiver::WorkerReceiver(Options options, PortQueue& queue, DropCounters& drops)
    : options_(std::move(options)),
      queue_(queue),
      drops_(drops),
      link_entries_(options_.queue_size + entry_prefetch_distance),
      link_datagrams_(batch_size) {}

void WorkerReceiver::add_sibling(WorkerReceiver& sibling) { siblings_.push_back({&sibling}); }

PacketThread::InputState WorkerReceiver::poll_datagrams(TimePoint current_time, bool is_stale) {
  bool is_backlogged = false;
  for (std::size_t port = 0; port < queue_.get_port_count(); ++port) {
    is_backlogged |= read_port(port, current_time) >= max_port_read_count;
  }
  const bool has_sibling_input = std::ranges::any_of(
      siblings_, [](const Sibling& sibling) { return !sibling.entries.empty(); });
  if (!siblings_.empty()) exchange_entries();
  const bool has_input = link_count_ != 0 || !ledger_datagrams_.empty();
  // A lone link segment is a front end's probe.
  const bool has_packets =
      link_count_ > 1 ||
      (link_count_ == 1 &&
       has_steered_header(link_entries_[first_index_ & (options_.queue_size - 1)].get_payload()));
  if (is_stale) [[unlikely]] {
    drops_.count_drop(DropReason::thread_stalled, ledger_datagrams_.size());
    for (; link_count_ != 0; --link_count_) {
      drop_entry(link_entries_[first_index_++ & (options_.queue_size - 1)],
                 DropReason::thread_stalled);
    }
  } else if (!ledger_datagrams_.empty()) {
    options_.handle_ledger_datagrams(ledger_datagrams_, current_time);
  }
  ledger_datagrams_.clear();
  for (std::size_t count = 0; count < max_batch_count && link_count_ != 0; ++count) {
    deliver_link_batch(current_time);
  }
  if (link_count_ == 0) first_index_ = 0;  // The ring's first entries stay in the cache.
  using enum PacketThread::InputState;
  if (is_backlogged || link_count_ != 0) return backlogged;
  if (has_sibling_input || has_packets) return drained;
  return has_input ? periodic : empty;
}

void WorkerReceiver::release_datagrams() {
  queue_.free_frames(std::span(link_frames_).first(std::exchange(link_frame_count_, 0)));
  queue_.free_frames(finished_frames_);
  finished_frames_.clear();
}

[[gnu::flatten]] std::size_t WorkerReceiver::read_port(std::size_t port, TimePoint current_time) {
  const MacAddress mac_address = queue_.get_interface(port).mac_address;
  std::size_t count = 0;
  while (count < max_port_read_count) {
    const std::span<const Frame> frames = queue_.receive_frames(port, burst_);
    if (frames.empty()) break;
    visit_received_frames(frames, /*header_offset=*/0, [&](const Frame& frame) {
      sort_frame(port, mac_address, frame, current_time);
    });
    count += frames.size();
    if (frames.size() < receive_burst_size) break;
  }
  return count;
}

inline void WorkerReceiver::sort_frame(std::size_t port, const MacAddress& mac_address,
                                       const Frame& frame, TimePoint current_time) {
  PlainPacket packet;
  // The kernel answers a port probe, which is an empty datagram, as on the other paths.
  if (!parse_plain_packet({frame.data, frame.size}, mac_address, packet) ||
      !packet.has_destination(options_.address) || packet.get_payload().empty()) [[unlikely]] {
    queue_.pass_to_kernel(port, frame, /*is_for_gateway_address=*/false, current_time);
    return;
  }
  // Most entries are written once, in place: a copy right after the writes would stall the CPU.
  const bool is_direct =
      packet.destination_port == options_.link_port && 2 * link_count_ < options_.queue_size;
  Entry& entry = is_direct
                     ? link_entries_[(first_index_ + link_count_++) & (options_.queue_size - 1)]
                     : other_entry_;
  entry.payload = packet.get_payload().data();
  entry.buffer = frame.buffer;
  entry.receive_time = current_time;
  packet.read_source(entry.source);
  entry.payload_size = static_cast<std::uint16_t>(packet.get_payload().size());
  entry.destination_port = packet.destination_port;
  if (is_direct) return prefetch_line<PrefetchIntent::write>(&entry + entry_prefetch_distance);
  if (has_port(entry.destination_port)) {
    accept_entry(entry);
  } else if (!pass_to_sibling(entry)) {
    queue_.pass_to_kernel(port, frame, /*is_for_gateway_address=*/false, current_time);
  }
}

[[gnu::noinline]] bool WorkerReceiver::pass_to_sibling(const Entry& entry) {
  for (Sibling& sibling : siblings_) {
    if (!sibling.receiver->has_port(entry.destination_port)) continue;
    sibling.entries.push_back(entry);
    return true;
  }
  return false;
}

void WorkerReceiver::exchange_entries() {
  for (auto& [receiver, entries] : siblings_) {
    if (entries.empty()) continue;
    std::unique_lock lock(receiver->inbox_mutex_);
    std::vector<Entry>& inbox = receiver->inbox_;
    const std::span accepted =
        std::span(entries).first(std::min(entries.size(), max_inbox_count - inbox.size()));
    inbox.insert(inbox.end(), accepted.begin(), accepted.end());
    lock.unlock();
    for (const Entry& entry : std::span(entries).subspan(accepted.size())) {
      drop_entry(entry, DropReason::receive_buffer_full);
    }
    entries.clear();
  }
  std::unique_lock lock(inbox_mutex_);
  inbox_.swap(taken_inbox_);
  lock.unlock();
  for (const Entry& entry : taken_inbox_) accept_entry(entry);
  taken_inbox_.clear();
}

[[gnu::noinline]] void WorkerReceiver::accept_entry(const Entry& entry) {
  if (entry.destination_port == options_.ledger_port) [[unlikely]] {
    ledger_datagrams_.push_back({.source = entry.source,
                                 .destination = {options_.address, options_.ledger_port},
                                 .payload = entry.get_payload()});
    finished_frames_.push_back({.buffer = entry.buffer});
    return;
  }
  if (2 * link_count_ >= options_.queue_size) [[unlikely]] {
    if (is_excess(entry.get_payload())) return drop_entry(entry, DropReason::above_fair_share);
    if (link_count_ == options_.queue_size)
      return drop_entry(entry, DropReason::receive_buffer_full);
  }
  link_entries_[(first_index_ + link_count_++) & (options_.queue_size - 1)] = entry;
}

void WorkerReceiver::drop_entry(const Entry& entry, DropReason reason) {
  drops_.count_drop(reason);
  const Frame frame{.buffer = entry.buffer};
  queue_.free_frames({&frame, 1});
}

[[gnu::flatten]] void WorkerReceiver::deliver_link_batch(TimePoint current_time) {
  const std::span datagrams = std::span(link_datagrams_).first(std::min(link_count_, batch_size));
  for (ReceivedDatagram& datagram : datagrams) {
    const Entry& entry = link_entries_[first_index_++ & (options_.queue_size - 1)];
    prefetch_line(&entry + entry_prefetch_distance);
    datagram.source = entry.source;
    datagram.payload = entry.get_payload();
    // A sibling may have read its clock after this thread.
    datagram.queue_delay = std::max<Duration>(current_time - entry.receive_time, 0s);
    datagram.buffer_handle = &(link_frames_[link_frame_count_++].buffer = entry.buffer);
  }
  link_count_ -= datagrams.size();
  options_.handle_link_datagrams(datagrams, current_time);
}

}  // namespace ipsecgw
