#include "shared/common/version.h"

namespace ipsecgw {

std::string get_program_version() { return IPSECGW_VERSION; }

}  // namespace ipsecgw
