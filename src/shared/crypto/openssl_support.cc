#include "shared/crypto/openssl_support.h"

#include <openssl/err.h>

#include "shared/common/error.h"

namespace ipsecgw::crypto {

void check_openssl_call(bool has_succeeded, std::string_view function_name) {
  IPSECGW_CHECK(has_succeeded, "{} failed: {}", function_name,
                ERR_error_string(ERR_get_error(), nullptr));
}

}  // namespace ipsecgw::crypto
