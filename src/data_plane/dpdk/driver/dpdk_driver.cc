#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_ethdev.h>
#include <rte_mbuf.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <thread>
#include <utility>

#include "data_plane/dpdk/device_driver.h"
#include "data_plane/dpdk/driver/buffer_stack.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

constexpr std::size_t burst_size = 128;
constexpr std::size_t header_prefetch_distance = 24;
constexpr std::uint32_t max_link_headers_size = RTE_ETHER_HDR_LEN + RTE_VLAN_HLEN;
constexpr std::size_t mebibyte = std::size_t{1} << 20U;
static_assert(RTE_PKTMBUF_HEADROOM >= device_headroom_size);

rte_mbuf* to_mbuf(const Frame& frame) { return reinterpret_cast<rte_mbuf*>(frame.buffer); }

void set_buffer(rte_mbuf* mbuf, Frame& frame) {
  frame.data = rte_pktmbuf_mtod(mbuf, std::uint8_t*);
  frame.buffer = reinterpret_cast<FrameBuffer*>(mbuf);
}

// Cards round the size of a receive buffer down to a multiple of 1 KiB.
std::uint32_t get_buffer_size(const DriverOptions& options) {
  std::uint32_t size = RTE_MBUF_DEFAULT_DATAROOM;
  for (const DeviceOptions& device : options.devices) {
    size = std::max<std::uint32_t>(size, device.mtu + max_link_headers_size + device_tailroom_size);
  }
  return RTE_PKTMBUF_HEADROOM + RTE_ALIGN_CEIL(size, 1024);
}

bool has_pci_device(const DriverOptions& options) {
  return std::ranges::any_of(options.devices, &DeviceOptions::is_pci);
}

// Returns null and sets rte_errno on failure.
rte_mempool* create_pool(const DriverOptions& options, std::uint16_t first_port_id) {
  const bool is_for_dma = has_pci_device(options);
  rte_pktmbuf_pool_private fields{.mbuf_data_room_size =
                                      static_cast<std::uint16_t>(get_buffer_size(options))};
  // Without the flag no buffer spans two pages, so small pages would each hold only one.
  rte_mempool* pool = rte_mempool_create_empty(
      "frames", options.buffer_count, sizeof(rte_mbuf) + fields.mbuf_data_room_size,
      /*cache_size=*/0, sizeof(fields),
      is_for_dma && options.uses_huge_pages ? rte_eth_dev_socket_id(first_port_id) : SOCKET_ID_ANY,
      is_for_dma ? 0 : RTE_MEMPOOL_F_NO_IOVA_CONTIG);
  if (pool == nullptr) return nullptr;
  rte_mempool_set_ops_byname(pool, register_buffer_stack(), nullptr);
  rte_pktmbuf_pool_init(pool, &fields);
  if (const int status = rte_mempool_populate_default(pool); status < 0) {
    rte_errno = -status;
    return nullptr;
  }
  rte_mempool_obj_iter(pool, rte_pktmbuf_init, nullptr);
  return pool;
}

std::vector<std::string> make_eal_arguments(const DriverOptions& options) {
  // The thread that initializes DPDK is pinned to this core, and then ends.
  std::vector<std::string> arguments{"ipsecgw", "--no-telemetry", "--log-level=warning",
                                     "--lcores=0@" + std::to_string(sched_getcpu()),
                                     "--single-file-segments"};
  for (const DeviceOptions& device : options.devices) {
    arguments.push_back((device.is_pci ? "--allow=" : "--vdev=") + device.name + device.arguments);
  }
  if (!has_pci_device(options)) arguments.insert(arguments.end(), {"--no-pci", "--iova-mode=va"});
  if (options.uses_huge_pages) {
    arguments.emplace_back("--in-memory");
    if (has_pci_device(options)) return arguments;  // The heap grows on the cards' NUMA node.
  } else {
    arguments.insert(arguments.end(), {"--no-huge", "--no-shconf"});
  }
  // A zero-copy memif needs the whole pool in the heap's first region.
  constexpr std::size_t object_overhead = 384;
  std::size_t object_size = get_buffer_size(options) + object_overhead;
  if (has_pci_device(options)) object_size = RTE_ALIGN_CEIL(object_size, 4096);
  const std::size_t pool_size = options.buffer_count * object_size;
  arguments.insert(arguments.end(), {"-m", std::to_string(pool_size / mebibyte + 32)});
  return arguments;
}

// DPDK's log, which it may write to until the process exits.
struct LogSink {
  static ssize_t write_text(void* cookie, const char* text, std::size_t size) {
    auto& sink = *static_cast<LogSink*>(cookie);
    std::string_view line(text, size);
    if (line.ends_with('\n')) line.remove_suffix(1);
    const std::lock_guard lock(sink.mutex);
    if (sink.log_message) {
      sink.log_message(line);
    } else if (line.find("/dev/null") == line.npos && line.find("runtime dir") == line.npos) {
      sink.start_messages.append("; ").append(line);
    }
    return static_cast<ssize_t>(size);
  }

  std::mutex mutex;
  std::string start_messages;
  std::function<void(std::string_view)> log_message;
};

// By port ID. DPDK leaves the new setup of such a device to the application.
std::array<std::atomic<bool>, RTE_MAX_ETHPORTS> ended_ports;

int record_ended_port(std::uint16_t port_id, rte_eth_event_type /*event*/, void* /*argument*/,
                      void* /*result*/) {
  ended_ports.at(port_id) = true;
  return 0;
}

class DpdkDriver final : public DeviceDriver {
 public:
  ~DpdkDriver() override {
    for (const Port& port : ports_) rte_eth_dev_stop(port.id);
  }

  std::string start_devices(const DriverOptions& options) override {
    static LogSink& sink = *new LogSink;
    rte_openlog_stream(fopencookie(&sink, "w", {.write = LogSink::write_text}));
    std::string problem;
    std::thread([&] { problem = start_on_main_lcore(options); }).join();
    const std::lock_guard lock(sink.mutex);
    sink.log_message = options.log_message;
    return problem.empty() ? problem : problem + sink.start_messages;
  }

  void register_thread() override { create_thread_stack(); }

  std::size_t receive_frames(std::size_t port, std::uint16_t queue,
                             std::span<Frame> frames) override {
    const std::uint16_t id = ports_[port].id;
    const std::uint32_t max_frame_size = ports_[port].max_frame_size;
    BufferOrder& order = ports_[port].queues[queue].receive_order;
    std::array<rte_mbuf*, burst_size> mbufs;
    std::size_t frame_count = 0;
    while (frame_count < frames.size()) {
      const auto limit =
          static_cast<std::uint16_t>(std::min(burst_size, frames.size() - frame_count));
      record_allocations(&order);
      const std::uint16_t count = rte_eth_rx_burst(id, queue, mbufs.data(), limit);
      record_allocations(nullptr);
      if (count == 0) break;
      // The driver writes these headers in its next call. It touched them a whole ring ago.
      order.remove_buffers(count, mbufs[count - 1]);
      order.visit_next_buffers(
          count, [](const void* buffer) { prefetch_line<PrefetchIntent::write>(buffer); });
      for (rte_mbuf* mbuf : std::span(mbufs).first(count)) {
        if (mbuf->nb_segs != 1 || mbuf->pkt_len > max_frame_size) [[unlikely]] {
          rte_pktmbuf_free(mbuf);
          continue;
        }
        Frame& frame = frames[frame_count++];
        set_buffer(mbuf, frame);
        frame.size = mbuf->pkt_len;
      }
      // The vector functions of some drivers return at most 32 frames.
      if (count < std::min<std::uint16_t>(limit, 32)) break;
    }
    return frame_count;
  }

  std::size_t transmit_frames(std::size_t port, std::uint16_t queue,
                              std::span<const Frame> frames) override {
    std::array<rte_mbuf*, burst_size> mbufs;
    // A driver first frees what has left: the previous call's frames, or as many as it now needs.
    Queue& state = ports_[port].queues[queue];
    state.transmit_order.visit_next_buffers(
        std::max(frames.size(), std::exchange(state.transmitted_count, frames.size())),
        [](const void* buffer) { prefetch_lines<2, PrefetchIntent::write>(buffer); });
    take_freed_buffers();
    // A header may have left the cache since its frame arrived, and drivers read both its lines.
    const auto prefetch_header = [frames](std::size_t index) {
      if (index < frames.size()) prefetch_lines<2, PrefetchIntent::write>(frames[index].buffer);
    };
    for (std::size_t index = 0; index < header_prefetch_distance; ++index) prefetch_header(index);
    std::size_t sent_count = 0;
    while (sent_count < frames.size()) {
      std::uint16_t count = 0;
      for (; count < burst_size && sent_count + count < frames.size(); ++count) {
        prefetch_header(sent_count + count + header_prefetch_distance);
        const Frame& frame = frames[sent_count + count];
        rte_mbuf* mbuf = mbufs[count] = to_mbuf(frame);
        mbuf->data_off =
            static_cast<std::uint16_t>(frame.data - static_cast<std::uint8_t*>(mbuf->buf_addr));
        mbuf->pkt_len = mbuf->data_len = static_cast<std::uint16_t>(frame.size);
      }
      const std::uint16_t taken_count =
          rte_eth_tx_burst(ports_[port].id, queue, mbufs.data(), count);
      state.transmit_order.add_buffers(
          {reinterpret_cast<void**>(mbufs.data()), std::min(taken_count, count)});
      const auto [freed_count, last_buffer] = take_freed_buffers();
      state.transmit_order.remove_buffers(freed_count, last_buffer);
      sent_count += std::min(taken_count, count);
      if (taken_count != count) break;
    }
    return sent_count;
  }

  bool allocate_buffer(Frame& frame) override {
    rte_mbuf* mbuf = rte_pktmbuf_alloc(pool_);
    if (mbuf != nullptr) set_buffer(mbuf, frame);
    return mbuf != nullptr;
  }

  // A buffer that no driver holds has one segment and one reference, as the pool requires.
  void free_buffers(std::span<const Frame> frames) override {
    std::array<void*, burst_size> mbufs;
    unsigned count = 0;
    for (const Frame& frame : frames) {
      mbufs[count] = frame.buffer;
      count += frame.buffer != nullptr ? 1 : 0;
      if (count == burst_size) rte_mempool_put_bulk(pool_, mbufs.data(), std::exchange(count, 0));
    }
    if (count != 0) rte_mempool_put_bulk(pool_, mbufs.data(), count);
  }

  PortStatus read_status(std::size_t port) override {
    const std::uint16_t id = ports_[port].id;
    rte_ether_addr address{};
    rte_eth_link link{};
    rte_eth_stats statistics{};
    rte_eth_macaddr_get(id, &address);
    rte_eth_link_get_nowait(id, &link);
    rte_eth_stats_get(id, &statistics);
    return {
        .mac_address = {std::to_array(address.addr_bytes)},
        .has_carrier = link.link_status == RTE_ETH_LINK_UP,
        .megabits_per_second = link.link_speed == RTE_ETH_SPEED_NUM_UNKNOWN ? 0 : link.link_speed,
        .missed_frame_count = statistics.imissed + statistics.rx_nombuf,
        .needs_restart = ended_ports.at(id)};
  }

 private:
  struct alignas(cache_line_size) Queue {
    BufferOrder receive_order;
    BufferOrder transmit_order;
    std::size_t transmitted_count = 0;  // In the previous call.
  };
  struct Port {
    std::uint16_t id = 0;
    std::uint32_t max_frame_size = 0;
    std::vector<Queue> queues;
  };

  static std::string describe_error(const std::string& operation, int error_number) {
    return "cannot " + operation + ": " + rte_strerror(std::abs(error_number));
  }

  std::string start_on_main_lcore(const DriverOptions& options) {
    std::vector<std::string> arguments = make_eal_arguments(options);
    std::vector<char*> pointers;
    pointers.reserve(arguments.size());
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    // DPDK would create an empty directory under /run, but tolerates one that cannot exist.
    setenv("RUNTIME_DIRECTORY", "/dev/null", /*replace=*/1);
    if (rte_eal_init(static_cast<int>(pointers.size()), pointers.data()) < 0) {
      return describe_error("initialize DPDK", rte_errno);
    }
    for (const DeviceOptions& device : options.devices) {
      Port port{.max_frame_size = device.mtu + max_link_headers_size,
                .queues = std::vector(options.queue_count, Queue{BufferOrder(options.ring_size),
                                                                 BufferOrder(options.ring_size)})};
      if (rte_eth_dev_get_port_by_name(device.name.c_str(), &port.id) != 0) {
        return "no driver has taken device " + device.name +
               (device.is_pci ? ": bind it to vfio-pci" : "");
      }
      if (pool_ == nullptr) pool_ = create_pool(options, port.id);
      if (pool_ == nullptr) {
        return describe_error("allocate " + std::to_string(options.buffer_count) + " buffers",
                              rte_errno);
      }
      if (std::string problem = start_port(port.id, device, options); !problem.empty())
        return problem;
      ports_.push_back(std::move(port));
    }
    return "";
  }

  std::string start_port(std::uint16_t id, const DeviceOptions& device,
                         const DriverOptions& options) {
    for (const rte_eth_event_type event : {RTE_ETH_EVENT_INTR_RESET, RTE_ETH_EVENT_INTR_RMV}) {
      rte_eth_dev_callback_register(id, event, record_ended_port, nullptr);
    }
    rte_eth_dev_info info{};
    rte_eth_dev_info_get(id, &info);
    const std::uint16_t max_queue_count = std::min(info.max_rx_queues, info.max_tx_queues);
    if (max_queue_count < options.queue_count) {
      return "device " + device.name + " has " + std::to_string(max_queue_count) +
             " queues, but needs one for each of " + std::to_string(options.queue_count) +
             " packet threads";
    }
    rte_eth_conf configuration{};
    // The driver of a virtual device would only apply its own, lower limit.
    if (device.is_pci) configuration.rxmode.mtu = device.mtu;
    const std::uint64_t hashes = info.flow_type_rss_offloads & (RTE_ETH_RSS_IP | RTE_ETH_RSS_UDP);
    if (options.queue_count > 1 && hashes != 0) {
      configuration.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
      configuration.rx_adv_conf.rss_conf.rss_hf = hashes;
    }
    auto receive_ring_size = static_cast<std::uint16_t>(options.ring_size);
    std::uint16_t transmit_ring_size = receive_ring_size;
    const auto socket = static_cast<unsigned>(pool_->socket_id);
    int status =
        rte_eth_dev_configure(id, options.queue_count, options.queue_count, &configuration);
    if (status == 0)
      status = rte_eth_dev_adjust_nb_rx_tx_desc(id, &receive_ring_size, &transmit_ring_size);
    for (std::uint16_t queue = 0; status == 0 && queue < options.queue_count; ++queue) {
      status = rte_eth_rx_queue_setup(id, queue, receive_ring_size, socket, nullptr, pool_);
      if (status == 0)
        status = rte_eth_tx_queue_setup(id, queue, transmit_ring_size, socket, nullptr);
    }
    if (status == 0) status = rte_eth_dev_start(id);
    if (status != 0) return describe_error("start device " + device.name, status);
    // For neighbor discovery and VRRP. A device without this function has no filter.
    if (device.is_pci) rte_eth_allmulticast_enable(id);
    return "";
  }

  rte_mempool* pool_ = nullptr;
  std::vector<Port> ports_;
};

}  // namespace

DeviceDriver* ipsecgw_create_device_driver() { return new DpdkDriver; }

}  // namespace ipsecgw
