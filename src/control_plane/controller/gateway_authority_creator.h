// Stores the cluster's certificate authority unless the store has one.
#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Controllers that start together each generate an authority, and the first write succeeds.
class GatewayAuthorityCreator {
 public:
  explicit GatewayAuthorityCreator(ControllerContext& context);

 private:
  void store_record(const proto::GatewayAuthorityRecord& record);

  ControllerContext& context_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
