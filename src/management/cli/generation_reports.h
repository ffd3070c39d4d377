// Asks the controllers which generation of the store they use. See journal/store-generations.md.
#pragma once

#include "proto/control.pb.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw::cli {

// Returns the report of each of member.controllers that answers within a few seconds.
[[nodiscard]] std::vector<proto::GenerationReport> fetch_generation_reports(
    const MemberConfig& member);

}  // namespace ipsecgw::cli
