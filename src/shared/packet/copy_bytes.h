#pragma once

#include <algorithm>

#include "shared/common/bytes.h"

namespace ipsecgw {

// Copies source to the start of destination, which is at least as long. For this, the
// std::ranges::copy of libstdc++ 12 loops over single bytes, whereas std::copy calls memmove.
inline void copy_bytes(ByteSpan source, MutableByteSpan destination) {
  std::copy(source.begin(), source.end(), destination.begin());
}

}  // namespace ipsecgw
