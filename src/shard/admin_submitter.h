#pragma once

#include <functional>

#include "common/error.h"
#include "proto/admin.pb.h"

namespace ipsecgw {

// Submits a request to the scheduler, as AdminClient::submit_request() does.
using AdminSubmitter =
    std::function<void(proto::AdminRequest, std::function<void(const Expected<void>& outcome)>)>;

}  // namespace ipsecgw
