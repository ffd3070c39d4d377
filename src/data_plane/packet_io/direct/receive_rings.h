// Receives a node's datagrams without the IP stack and without a system call per batch.
#pragma once

#include <map>
#include <vector>

#include "data_plane/packet_io/direct/bpf_object.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

struct ReceiveRingOptions {
  std::uint16_t port = 0;
  std::uint32_t size = 0;  // In bytes. A power of 2, and at least 128 KiB.
  // Counts receive_buffer_full. It must outlive the ring, and belong to the thread that reads it.
  DropCounters* drops = nullptr;
};

// A tc program copies the datagrams for each port into a BPF ring buffer. A ring keeps single
// packets and aggregates in one order, whichever receive queue they arrive on.
//
// The program runs on the interface that has the address, and on loopback. A datagram that arrives
// elsewhere, or in fragments, goes to the port's socket. UDP checksums are not verified.
class ReceiveRings {
 public:
  // Needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN.
  [[nodiscard]] static Expected<ReceiveRings> open(const IpAddress& address,
                                                   std::span<const ReceiveRingOptions> rings);

  // port is one of those passed to open(). The payload of a steered datagram is read-only, and no
  // datagram has a receive_time or a ds_field.
  [[nodiscard]] DatagramInput& get_input(std::uint16_t port) const { return *inputs_.at(port); }

 private:
  explicit ReceiveRings(MemoryMapping directory) : directory_(std::move(directory)) {}

  MemoryMapping directory_;
  std::map<std::uint16_t, std::unique_ptr<DatagramInput>> inputs_;
  std::vector<FileDescriptor> attachments_;
};

}  // namespace ipsecgw
