#include "data_plane/packet_io/direct/xdp_transmitter.h"

#include <net/if.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <cerrno>

#include "data_plane/packet_io/routing/link_topology.h"
#include "shared/packet/copy_bytes.h"

namespace ipsecgw {
namespace {

// Debian 12's headers lack these.
constexpr int xdp_max_tx_skb_budget = 9;
constexpr std::uint16_t xdp_use_sg = 1U << 4U;
constexpr std::uint32_t xdp_packet_continues = 1;

constexpr std::uint32_t max_part_size = 4096;  // Of one descriptor.
constexpr std::uint32_t ring_size = 1024;
// Parts are packed one after another, and any ring_size consecutive ones do not overlap.
struct alignas(max_part_size) FrameMemory {
  std::array<std::uint8_t, std::size_t{ring_size + 1} * max_part_size> bytes{};
};

class KernelXdpTransmitter final : public XdpTransmitter {
 public:
  KernelXdpTransmitter() = default;
  KernelXdpTransmitter(const KernelXdpTransmitter&) = delete;  // libxdp points to the rings.
  ~KernelXdpTransmitter() override {
    xsk_socket__delete(socket_);
    xsk_umem__delete(umem_);
  }

  Expected<void> bind_free_queue(const char* interface_name) {
    const xsk_umem_config umem_config{.fill_size = 1,
                                      .comp_size = ring_size,
                                      .frame_size = max_part_size,
                                      .flags = XDP_UMEM_UNALIGNED_CHUNK_FLAG};
    errno = -xsk_umem__create(&umem_, memory_.get(), sizeof(FrameMemory), &fill_ring_,
                              &completion_ring_, &umem_config);
    if (errno != 0) return make_system_error("lock the memory of an AF_XDP socket");
    // In zero-copy mode the socket would also take over what the queue receives.
    const xsk_socket_config config{.tx_size = ring_size,
                                   .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                   .bind_flags = XDP_COPY | xdp_use_sg};
    std::uint32_t queue_index = 0;
    for (;; ++queue_index) {
      errno = -xsk_socket__create(&socket_, interface_name, queue_index, umem_, nullptr,
                                  &send_ring_, &config);
      if (errno != EBUSY) break;
    }
    if (errno != 0) {
      return make_system_error(fmt::format("bind to queue {} of '{}', the first not in use",
                                           queue_index, interface_name));
    }
    set_option(SOL_SOCKET, SO_SNDBUFFORCE, sizeof(FrameMemory));
    // Kernels before 6.17 refuse the option, and send 32 frames per system call.
    set_option(SOL_XDP, xdp_max_tx_skb_budget, ring_size);
    return {};
  }

  bool queue_frame(ByteSpan frame) override {
    const auto part_count = static_cast<std::uint32_t>((frame.size() - 1) / max_part_size + 1);
    std::uint32_t index = 0;
    if (pending_count_ + part_count > ring_size ||
        xsk_ring_prod__reserve(&send_ring_, part_count, &index) == 0) {
      return false;
    }
    while (!frame.empty()) {
      const ByteSpan part = frame.first(std::min<std::size_t>(frame.size(), max_part_size));
      frame = frame.subspan(part.size());
      if (offset_ + part.size() > sizeof(FrameMemory)) offset_ = 0;
      copy_bytes(part, MutableByteSpan(memory_->bytes).subspan(offset_));
      *xsk_ring_prod__tx_desc(&send_ring_, index++) = {
          .addr = offset_,
          .len = static_cast<std::uint32_t>(part.size()),
          .options = frame.empty() ? 0 : xdp_packet_continues};
      offset_ += part.size();
    }
    xsk_ring_prod__submit(&send_ring_, part_count);
    pending_count_ += part_count;
    return true;
  }

  bool flush_frames(DropCounters& drops) override {
    // One call has a budget, and stops after a frame that the driver drops.
    for (std::uint32_t queued_count = get_queued_count(); queued_count != 0;) {
      if (send(xsk_socket__fd(socket_), nullptr, 0, MSG_DONTWAIT) != 0) {
        if (errno == ENETDOWN || errno == ENXIO) return false;
        if (errno == EBUSY) drops.count_drop(DropReason::send_buffer_full);
      }
      const std::uint32_t previous_count = std::exchange(queued_count, get_queued_count());
      if (queued_count == previous_count) break;
    }
    reclaim_parts();
    return true;
  }

  std::uint32_t get_queued_count() override {
    return ring_size - xsk_prod_nb_free(&send_ring_, ring_size);
  }

  bool is_idle() override {
    reclaim_parts();
    return pending_count_ == 0;
  }

 private:
  void set_option(int level, int option, int value) {
    setsockopt(xsk_socket__fd(socket_), level, option, &value, sizeof(value));
  }

  void reclaim_parts() {
    std::uint32_t index = 0;
    const std::uint32_t part_count = xsk_ring_cons__peek(&completion_ring_, ring_size, &index);
    xsk_ring_cons__release(&completion_ring_, part_count);
    pending_count_ -= part_count;
    if (pending_count_ == 0) offset_ = 0;  // The start of the memory is still in the cache.
  }

  const std::unique_ptr<FrameMemory> memory_ = std::make_unique<FrameMemory>();
  xsk_umem* umem_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_ring_{};
  xsk_ring_prod send_ring_{};
  xsk_ring_cons completion_ring_{};
  std::size_t offset_ = 0;           // Of the next part.
  std::uint32_t pending_count_ = 0;  // Parts that are queued, or held by the interface.
};

}  // namespace

Expected<std::unique_ptr<XdpTransmitter>> XdpTransmitter::open(int interface_index) {
  std::array<char, IF_NAMESIZE> name{};
  if_indextoname(interface_index, name.data());
  // The kernel gives AF_XDP frames no protocol, so a bond would hash only their MAC addresses.
  if (LinkTopology::read().uses_bond(name.data())) {
    return make_error(ErrorCode::failed_precondition,
                      "'{}' uses a bond, which would send every frame through one member",
                      name.data());
  }
  auto transmitter = std::make_unique<KernelXdpTransmitter>();
  RETURN_IF_ERROR(transmitter->bind_free_queue(name.data()));
  return transmitter;
}

}  // namespace ipsecgw
