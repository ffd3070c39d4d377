#include "shared/common/random.h"

#include <openssl/rand.h>

#include "shared/common/error.h"

namespace ipsecgw {

void SecureRandom::fill_bytes(MutableByteSpan output) {
  const int status = RAND_bytes(output.data(), static_cast<int>(output.size()));
  IPSECGW_CHECK(status == 1, "RAND_bytes failed for size={}", output.size());
}

}  // namespace ipsecgw
