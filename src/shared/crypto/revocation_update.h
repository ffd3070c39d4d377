#pragma once

#include "shared/crypto/certificate.h"

namespace ipsecgw::crypto {

// Checks that new_lists may replace old_lists, so that only a newer list from the same authority
// ends a revocation. An old list counts even if none of authorities signed it, because a peer may
// send that authority's certificate as an intermediate. Each list is DER.
[[nodiscard]] Expected<void> check_revocation_update(const std::vector<ByteSpan>& old_lists,
                                                     const std::vector<ByteSpan>& new_lists,
                                                     const std::vector<Certificate>& authorities);

}  // namespace ipsecgw::crypto
