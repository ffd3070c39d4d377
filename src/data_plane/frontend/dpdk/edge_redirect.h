#pragma once

#include "data_plane/frontend/frontend_config.h"
#include "data_plane/packet_io/direct/bpf_object.h"
#include "data_plane/packet_io/routing/network_interface.h"

namespace ipsecgw {

// Lets a front end on DPDK serve addresses of the kernel's interfaces, as in a local cluster. Of
// several front ends, the newest that has a lease gets the packets.
class EdgeRedirect {
 public:
  // link_name is a port's redirect_link, and port is its interface. The program is idle until it
  // has a lease.
  [[nodiscard]] static Expected<EdgeRedirect> attach(const EdgeConfig& edge,
                                                     const std::string& link_name,
                                                     const NetworkInterface& port);

  void set_lease(TimePoint expiry_time);

 private:
  explicit EdgeRedirect(MemoryMapping config) : config_(std::move(config)) {}

  MemoryMapping config_;
  std::vector<FileDescriptor> attachments_;
};

}  // namespace ipsecgw
