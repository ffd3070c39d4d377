#pragma once

#include <functional>

#include "proto/admin.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Submits a request to the scheduler, as AdminClient::submit_request() does.
using AdminSubmitter =
    std::function<void(proto::AdminRequest, std::function<void(const Expected<void>& outcome)>)>;

}  // namespace ipsecgw
