#include "shared/rpc/member_config.h"

#include <absl/strings/ascii.h>

#include "shared/common/field_reader.h"
#include "shared/common/text.h"
#include "shared/rpc/member_settings.h"

namespace ipsecgw {

Expected<std::string> parse_member_name(std::string_view text) {
  constexpr std::size_t max_length = 253;
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  };
  if (text.empty() || text.size() > max_length ||
      !std::all_of(text.begin(), text.end(), is_valid)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected 1 to {} letters, digits, '.', '-' or '_', got {}", max_length,
                      quote_text(text));
  }
  return std::string(text);
}

Expected<MemberConfig> read_member_config(FieldReader& reader) {
  const std::string name = reader.read_required("name", parse_member_name);
  MemberConfig config{.name = name,
                      .failure_domain = absl::AsciiStrToLower(
                          reader.read_optional("failure_domain", parse_member_name).value_or(name)),
                      .controllers = reader.read_list("controllers", Endpoint::parse),
                      .tls = reader.read_required("tls", read_tls_credentials),
                      .metrics_endpoint = reader.read_optional("metrics_endpoint", Endpoint::parse),
                      .failure_timeout = settings::failure_timeout.read_value(reader)};
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

}  // namespace ipsecgw
