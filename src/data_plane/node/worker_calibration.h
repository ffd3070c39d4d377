#pragma once

#include "data_plane/packet_io/data_path.h"
#include "proto/capacity.pb.h"
#include "shared/common/address.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Measures a worker's cost for every ESP cipher on the calling thread, with the transports of
// data_path. Its sockets are on address, which is local. cpu_share is the share of a core that the
// worker will have.
//
// The cost includes the work of the worker's three witnesses, because on average a node does as
// much for the three owners that it witnesses.
[[nodiscard]] Expected<proto::CostModel> calibrate_worker(const IpAddress& address, std::size_t mtu,
                                                          double cpu_share, DataPath data_path);

}  // namespace ipsecgw
