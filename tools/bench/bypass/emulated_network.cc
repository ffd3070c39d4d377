#include "bench/bypass/emulated_network.h"

#include <immintrin.h>
#include <sched.h>
#include <sys/prctl.h>

#include "bench/bypass/ethernet_frame.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::bench {
namespace {

using checker::Direction;

constexpr std::size_t network_batch_size = 64;
// How far one direction's trace may run ahead of the other's, which keeps their mix constant.
constexpr double max_lead_frame_count = 256;
// Between polls that found nothing to do. Faster ones would keep taking the rings' cache lines from
// the gateway, which a card does not do.
constexpr Duration playback_poll_interval = 2us;
constexpr Duration idle_poll_interval = 100us;

// Limits the frames that are in flight.
class SendWindow {
 public:
  SendWindow(const Playback& playback, std::size_t size) : playback_(playback), size_(size) {}

  [[nodiscard]] bool has_room(TimePoint time) {
    const auto& [inbound, outbound] = playback_.streams;
    const std::size_t captured_count = inbound.captured_count + outbound.captured_count;
    const std::size_t sent_count = inbound.sent_count + outbound.sent_count;
    const std::size_t missing_count = sent_count - std::min(sent_count, captured_count);
    if (std::exchange(captured_count_, captured_count) != captured_count) capture_time_ = time;
    if (time - capture_time_ > loss_timeout) {
      capture_time_ = time;
      lost_count_ = missing_count;
    }
    lost_count_ = std::min(lost_count_, missing_count);
    return missing_count - lost_count_ < size_;
  }

 private:
  // If nothing arrives for this long, the missing frames are presumed lost.
  static constexpr Duration loss_timeout = 200ms;

  const Playback& playback_;
  const std::size_t size_;
  std::size_t captured_count_ = 0;
  std::size_t lost_count_ = 0;
  TimePoint capture_time_ = Clock::now();
};

void wait_for_next_poll() {
  for (const TimePoint end = Clock::now() + playback_poll_interval; Clock::now() < end;) {
    _mm_pause();
  }
}

}  // namespace

EmulatedNetwork::EmulatedNetwork(NetworkOptions options)
    : options_(std::move(options)), links_(options_.links.size()) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const LinkOptions& link = options_.links[index];
    if (link.network == NetworkKind::internal) {
      switch_ports_.push_back({link.mac_address.value(), &links_[index]});
    } else {
      get_network(link.network).links.push_back(&links_[index]);
    }
  }
}

Expected<std::unique_ptr<EmulatedNetwork>> EmulatedNetwork::start(NetworkOptions options) {
  std::unique_ptr<EmulatedNetwork> network(new EmulatedNetwork(std::move(options)));
  ASSIGN_OR_RETURN(network->server_,
                   MemifServer::start(network->options_.socket_path, network->links_));
  network->stop_playback();
  return network;
}

void EmulatedNetwork::send_host_frame(NetworkKind network, Bytes frame) {
  OutsideNetwork& state = get_network(network);
  state.frames_from_hosts.access_value([&](std::deque<Bytes>& frames) {
    frames.push_back(std::move(frame));
    state.has_frames_from_hosts = true;
  });
}

std::deque<Bytes> EmulatedNetwork::take_host_frames(NetworkKind network) {
  return get_network(network).frames_for_hosts.access_value(
      [](std::deque<Bytes>& frames) { return std::exchange(frames, {}); });
}

void EmulatedNetwork::start_pinned_thread(std::function<void(const std::stop_token&)> function) {
  const int core = options_.cores[threads_.size() % options_.cores.size()];
  threads_.emplace_back([core, function = std::move(function)](const std::stop_token& stop_token) {
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    IPSECGW_CHECK(sched_setaffinity(0, sizeof(cores), &cores) == 0, "core {} is unavailable", core);
    prctl(PR_SET_NAME, "network");
    function(stop_token);
  });
}

void EmulatedNetwork::start_playback(Playback& playback) {
  const auto start_polling = [this](std::function<bool()> move_frames) {
    start_pinned_thread([move_frames = std::move(move_frames)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        if (!move_frames()) wait_for_next_poll();
      }
    });
  };
  threads_.clear();
  start_polling([this] { return switch_frames(); });
  start_polling([&] { return receive_frames(NetworkKind::tenant, &playback.streams.inbound); });
  start_polling([&] { return receive_frames(NetworkKind::peer, &playback.streams.outbound); });
  for (const Direction direction : checker::all_directions) {
    start_pinned_thread([this, &playback, direction](const std::stop_token& stop_token) {
      send_trace(stop_token, playback, direction);
    });
  }
}

void EmulatedNetwork::stop_playback() {
  threads_.clear();
  start_pinned_thread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      bool has_moved_frames = switch_frames();
      for (const NetworkKind network : {NetworkKind::peer, NetworkKind::tenant}) {
        has_moved_frames |= send_host_frames(network);
        has_moved_frames |= receive_frames(network, /*stream=*/nullptr);
      }
      if (!has_moved_frames) std::this_thread::sleep_for(idle_poll_interval);
    }
  });
}

std::size_t EmulatedNetwork::count_queued_frames() const {
  std::size_t count = 0;
  for (const MemifLink& link : links_) {
    count += link.count_queued_input() + link.count_queued_output();
  }
  return count;
}

void EmulatedNetwork::send_trace(const std::stop_token& stop_token, Playback& playback,
                                 Direction direction) {
  const bool is_inbound = direction == Direction::inbound;
  const NetworkKind network = is_inbound ? NetworkKind::peer : NetworkKind::tenant;
  Stream& stream = playback.streams[direction];
  const Stream& other_stream = is_inbound ? playback.streams.outbound : playback.streams.inbound;
  const std::span<const ByteSpan> frames = stream.trace->get_frames();
  const std::size_t other_frame_count = other_stream.trace->get_frames().size();
  const double size_ratio = static_cast<double>(frames.size()) /
                            static_cast<double>(std::max<std::size_t>(1, other_frame_count));
  const auto is_ingress_empty = [](const OutsideNetwork& state) {
    return state.links.front()->count_queued_input() == 0;
  };

  SendWindow window(playback, options_.max_in_flight_count);
  std::size_t sent_count = 0;
  for (TimePoint previous_time = Clock::now(); !stop_token.stop_requested();) {
    const bool is_starved = is_inbound && std::ranges::all_of(outside_networks_, is_ingress_empty);
    const TimePoint time = Clock::now();
    if (is_starved) playback.starved_time = playback.starved_time.load() + (time - previous_time);
    previous_time = time;

    send_host_frames(network);
    const std::size_t other_count = other_stream.sent_count.load(std::memory_order_relaxed);
    const bool is_ahead =
        other_count<other_frame_count&& static_cast<double>(sent_count)> size_ratio *
            static_cast<double>(other_count) +
        max_lead_frame_count;
    std::size_t count = 0;
    if (window.has_room(time) && !is_ahead &&
        count_queued_frames() + 2 * network_batch_size <= options_.max_queued_frame_count) {
      count = get_network(network).links.front()->write_frames(
          frames.subspan(sent_count, std::min(network_batch_size, frames.size() - sent_count)));
    }
    std::ranges::fill(stream.trace->get_times().subspan(sent_count, count), time);
    if (count == 0) {
      wait_for_next_poll();
    } else {
      stream.sent_count.store(sent_count += count, std::memory_order_relaxed);
    }
  }
}

// A frame waits while its destination's ring is full. One for an unknown address is discarded.
bool EmulatedNetwork::switch_frames() {
  bool has_moved_frames = false;
  std::array<ByteSpan, network_batch_size> buffer;
  for (const SwitchPort& source : switch_ports_) {
    std::span<const ByteSpan> frames = source.link->read_frames(buffer);
    while (!frames.empty()) {
      const MacAddress address = read_mac_address(frames.front().data());
      const auto has_address = [&](ByteSpan frame) {
        return read_mac_address(frame.data()) == address;
      };
      std::size_t count = std::ranges::find_if_not(frames, has_address) - frames.begin();
      const auto destination = std::ranges::find(switch_ports_, address, &SwitchPort::mac_address);
      if (destination != switch_ports_.end()) {
        count = destination->link->write_frames(frames.first(count));
      }
      if (count == 0) break;
      source.link->release_frames(count);
      frames = frames.subspan(count);
      has_moved_frames = true;
    }
  }
  return has_moved_frames;
}

bool EmulatedNetwork::send_host_frames(NetworkKind network) {
  OutsideNetwork& state = get_network(network);
  if (!state.has_frames_from_hosts) return false;
  return state.frames_from_hosts.access_value([&](std::deque<Bytes>& frames) {
    const auto batch_size =
        static_cast<std::ptrdiff_t>(std::min(network_batch_size, frames.size()));
    const std::vector<ByteSpan> batch(frames.begin(), frames.begin() + batch_size);
    const auto count = static_cast<std::ptrdiff_t>(state.links.front()->write_frames(batch));
    frames.erase(frames.begin(), frames.begin() + count);
    state.has_frames_from_hosts = !frames.empty();
    return count != 0;
  });
}

bool EmulatedNetwork::receive_frames(NetworkKind network, Stream* stream) {
  OutsideNetwork& state = get_network(network);
  bool has_moved_frames = false;
  std::array<ByteSpan, network_batch_size> buffer;
  for (MemifLink* const link : state.links) {
    const std::span<const ByteSpan> frames = link->read_frames(buffer);
    if (frames.empty()) continue;
    const TimePoint time = Clock::now();
    for (const ByteSpan frame : frames) {
      if (stream != nullptr && (network == NetworkKind::tenant || is_esp_frame(frame))) {
        stream->capture->add_frame(frame, time);
      } else {
        state.frames_for_hosts.access_value(
            [&](std::deque<Bytes>& queue) { queue.emplace_back(frame.begin(), frame.end()); });
      }
    }
    link->release_frames(frames.size());
    if (stream != nullptr) {
      stream->captured_count.store(stream->capture->get_frames().size(), std::memory_order_relaxed);
    }
    has_moved_frames = true;
  }
  return has_moved_frames;
}

}  // namespace ipsecgw::bench
