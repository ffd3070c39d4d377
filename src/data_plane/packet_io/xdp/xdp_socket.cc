#include "data_plane/packet_io/xdp/xdp_socket.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <atomic>
#include <cerrno>

namespace ipsecgw {
namespace {

constexpr int xdp_max_tx_skb_budget = 9;  // A socket option that Debian 12's headers lack.
constexpr std::uint32_t chunk_size = 2048;
static_assert(XdpSocket::max_frame_size == chunk_size - XDP_PACKET_HEADROOM);

class KernelXdpSocket final : public XdpSocket {
 public:
  explicit KernelXdpSocket(XdpSocketOptions options) : options_(std::move(options)) {}
  KernelXdpSocket(const KernelXdpSocket&) = delete;  // libxdp keeps pointers to the rings.
  ~KernelXdpSocket() override {
    xsk_socket__delete(socket_);
    xsk_umem__delete(umem_);
    if (memory_ != nullptr) munmap(memory_, get_memory_size());
  }

  Expected<void> create_umem() {
    void* memory = mmap(nullptr, get_memory_size(), PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return make_system_error("allocate AF_XDP frames");
    memory_ = static_cast<std::uint8_t*>(memory);
    madvise(memory_, get_memory_size(), MADV_HUGEPAGE);
    // Registration would fault the pages in under a lock that blocks other threads' allocations.
    std::fill_n(memory_, get_memory_size(), 0);
    const xsk_umem_config config{.fill_size = options_.receive_frame_count,
                                 .comp_size = options_.send_frame_count,
                                 .frame_size = chunk_size};
    errno = -xsk_umem__create(&umem_, memory_, get_memory_size(), &fill_ring_, &completion_ring_,
                              &config);
    if (errno != 0) return make_system_error("register AF_XDP frames");
    return {};
  }

  Expected<void> bind_socket() {
    const int copy_flag = permits_zero_copy(options_.interface_mtu) ? 0 : XDP_COPY;
    const xsk_socket_config config{
        .rx_size = options_.receive_frame_count,
        .tx_size = options_.send_frame_count,
        .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
        .bind_flags = static_cast<std::uint16_t>(XDP_USE_NEED_WAKEUP | copy_flag)};
    errno = -xsk_socket__create(&socket_, options_.interface_name.c_str(), options_.queue_index,
                                umem_, &receive_ring_, &send_ring_, &config);
    if (errno == EBUSY) {
      return make_error(ErrorCode::already_exists, "queue {} of '{}' has another AF_XDP socket",
                        options_.queue_index, options_.interface_name);
    }
    if (errno != 0) {
      return make_system_error(fmt::format("bind an AF_XDP socket to queue {} of '{}'",
                                           options_.queue_index, options_.interface_name));
    }
    // In copy mode, frames in flight are also charged to the send buffer.
    const auto size = static_cast<int>(options_.send_frame_count * chunk_size);
    if (setsockopt(get_descriptor(), SOL_SOCKET, SO_SNDBUFFORCE, &size, sizeof(size)) != 0) {
      return make_system_error(fmt::format("set socket option SO_SNDBUFFORCE={}", size));
    }
    // Kernels before 6.17 refuse the option, and send 32 frames per system call.
    setsockopt(get_descriptor(), SOL_XDP, xdp_max_tx_skb_budget, &options_.send_frame_count,
               sizeof(options_.send_frame_count));
    return {};
  }

  // The first receive_frame_count chunks are for receiving, and the rest for sending.
  void distribute_chunks() {
    for (std::uint64_t offset = 0; offset < get_memory_size(); offset += chunk_size) {
      if (received_frames_.size() < options_.receive_frame_count) {
        received_frames_.emplace_back(memory_ + offset, chunk_size);
      } else {
        free_offsets_.push_back(offset);
      }
    }
    recycle_received_frames();
  }

  int get_descriptor() const override { return xsk_socket__fd(socket_); }
  std::uint32_t get_queue_index() const override { return options_.queue_index; }

  bool is_zero_copy() const override {
    return (read_option<xdp_options>(XDP_OPTIONS).flags & XDP_OPTIONS_ZEROCOPY) != 0;
  }

  std::span<const MutableByteSpan> receive_frames() override {
    recycle_received_frames();
    std::uint32_t first_index = 0;
    const std::uint32_t frame_count =
        xsk_ring_cons__peek(&receive_ring_, receive_batch_size, &first_index);
    for (std::uint32_t index = 0; index < frame_count; ++index) {
      const xdp_desc* descriptor = xsk_ring_cons__rx_desc(&receive_ring_, first_index + index);
      received_frames_.emplace_back(memory_ + descriptor->addr, descriptor->len);
    }
    xsk_ring_cons__release(&receive_ring_, frame_count);
    return received_frames_;
  }

  std::uint32_t get_waiting_count() const override {
    return std::atomic_ref(*receive_ring_.producer).load() - receive_ring_.cached_cons;
  }

  std::uint64_t read_receive_drop_count() const override {
    const auto statistics = read_option<xdp_statistics>(XDP_STATISTICS);
    return statistics.rx_dropped + statistics.rx_ring_full;
  }

  MutableByteSpan reserve_frame(std::size_t size) override {
    IPSECGW_CHECK(size <= max_frame_size, "size={} exceeds {}", size, max_frame_size);
    if (free_offsets_.empty()) flush_frames();
    std::uint32_t index = 0;
    if (free_offsets_.empty() || xsk_ring_prod__reserve(&send_ring_, 1, &index) == 0) return {};
    const std::uint64_t offset = free_offsets_.back();
    free_offsets_.pop_back();
    *xsk_ring_prod__tx_desc(&send_ring_, index) = {.addr = offset,
                                                   .len = static_cast<std::uint32_t>(size)};
    ++reserved_count_;
    return {memory_ + offset, size};
  }

  void flush_frames() override {
    xsk_ring_prod__submit(&send_ring_, std::exchange(reserved_count_, 0));
    // In copy mode, one call has a budget, and stops after a frame that the driver drops.
    std::uint32_t queued_count = get_queued_count();
    while (queued_count != 0 && xsk_ring_prod__needs_wakeup(&send_ring_) != 0) {
      sendto(get_descriptor(), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
      const std::uint32_t previous_count = std::exchange(queued_count, get_queued_count());
      if (queued_count == previous_count) break;
    }
    reclaim_sent_frames();
  }

  bool has_queued_frames() override { return get_queued_count() != 0; }

 private:
  template <typename Value>
  Value read_option(int option) const {
    Value value{};
    socklen_t size = sizeof(value);
    getsockopt(get_descriptor(), SOL_XDP, option, &value, &size);
    return value;
  }

  std::size_t get_memory_size() const {
    return std::size_t{options_.receive_frame_count + options_.send_frame_count} * chunk_size;
  }

  std::uint32_t get_queued_count() {
    return options_.send_frame_count - xsk_prod_nb_free(&send_ring_, options_.send_frame_count);
  }

  void recycle_received_frames() {
    for (const MutableByteSpan frame : received_frames_) {
      unfilled_offsets_.push_back((frame.data() - memory_) / chunk_size * chunk_size);
    }
    received_frames_.clear();
    // The kernel publishes its position in the fill ring lazily, so the ring can appear full.
    auto frame_count = static_cast<std::uint32_t>(unfilled_offsets_.size());
    frame_count = std::min(frame_count, xsk_prod_nb_free(&fill_ring_, frame_count));
    if (frame_count == 0) return;
    std::uint32_t first_index = 0;
    xsk_ring_prod__reserve(&fill_ring_, frame_count, &first_index);
    for (std::uint32_t index = 0; index < frame_count; ++index) {
      *xsk_ring_prod__fill_addr(&fill_ring_, first_index + index) = unfilled_offsets_[index];
    }
    unfilled_offsets_.erase(unfilled_offsets_.begin(), unfilled_offsets_.begin() + frame_count);
    xsk_ring_prod__submit(&fill_ring_, frame_count);
    if (xsk_ring_prod__needs_wakeup(&fill_ring_) != 0) {
      recvfrom(get_descriptor(), nullptr, 0, MSG_DONTWAIT, nullptr, nullptr);
    }
  }

  void reclaim_sent_frames() {
    std::uint32_t first_index = 0;
    const std::uint32_t frame_count =
        xsk_ring_cons__peek(&completion_ring_, options_.send_frame_count, &first_index);
    for (std::uint32_t index = 0; index < frame_count; ++index) {
      free_offsets_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, first_index + index));
    }
    xsk_ring_cons__release(&completion_ring_, frame_count);
  }

  const XdpSocketOptions options_;
  std::uint8_t* memory_ = nullptr;
  xsk_umem* umem_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod send_ring_{};
  xsk_ring_cons completion_ring_{};
  std::vector<MutableByteSpan> received_frames_;
  // A queue, so that the kernel uses chunks in the order of their addresses, which a CPU
  // prefetches.
  std::vector<std::uint64_t> unfilled_offsets_;
  std::vector<std::uint64_t> free_offsets_;  // A stack, so that sending reuses cached chunks.
  std::uint32_t reserved_count_ = 0;
};

}  // namespace

Expected<std::unique_ptr<XdpSocket>> XdpSocket::open(const XdpSocketOptions& options) {
  auto socket = std::make_unique<KernelXdpSocket>(options);
  RETURN_IF_ERROR(socket->create_umem());
  RETURN_IF_ERROR(socket->bind_socket());
  socket->distribute_chunks();
  return socket;
}

}  // namespace ipsecgw
