#include "data_plane/dpdk/port_queue.h"

#include "data_plane/dpdk/frame_parser.h"

namespace ipsecgw {

PortQueue::PortQueue(DeviceDriver& driver, const std::deque<DevicePort>& ports, std::uint16_t index,
                     DropCounters& drops)
    : driver_(driver), index_(index), drops_(drops) {
  for (const DevicePort& port : ports) ports_.push_back(std::make_unique<PortState>(*this, port));
}

PortQueue::PortState::PortState(PortQueue& owner, const DevicePort& device_port)
    : queue(owner),
      port(device_port),
      kernel_limiters(static_cast<std::size_t>(KernelTraffic::other) + 1,
                      RateLimiter(kernel_frame_interval, kernel_burst_size)) {}

void PortQueue::attach_thread(PacketThread& thread) {
  thread.post_task([this] { driver_.register_thread(); });
  if (index_ != 0) return;
  for (const auto& state : ports_)
    thread.add_input(*state, [](auto /*datagrams*/, TimePoint /*time*/) {});
}

ReceivedBatch PortQueue::PortState::receive_batch() {
  constexpr int max_frame_count = 32;
  const NetworkInterface& interface = port.tap.get_interface();
  for (int count = 0; count < max_frame_count; ++count) {
    Frame frame;
    if (!queue.driver_.allocate_buffer(frame)) return {};
    // The size exceeds that of the output if the interface's MTU has been raised since the start.
    const std::size_t max_size = interface.mtu + max_link_headers_size;
    const std::size_t size = port.tap.read_frame({frame.data, max_size + 1});
    if (size == 0) {
      queue.free_frames({&frame, 1});
      return {};
    }
    frame.size = static_cast<std::uint32_t>(size);
    counters.from_kernel.increment();
    queue.append_frame(*this, frame);
  }
  return {.is_full = true};
}

std::span<Frame> PortQueue::receive_frames(std::size_t port, std::span<Frame> frames) {
  PortState& state = *ports_[port];
  if (index_ == 0) {
    const std::uint64_t count = state.port.missed_frame_count.load(std::memory_order_relaxed);
    drops_.count_drop(DropReason::receive_buffer_full,
                      count - std::exchange(state.missed_frame_count, count));
  }
  const std::size_t count = driver_.receive_frames(port, index_, frames);
  state.counters.received.increment(count);
  return frames.first(count);
}

void PortQueue::pass_to_kernel(std::size_t port, const Frame& frame, bool is_for_gateway_address,
                               TimePoint current_time) {
  PortState& state = *ports_[port];
  const ByteSpan bytes(frame.data, frame.size);
  KernelTraffic traffic = KernelTraffic::other;
  if (is_for_gateway_address) traffic = KernelTraffic::gateway_address;
  if (is_neighbor_discovery(bytes)) traffic = KernelTraffic::neighbor_discovery;
  if (!state.kernel_limiters[static_cast<std::size_t>(traffic)].take_tokens(current_time)) {
    state.counters.kernel_limit.increment();
  } else if (state.port.tap.write_frame(bytes)) {
    state.counters.to_kernel.increment();
  }
  free_frames({&frame, 1});
}

bool PortQueue::allocate_frame(Frame& frame) {
  if (driver_.allocate_buffer(frame)) return true;
  drops_.count_drop(DropReason::send_buffer_full);
  return false;
}

void PortQueue::queue_frames(std::span<const Frame> frames) {
  while (!frames.empty()) {
    const std::uint32_t interface_index = frames.front().interface_index;
    PortState* state = find_port(static_cast<int>(interface_index));
    if (state == nullptr) [[unlikely]] {
      drop_frames(frames.first(1), DropReason::no_next_hop);  // The route leaves through no port.
      frames = frames.subspan(1);
      continue;
    }
    const std::size_t max_size = state->port.tap.get_interface().mtu + max_link_headers_size;
    const std::span candidates =
        frames.first(std::min(frames.size(), max_backlog_count - state->backlog.size()));
    const auto end = std::ranges::find_if(candidates, [=](const Frame& frame) {
      return frame.interface_index != interface_index || frame.buffer == nullptr ||
             frame.size > max_size;
    });
    if (end == candidates.begin()) {
      append_frame(*state, frames.front());
      frames = frames.subspan(1);
    } else {
      state->backlog.insert(state->backlog.end(), candidates.begin(), end);
      frames = frames.subspan(end - candidates.begin());
    }
  }
}

PortQueue::PortState* PortQueue::find_port(int interface_index) const {
  for (const std::unique_ptr<PortState>& state : ports_) {
    if (state->port.tap.get_interface().index == interface_index) return state.get();
  }
  return nullptr;
}

void PortQueue::append_frame(PortState& state, const Frame& frame) {
  if (frame.size > state.port.tap.get_interface().mtu + max_link_headers_size) [[unlikely]] {
    drop_frames({&frame, 1}, DropReason::above_link_mtu);
  } else if (state.backlog.size() >= max_backlog_count) [[unlikely]] {
    drop_frames({&frame, 1}, DropReason::send_buffer_full);
  } else if (frame.buffer != nullptr) {
    state.backlog.push_back(frame);
  } else if (Frame copy = frame; allocate_frame(copy)) {
    std::memcpy(copy.data, frame.data, frame.size);
    state.backlog.push_back(copy);
  }
}

bool PortQueue::flush_frames() {
  bool is_complete = true;
  for (std::size_t port = 0; port < ports_.size(); ++port) {
    PortState& state = *ports_[port];
    std::vector<Frame>& backlog = state.backlog;
    if (backlog.empty()) continue;
    const std::size_t count = driver_.transmit_frames(port, index_, backlog);
    state.counters.transmitted.increment(count);
    backlog.erase(backlog.begin(), backlog.begin() + static_cast<std::ptrdiff_t>(count));
    if (count != 0) {
      state.blocked_time = TimePoint::max();
    } else {
      const TimePoint current_time = Clock::now();
      state.blocked_time = std::min(state.blocked_time, current_time);
      if (current_time - state.blocked_time >= backlog_timeout) {
        drop_frames(std::exchange(backlog, {}), DropReason::send_failed);
      }
    }
    is_complete &= backlog.empty();
  }
  return is_complete;
}

void PortQueue::discard_queued_frames(DropReason reason) {
  for (const auto& state : ports_) drop_frames(std::exchange(state->backlog, {}), reason);
}

void PortQueue::drop_frames(std::span<const Frame> frames, DropReason reason) {
  drops_.count_drop(reason, frames.size());
  free_frames(frames);
}

}  // namespace ipsecgw
