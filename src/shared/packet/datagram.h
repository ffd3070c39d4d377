// Batches of UDP datagrams, and the interfaces through which they enter and leave a packet thread.
#pragma once

#include <optional>
#include <span>

#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/common/time.h"

namespace ipsecgw {

// The limit for IPv4, which is below that for IPv6.
inline constexpr std::size_t max_udp_payload_size = 65'507;
// The lowest value of the kernel's UDP_MAX_SEGMENTS among the supported versions.
inline constexpr std::size_t max_gso_segment_count = 64;

// An endpoint with this port exchanges ESP as IP protocol 50, without UDP encapsulation.
inline constexpr std::uint16_t raw_esp_port = 0;

struct FrameBuffer;

struct ReceivedDatagram {
  Endpoint source;
  Endpoint destination;
  MutableByteSpan payload;  // Aliases the receive buffer, which the receiver may overwrite.
  // Both are zero unless UdpSocketOptions::has_receive_timestamps is set.
  WallTime receive_time;
  Duration queue_delay{};     // From receive_time until it was read.
  std::uint8_t ds_field = 0;  // DSCP and ECN. A socket needs UdpSocketOptions::reads_ds_field.
  // Not zero only for a steered datagram that holds a GSO aggregate: the size of its segments.
  std::uint16_t segment_size = 0;
  // If set, it points to the input's handle of a buffer that holds only this datagram
  // (frame_port.h). The receiver takes the buffer by setting the handle to null. When the batch
  // ends, the input frees the buffers whose handles remain.
  FrameBuffer** buffer_handle = nullptr;
};

struct OutgoingDatagram {
  Endpoint destination;
  ByteSpan header;  // Optional. It precedes payload in the datagram, which saves a copy.
  ByteSpan payload;
  std::optional<IpAddress> source_address;  // Only for a socket bound to the wildcard address.
  std::uint8_t ds_field = 0;                // DSCP and ECN.
  bool allows_fragmentation = false;        // Clears DF in an IPv4 header.

  [[nodiscard]] std::size_t get_size() const { return header.size() + payload.size(); }
};

// Where a sans-I/O core writes its datagrams: a socket, or a simulated network.
class DatagramOutput {
 public:
  virtual ~DatagramOutput() = default;

  // Hands datagrams to the network in order before it returns, and keeps no reference to them.
  // It never blocks: a datagram that cannot be sent is dropped, and the rest are still sent.
  virtual void send_batch(std::span<const OutgoingDatagram> datagrams) = 0;

  // A batch of one. DatagramQueue collects larger batches.
  void send_datagram(const Endpoint& destination, ByteSpan payload) {
    const OutgoingDatagram datagram{.destination = destination, .payload = payload};
    send_batch({&datagram, 1});
  }
};

struct ReceivedBatch {
  std::span<const ReceivedDatagram> datagrams;
  bool is_full = false;  // More datagrams may be waiting.
  TimePoint read_time;   // The end of each queue_delay.
};

// What a PacketThread reads from.
class DatagramInput {
 public:
  virtual ~DatagramInput() = default;

  // Returns a file descriptor that is readable while datagrams are waiting.
  [[nodiscard]] virtual int get_descriptor() const = 0;

  // Never blocks. The result and its payloads are valid until the next call or release_batch().
  [[nodiscard]] virtual ReceivedBatch receive_batch() = 0;

  // An input in shared memory stays readable until its batch is released, and wakes its reader only
  // if that has announced its wait.
  virtual void release_batch() {}
  virtual void set_waiting(bool /*is_waiting*/) {}
};

}  // namespace ipsecgw
