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

MemberLocation read_member_location(FieldReader& reader, const std::string& name) {
  const auto read_name = [&](std::string_view field) {
    return absl::AsciiStrToLower(reader.read_optional(field, parse_member_name).value_or(name));
  };
  if (!reader.has_field("zone")) {
    if (reader.has_field("rack")) {
      reader.reject_field("rack", "requires zone; without zones, name the rack in failure_domain");
    }
    return {read_name("failure_domain")};
  }
  if (reader.has_field("failure_domain")) {
    reader.reject_field("failure_domain", "conflicts with zone; name a part of the zone in rack");
  }
  return {read_name("zone"), read_name("rack")};
}

Expected<MemberConfig> read_member_config(FieldReader& reader) {
  const std::string name = reader.read_required("name", parse_member_name);
  const auto [failure_domain, rack] = read_member_location(reader, name);
  MemberConfig config{.name = name,
                      .failure_domain = failure_domain,
                      .rack = rack,
                      .controllers = reader.read_list("controllers", Endpoint::parse),
                      .tls = reader.read_required("tls", read_tls_credentials),
                      .metrics_endpoint = reader.read_optional("metrics_endpoint", Endpoint::parse),
                      .failure_timeout = settings::failure_timeout.read_value(reader)};
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

}  // namespace ipsecgw
