#pragma once

#include "data_plane/packet_io/link/link_port.h"
#include "shared/capacity/capacity_model.h"
#include "shared/ledger/ledger_replicator.h"
#include "shared/ledger/witness_host.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw {

// The smallest MTU of IPv6. It fits a release response with a full replay bitmap.
inline constexpr std::size_t min_node_mtu = 1280;

// The same for the workers and the witness of one process.
struct NodeOptions {
  IncarnationId incarnation;
  std::size_t mtu = default_link_mtu;  // Of the internal network.
  ReplicatorOptions ledger;
  // As calibrated, whatever capacity the operator has set. Without it a worker never finds itself
  // overloaded.
  CapacityModel measured_capacity;
  std::size_t underlay_mtu = ethernet_mtu;
  // Only tests and benchmarks clear it, to compare the stages with the fast path.
  bool uses_fast_path = true;

  // Fits the MTU in either address family.
  [[nodiscard]] std::size_t get_max_datagram_size() const {
    return get_udp_payload_capacity(AddressFamily::ipv6, mtu);
  }
  [[nodiscard]] WitnessOptions get_witness_options() const {
    return {incarnation, get_max_datagram_size(), ledger.failure_timeout};
  }
};

}  // namespace ipsecgw
