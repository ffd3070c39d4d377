#pragma once

#include <string_view>

#include "shared/common/error.h"

namespace ipsecgw {

// output is that of `etcd --version`. Fails for a version that cannot run a store. Otherwise
// returns a warning, which is empty for a version without known problems. See
// journal/etcd-versions.md.
[[nodiscard]] Expected<std::string> check_etcd_version(std::string_view output);

// Checks the etcd in PATH, and logs the warning.
[[nodiscard]] Expected<void> check_installed_etcd();

}  // namespace ipsecgw
