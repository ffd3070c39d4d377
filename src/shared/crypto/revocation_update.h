#pragma once

#include "shared/crypto/certificate.h"

namespace ipsecgw::crypto {

// Checks that new_lists may replace old_lists, so that only a newer list from the same authority
// ends a revocation. Ignores an old list that none of authorities signed. Each list is DER that has
// passed parse_revocation_list().
[[nodiscard]] Expected<void> check_revocation_update(const std::vector<ByteSpan>& old_lists,
                                                     const std::vector<ByteSpan>& new_lists,
                                                     const std::vector<Certificate>& authorities);

}  // namespace ipsecgw::crypto
