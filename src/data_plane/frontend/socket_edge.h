#pragma once

#include "data_plane/frontend/frontend_config.h"
#include "data_plane/packet_io/udp_socket.h"
#include "data_plane/steering/packet_router.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// Three UDP sockets, which the front ends of one machine share. Without raw ESP, it needs no
// privilege beyond that for its ports. Its thread must stop or remove the inputs before it is
// destroyed.
class SocketEdge {
 public:
  // drops must outlive the result.
  [[nodiscard]] static Expected<std::unique_ptr<SocketEdge>> open(const EdgeConfig& config,
                                                                  DropCounters& drops);

  [[nodiscard]] EdgeOutputs get_outputs();

  // Makes thread feed router. Call it once, from a task.
  void add_inputs(PacketThread& thread, PacketRouter& router);
  // Takes over the input that only one front end of a machine can have, once it is free. Call it
  // from a task after add_inputs(), and then several times a second.
  void run_maintenance(PacketThread& thread, PacketRouter& router);
  // Makes the kernel give new datagrams to the machine's other front ends, and lets one of them
  // receive raw ESP too. Closing a socket would discard its queue. It cannot be undone.
  void release_input();

  // Returns the share of the fullest receive queue that its latest read left occupied.
  [[nodiscard]] double get_queue_occupancy() const;

 private:
  SocketEdge(const EdgeConfig& config, DropCounters& drops)
      : is_transparent_(config.has_virtual_addresses), drops_(drops) {}

  [[nodiscard]] UdpSocketOptions make_options(const Endpoint& endpoint, bool uses_gro) const;

  bool is_transparent_;
  bool is_input_released_ = false;
  DropCounters& drops_;
  std::unique_ptr<UdpSocket> ike_;
  std::unique_ptr<UdpSocket> nat_t_;
  std::unique_ptr<UdpSocket> vxlan_;
  std::unique_ptr<UdpSocket> raw_esp_sender_;
  // The kernel does not divide packets between raw sockets, so only the lock's holder receives.
  std::optional<FileDescriptor> raw_esp_lock_;
  std::unique_ptr<UdpSocket> raw_esp_receiver_;
  std::unique_ptr<UdpSocket> too_big_receiver_;  // Null without CAP_NET_RAW.
};

}  // namespace ipsecgw
