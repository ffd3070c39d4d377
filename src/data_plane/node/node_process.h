// The data node process: its configuration file, sockets and threads.
#pragma once

#include <cstdint>

#include "data_plane/dpdk/dpdk_config.h"
#include "data_plane/edge_probes/outside_interfaces.h"
#include "data_plane/packet_io/data_path.h"
#include "data_plane/packet_io/packet_thread.h"
#include "shared/capacity/capacity_override.h"
#include "shared/common/address.h"
#include "shared/common/error.h"
#include "shared/ledger/ledger_replicator.h"
#include "shared/packet/mtu_limits.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

class FieldReader;

struct NodeConfig {
  MemberConfig member;
  IpAddress address;               // On the internal network. Every port is ephemeral.
  std::uint32_t worker_count = 1;  // workers
  double cpu_limit = 1;            // The share of a core that each worker may use.
  std::vector<int> worker_cores;   // Empty, or the only core of each worker.
  DataPath data_path = DataPath::relay;
  OutsideInterfaces outside_interfaces;  // Not used on the relay.
  DpdkConfig dpdk;
  bool uses_af_xdp = true;
  CapacityOverride capacity;
  LinkSettings link;
  std::size_t mtu = 1500;  // Of the internal network.
  std::size_t underlay_mtu = ethernet_mtu;
  Duration batch_interval = default_batch_interval;
  ReplicatorOptions ledger;  // ledger_interval
};

// Only `address` and the required fields of MemberConfig have no default.
[[nodiscard]] Expected<NodeConfig> read_node_config(FieldReader& reader);

// Returns on SIGINT or SIGTERM, or at once if a socket cannot be opened.
[[nodiscard]] Expected<void> run_node(const NodeConfig& config);

}  // namespace ipsecgw
