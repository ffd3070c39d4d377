#include "control_plane/store_admin/store_config.h"

#include "shared/common/field_reader.h"
#include "shared/common/units.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {
namespace {

constexpr std::uint64_t default_quota_bytes = std::uint64_t{8} << 30U;
constexpr IntegerParser<std::uint64_t> parse_quota{1'000'000, 100'000'000'000};

Expected<Duration> parse_retention(std::string_view text) {
  ASSIGN_OR_RETURN(const Duration retention, parse_duration(text));
  if (retention >= 1s) return retention;
  return make_error(ErrorCode::invalid_argument, "expected at least 1 s, got {}",
                    format_duration(retention));
}

std::filesystem::path read_path(FieldReader& reader, std::string_view name) {
  return reader.resolve_path(reader.read_required(name, parse_string));
}

StoreMember read_member(FieldReader& reader) {
  return {.name = reader.read_required("name", parse_member_name),
          .client_endpoint = reader.read_required("client_endpoint", Endpoint::parse),
          .peer_endpoint = reader.read_required("peer_endpoint", Endpoint::parse)};
}

StoreTls read_tls(FieldReader& reader) {
  return {.credentials = read_tls_credentials(reader),
          .ca_file = read_path(reader, "ca_file"),
          .certificate_file = read_path(reader, "certificate_file"),
          .key_file = read_path(reader, "key_file")};
}

}  // namespace

Expected<StoreConfig> read_store_config(FieldReader& reader) {
  const std::string name = reader.read_required("name", parse_member_name);
  StoreConfig config{
      .data_directory = read_path(reader, "data_directory"),
      .tls = reader.read_required("tls", read_tls),
      .metrics_endpoint = reader.read_optional("metrics_endpoint", Endpoint::parse),
      .quota_bytes = reader.read_optional("quota_bytes", parse_quota).value_or(default_quota_bytes),
      .history_retention =
          reader.read_optional("history_retention", parse_retention).value_or(1min)};
  std::set<std::string> values;
  for (StoreMember& member : reader.read_list("members", read_member)) {
    for (const std::string& value :
         {member.name, member.client_endpoint.to_string(), member.peer_endpoint.to_string()}) {
      if (!values.insert(value).second) reader.reject_field("members", "lists " + value + " twice");
    }
    (member.name == name ? config.local_member : config.other_members.emplace_back()) = member;
  }
  if (config.local_member.name != name) reader.reject_field("members", "does not list " + name);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

}  // namespace ipsecgw
