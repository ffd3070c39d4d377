// The checks of a request that need no other resource, for a caller without a catalog.
#pragma once

#include "control_plane/store/peer_address_filter.h"
#include "proto/admin.pb.h"

namespace ipsecgw {

// Fails if the scheduler would refuse change with ErrorCode::invalid_argument. current_record is
// the record that change updates, or null for a creation.
[[nodiscard]] Expected<void> check_request_fields(const proto::AdminRequest& change,
                                                  const google::protobuf::Message* current_record,
                                                  PeerAddressFilter& peer_address_filter);

}  // namespace ipsecgw
