#include "shared/common/error.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "shared/common/log.h"
#include "shared/common/printable_text.h"

namespace ipsecgw {

std::string Error::to_string() const {
  return escape_control_characters(field) + (field.empty() ? "" : ": ") + escape_lines(message);
}

tl::unexpected<Error> make_system_error(std::string_view operation) {
  return make_error(ErrorCode::internal, "{}: {}", operation,
                    std::system_category().message(errno));
}

void abort_on_failed_check(const char* file, int line, const char* condition,
                           std::string_view message) {
  log_error("{}:{}: check `{}` failed: {}", file, line, condition, message);
  std::abort();
}

}  // namespace ipsecgw
