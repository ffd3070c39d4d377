// Partitions and impairments of the links between a cluster's processes.
#pragma once

#include <span>

#include "fault/repair.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::fault {

// As the faulty processes see it.
enum class LinkDirection { both, send, receive };

// data is UDP: packets, probes and the ledger. control is TCP: control RPC and etcd.
enum class LinkTraffic { all, data, control };

// Each ratio applies to every datagram or GSO send independently. TCP hides duplication and
// reordering, so control traffic is affected only by the loss.
struct Impairment {
  double loss_ratio = 1;
  double duplication_ratio = 0;
  double reordering_ratio = 0;
  Duration reordering_delay{};  // Also the delay of a duplicate.

  [[nodiscard]] bool is_partition() const { return loss_ratio == 1; }
};

struct LinkFault {
  LinkDirection direction = LinkDirection::both;
  LinkTraffic traffic = LinkTraffic::all;
  Impairment impairment;
};

// Lets links fail in the calling thread's network namespace, which must serve only one cluster.
[[nodiscard]] Expected<void> prepare_link_faults();

// Applies fault between each of processes and each of peers, also after either restarts. Senders
// get no error. The cluster was started after prepare_link_faults(), through the process wrapper.
//
// On the direct path, a node sends to peers and VTEPs what it would otherwise send to a front end.
// So a machine loses that share of it which all its nodes lose on the links to all front ends.
[[nodiscard]] Expected<Repair> inject_link_fault(const LocalCluster& cluster,
                                                 const LinkFault& fault,
                                                 std::span<const LocalProcess> processes,
                                                 std::span<const LocalProcess> peers);

// Delays the IPv4 packets that the interface sends.
[[nodiscard]] Expected<Repair> delay_interface(const std::string& name, Duration delay);

}  // namespace ipsecgw::fault
