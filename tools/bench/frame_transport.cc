#include "bench/frame_transport.h"

#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <sched.h>

#include <future>
#include <list>

#include "bench/address_plan.h"
#include "bench/frame_socket.h"
#include "checker/test_packet.h"
#include "data_plane/packet_io/udp_sender.h"
#include "load/polling_transport.h"
#include "shared/packet/checksum.h"

namespace ipsecgw::bench {
namespace {

using load::PortKind;

constexpr std::size_t udp_offset = ETH_HLEN + ipv4_header_size;
constexpr std::size_t udp_payload_offset = udp_offset + udp_header_size;
// Keeps a thread's sends from waiting long for its checks.
constexpr std::size_t max_batch_datagram_count = 128;

enum class Framing { udp, esp, plain_ip };

Framing choose_framing(const Wiring& wiring, PortKind kind) {
  if (kind == PortKind::vtep) return wiring.uses_vxlan ? Framing::udp : Framing::plain_ip;
  return wiring.uses_udp_encapsulation ? Framing::udp : Framing::esp;
}

class FrameOutput final : public DatagramOutput {
 public:
  FrameOutput(FrameSocket& socket, const Wiring& wiring, PortKind kind, std::uint16_t port,
              bool uses_gso)
      : socket_(socket),
        wiring_(wiring),
        kind_(kind),
        framing_(choose_framing(wiring, kind)),
        port_(port),
        uses_gso_(uses_gso && framing_ == Framing::udp) {}

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    headers_.resize(datagrams.size());
    io_vectors_.resize(2 * datagrams.size());
    messages_.clear();
    iovec* io_vector = io_vectors_.data();
    for (auto headers = headers_.begin(); !datagrams.empty(); ++headers) {
      const auto run = datagrams.first(uses_gso_ ? get_gso_run_length(datagrams) : 1);
      datagrams = datagrams.subspan(run.size());
      messages_.push_back({.msg_hdr = {.msg_name = &headers->link,
                                       .msg_namelen = sizeof(headers->link),
                                       .msg_iov = io_vector,
                                       .msg_iovlen = 1 + run.size()}});
      *io_vector++ = {&headers->offload, sizeof(OffloadHeader) + write_headers(*headers, run)};
      for (const OutgoingDatagram& datagram : run) {
        const ByteSpan payload =
            datagram.payload.subspan(framing_ == Framing::plain_ip ? vxlan_headers_size : 0);
        *io_vector++ = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
      }
    }
    socket_.send_frames(messages_);
  }

 private:
  struct Headers {
    sockaddr_ll link;
    OffloadHeader offload;
    std::array<std::uint8_t, udp_payload_offset> frame;
  };

  [[nodiscard]] int select_interface(const OutgoingDatagram& datagram) const {
    const bool is_peer = kind_ == PortKind::peer;
    if (!wiring_.tunnel_interfaces.empty()) {
      const peer::TunnelId id =
          is_peer ? get_tunnel_of_peer(datagram.source_address.value())
                  : checker::read_packet_label(datagram.payload.subspan(vxlan_headers_size))
                        .value()
                        .tunnel;
      if (const int index = wiring_.tunnel_interfaces[id]; index != 0) return index;
    }
    return is_peer ? wiring_.peer_interface : wiring_.tenant_interface;
  }

  // Returns the number of bytes of headers.frame that it wrote.
  std::size_t write_headers(Headers& headers, std::span<const OutgoingDatagram> run) {
    headers = {.link = {.sll_family = AF_PACKET,
                        .sll_protocol = htons(ETH_P_IP),
                        .sll_ifindex = select_interface(run.front())}};
    std::ranges::copy(wiring_.gateway_mac.bytes, headers.frame.begin());
    std::ranges::copy(wiring_.router_mac.bytes, &headers.frame[ETH_ALEN]);
    write_big_endian<std::uint16_t>(&headers.frame[offsetof(ethhdr, h_proto)], ETH_P_IP);
    if (framing_ == Framing::plain_ip) return ETH_HLEN;

    const bool is_udp = framing_ == Framing::udp;
    std::size_t ip_payload_size = is_udp ? udp_header_size : 0;
    for (const OutgoingDatagram& datagram : run) ip_payload_size += datagram.payload.size();
    const IpHeader ip_header{run.front().source_address.value(), run.front().destination.address,
                             is_udp ? ip_protocol_udp : std::uint8_t{IPPROTO_ESP}};
    write_ip_header(std::span(ip_packet_).first(ipv4_header_size + ip_payload_size), ip_header);
    std::copy_n(ip_packet_.begin(), ipv4_header_size, &headers.frame[ETH_HLEN]);
    if (!is_udp) return udp_offset;
    write_udp_header(headers, ip_header, run, ip_payload_size);
    return udp_payload_offset;
  }

  // A single datagram has no checksum, as RFC 3948 and RFC 7348 recommend. GSO requires one.
  void write_udp_header(Headers& headers, const IpHeader& ip_header,
                        std::span<const OutgoingDatagram> run, std::size_t udp_size) const {
    std::uint8_t* const udp = &headers.frame[udp_offset];
    write_big_endian(udp, port_);
    write_big_endian(udp + 2, run.front().destination.port);
    write_big_endian(udp + 4, static_cast<std::uint16_t>(udp_size));
    if (run.size() == 1) return;
    write_big_endian(
        udp + udp_checksum_offset,
        sum_pseudo_header(ip_header.source, ip_header.destination, ip_protocol_udp, udp_size));
    headers.offload = {.flags = OffloadHeader::needs_checksum,
                       .gso_type = OffloadHeader::udp_segmentation,
                       .header_size = udp_payload_offset,
                       .segment_size = static_cast<std::uint16_t>(run.front().payload.size()),
                       .checksum_start = udp_offset,
                       .checksum_offset = udp_checksum_offset};
  }

  FrameSocket& socket_;
  const Wiring& wiring_;
  const PortKind kind_;
  const Framing framing_;
  const std::uint16_t port_;
  const bool uses_gso_;
  // write_ip_header() takes a whole packet, of which only the header is used.
  Bytes ip_packet_ = Bytes(ipv4_header_size + udp_header_size + max_udp_payload_size);
  std::vector<Headers> headers_;
  std::vector<iovec> io_vectors_;
  std::vector<mmsghdr> messages_;
};

class FrameInput final : public DatagramInput {
 public:
  FrameInput(std::unique_ptr<FrameSocket> socket, const Wiring& wiring, PortKind kind)
      : socket_(std::move(socket)), wiring_(wiring), framing_(choose_framing(wiring, kind)) {}

  [[nodiscard]] FrameSocket& get_socket() { return *socket_; }
  [[nodiscard]] int get_descriptor() const override { return socket_->get_descriptor(); }

  ReceivedBatch receive_batch() override {
    datagrams_.clear();
    socket_->advance_block();
    while (datagrams_.size() < max_batch_datagram_count) {
      const std::optional<ReceivedFrame> frame = socket_->read_frame();
      if (!frame) break;
      append_datagrams(*frame);
    }
    return {datagrams_, /*is_full=*/!datagrams_.empty()};
  }

 private:
  // A malformed frame is discarded, so the checker counts its packet as lost.
  void append_datagrams(const ReceivedFrame& frame) {
    const auto info = parse_ip_packet(frame.ip_packet);
    if (!info || info->is_fragment) return;
    const MutableByteSpan packet = frame.ip_packet.first(info->total_size);
    ReceivedDatagram datagram{.source = {info->source, info->source_port},
                              .destination = {info->destination, info->destination_port},
                              .payload = packet.subspan(info->header_size),
                              .receive_time = frame.receive_time};
    if (framing_ == Framing::plain_ip) {
      append_with_vxlan_headers(datagram, packet);
    } else if (info->protocol == IPPROTO_ESP) {
      datagram.source.port = datagram.destination.port = nat_t_port;
      datagrams_.push_back(datagram);
    } else if (info->protocol == ip_protocol_udp && datagram.payload.size() > udp_header_size) {
      append_segments(datagram, datagram.payload.subspan(udp_header_size), frame.segment_size);
    }
  }

  void append_segments(ReceivedDatagram datagram, MutableByteSpan bytes, std::size_t segment_size) {
    if (segment_size == 0) segment_size = bytes.size();
    for (; !bytes.empty(); bytes = bytes.subspan(datagram.payload.size())) {
      datagram.payload = bytes.first(std::min(segment_size, bytes.size()));
      datagrams_.push_back(datagram);
    }
  }

  // The VXLAN headers overwrite the offload and Ethernet headers in the ring.
  void append_with_vxlan_headers(ReceivedDatagram datagram, MutableByteSpan packet) {
    static_assert(vxlan_headers_size <= sizeof(OffloadHeader) + ETH_HLEN);
    const auto found = wiring_.networks.find(
        datagram.destination.address.fill_host_bits(32 - thread_index_shift, false));
    if (found == wiring_.networks.end()) return;
    const peer::TenantNetwork& network = found->second;
    datagram.destination = {network.vtep_address, vxlan_port};
    datagram.payload = {packet.data() - vxlan_headers_size, packet.size() + vxlan_headers_size};
    write_vxlan_headers(datagram.payload, {network.vni, network.router_mac, network.gateway_mac});
    datagrams_.push_back(datagram);
  }

  const std::unique_ptr<FrameSocket> socket_;
  const Wiring& wiring_;
  const Framing framing_;
  std::vector<ReceivedDatagram> datagrams_;
};

class FrameTransport final : public load::PollingTransport {
 public:
  FrameTransport(const Wiring& wiring, std::unique_ptr<FrameSocket> peer_socket,
                 std::unique_ptr<FrameSocket> tenant_socket)
      : wiring_(wiring),
        peer_input_(std::move(peer_socket), wiring, PortKind::peer),
        tenant_input_(std::move(tenant_socket), wiring, PortKind::vtep) {
    add_input(PortKind::peer, peer_input_);
    add_input(PortKind::vtep, tenant_input_);
  }

  // No peer changes its port in a benchmark, so all ports of a kind have the standard number.
  Expected<Port> open_port(PortKind kind, bool uses_gso) override {
    const std::uint16_t number = kind == PortKind::peer ? nat_t_port : vxlan_port;
    return Port{number, &outputs_.emplace_back(get_input(kind).get_socket(), wiring_, kind, number,
                                               uses_gso)};
  }

  std::uint64_t count_dropped_packets() override {
    return peer_input_.get_socket().count_dropped_frames() +
           tenant_input_.get_socket().count_dropped_frames();
  }

 private:
  FrameInput& get_input(PortKind kind) {
    return kind == PortKind::peer ? peer_input_ : tenant_input_;
  }

  const Wiring& wiring_;
  FrameInput peer_input_;
  FrameInput tenant_input_;
  std::list<FrameOutput> outputs_;
};

// Leaves the calling thread in wiring.network_namespace.
Expected<std::unique_ptr<load::HostTransport>> open_transport(const Wiring& wiring) {
  const FileDescriptor file(open(wiring.network_namespace.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || setns(file.get_value(), CLONE_NEWNET) != 0) {
    return make_system_error("enter " + wiring.network_namespace.string());
  }
  ASSIGN_OR_RETURN(auto peer_socket, FrameSocket::open());
  ASSIGN_OR_RETURN(auto tenant_socket, FrameSocket::open());
  return std::make_unique<FrameTransport>(wiring, std::move(peer_socket), std::move(tenant_socket));
}

}  // namespace

Expected<std::unique_ptr<load::HostTransport>> create_frame_transport(const Wiring& wiring) {
  return std::async(std::launch::async, open_transport, std::cref(wiring)).get();
}

}  // namespace ipsecgw::bench
