#include "shared/crypto/master_key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "shared/common/file.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

Expected<SecretBytes> read_master_key_file(const std::filesystem::path& path) {
  constexpr std::size_t digit_count = 2 * MasterKey::key_size;
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  const std::vector<absl::string_view> keys =
      absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  const auto is_valid = [](absl::string_view key) {
    return key.size() == digit_count && std::all_of(key.begin(), key.end(), absl::ascii_isxdigit);
  };
  if (keys.empty() || !std::ranges::all_of(keys, is_valid)) {
    return make_error(
        ErrorCode::invalid_argument,
        "{} must contain {} hexadecimal digits on each line, as `openssl rand -hex {}` prints",
        path.string(), digit_count, MasterKey::key_size);
  }
  SecretBytes versions;
  for (const absl::string_view key : keys) {
    std::ranges::copy(absl::HexStringToBytes(key), std::back_inserter(versions));
  }
  return versions;
}

}  // namespace ipsecgw
