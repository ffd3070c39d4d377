// A master key file has one version per line, oldest first, each as 64 hexadecimal digits.
#pragma once

#include <filesystem>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw {

// Returns the argument of MasterKey's constructor.
[[nodiscard]] Expected<SecretBytes> read_master_key_file(const std::filesystem::path& path);

}  // namespace ipsecgw
