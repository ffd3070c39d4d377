#include "bench/frame_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/mman.h>

#include <atomic>

#include "bench/address_plan.h"

namespace ipsecgw::bench {
namespace {

// The kernel closes a block when it is full or after 1 ms. A block holds the largest GSO frame.
constexpr std::size_t block_size = 128U << 10;
constexpr std::size_t block_count = 128;
constexpr int send_buffer_size = 256 << 20;
constexpr std::uint32_t ipv4_destination_offset = 16;

template <typename Value>
Expected<void> set_option(int descriptor, int level, int option, const Value& value) {
  if (setsockopt(descriptor, level, option, &value, sizeof(value)) == 0) return {};
  return make_system_error(fmt::format("set option {} of a packet socket", option));
}

Expected<std::uint8_t*> map_receive_ring(int descriptor) {
  RETURN_IF_ERROR(set_option(descriptor, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3}));
  RETURN_IF_ERROR(set_option(descriptor, SOL_PACKET, PACKET_RX_RING,
                             tpacket_req3{.tp_block_size = block_size,
                                          .tp_block_nr = block_count,
                                          .tp_frame_size = block_size,
                                          .tp_frame_nr = block_count,
                                          .tp_retire_blk_tov = 1}));
  void* const ring =
      mmap(nullptr, block_size * block_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (ring == MAP_FAILED) return make_system_error("map the ring of a packet socket");
  return static_cast<std::uint8_t*>(ring);
}

Expected<void> join_fanout_group(int descriptor) {
  // Only a socket for all protocols sees the frames of a bridge's port.
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("bind a packet socket");
  }
  RETURN_IF_ERROR(set_option(descriptor, SOL_PACKET, PACKET_FANOUT, PACKET_FANOUT_CBPF << 16));
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_ABS, ipv4_destination_offset),
      BPF_STMT(BPF_ALU | BPF_RSH, tenant_side_shift),
      BPF_STMT(BPF_ALU | BPF_AND, 1),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_ABS, ipv4_destination_offset),
      BPF_STMT(BPF_ALU | BPF_RSH, thread_index_shift - 1),
      BPF_STMT(BPF_ALU | BPF_AND, 2 * (max_thread_count - 1)),
      BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  return set_option(descriptor, SOL_PACKET, PACKET_FANOUT_DATA,
                    sock_fprog{program.size(), program.data()});
}

}  // namespace

Expected<std::unique_ptr<FrameSocket>> FrameSocket::open() {
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_system_error("create a packet socket");
  const int value = descriptor.get_value();
  RETURN_IF_ERROR(set_option(value, SOL_SOCKET, SO_SNDBUFFORCE, send_buffer_size));
  RETURN_IF_ERROR(set_option(value, SOL_PACKET, PACKET_VNET_HDR, 1));
  ASSIGN_OR_RETURN(std::uint8_t* const ring, map_receive_ring(value));
  std::unique_ptr<FrameSocket> frame_socket(new FrameSocket(std::move(descriptor), ring));
  RETURN_IF_ERROR(join_fanout_group(value));
  return frame_socket;
}

FrameSocket::~FrameSocket() { munmap(ring_, block_size * block_count); }

void FrameSocket::send_frames(std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    const int sent_count =
        sendmmsg(get_descriptor(), messages.data(), static_cast<unsigned>(messages.size()), 0);
    if (sent_count < 0 && errno != ENOBUFS) ++dropped_frame_count_;
    messages = messages.subspan(std::max(sent_count, 1));
  }
}

std::optional<ReceivedFrame> FrameSocket::read_frame() {
  if (unread_frame_count_ == 0) return std::nullopt;
  --unread_frame_count_;
  const auto& header = *reinterpret_cast<const tpacket3_hdr*>(next_frame_);
  const MutableByteSpan frame(next_frame_ + header.tp_mac, header.tp_snaplen);
  next_frame_ += header.tp_next_offset;
  OffloadHeader offload;
  std::memcpy(&offload, frame.data() - sizeof(offload), sizeof(offload));
  return ReceivedFrame{frame.subspan(ETH_HLEN), offload.segment_size,
                       WallTime(std::chrono::seconds(header.tp_sec) + Duration(header.tp_nsec))};
}

void FrameSocket::advance_block() {
  if (unread_frame_count_ > 0) return;
  if (std::exchange(next_frame_, nullptr) != nullptr) {
    std::atomic_ref(get_block().hdr.bh1.block_status).store(TP_STATUS_KERNEL);
    block_index_ = (block_index_ + 1) % block_count;
  }
  tpacket_hdr_v1& header = get_block().hdr.bh1;
  if ((std::atomic_ref(header.block_status).load() & TP_STATUS_USER) == 0) return;
  next_frame_ = ring_ + block_index_ * block_size + header.offset_to_first_pkt;
  unread_frame_count_ = header.num_pkts;
}

std::uint64_t FrameSocket::count_dropped_frames() {
  tpacket_stats_v3 statistics{};  // Reading them resets them.
  socklen_t size = sizeof(statistics);
  const int status =
      getsockopt(get_descriptor(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  IPSECGW_CHECK(status == 0, "PACKET_STATISTICS failed with errno={}", errno);
  return dropped_frame_count_ += statistics.tp_drops;
}

tpacket_block_desc& FrameSocket::get_block() const {
  return *reinterpret_cast<tpacket_block_desc*>(ring_ + block_index_ * block_size);
}

}  // namespace ipsecgw::bench
