#include "control_plane/api/token_resource.h"

#include <absl/strings/escaping.h>

#include "control_plane/api/access/token_directory.h"
#include "control_plane/api/fields/timestamp.h"

namespace ipsecgw {
namespace {

using Token = proto::TokenRecord;

constexpr std::size_t max_description_size = 256;

void set_description(Token& token, const std::string& description, FieldInput& input) {
  if (description.size() > max_description_size) {
    input.body.reject_field("description", fmt::format("has {} bytes, expected at most {}",
                                                       description.size(), max_description_size));
  }
  token.set_description(description);
}

// The prefix lets secret scanners recognize a token.
std::string generate_token(Token& token, FieldInput& input) {
  std::string text =
      "ipsecgw_" + absl::BytesToHexString(std::string(as_string_view(input.request_secret)));
  token.set_digest(compute_token_digest(text));
  token.set_creation_unix_milliseconds(to_unix_milliseconds(input.context.loop.get_wall_time()));
  return text;
}

// They differ after a rotation of the master key, or if the token was replaced.
Expected<void> check_generated_token(const RecordMessage& record, const nlohmann::json& results) {
  const auto& token = static_cast<const Token&>(record);
  if (compute_token_digest(results.at("token").get<std::string>()) == token.digest()) return {};
  return make_field_error(ErrorCode::already_exists, "name",
                          "token '{}' exists, and its secret can no longer be shown", token.name());
}

FieldTable<Token> make_token_fields() {
  FieldTable<Token> fields;
  fields.add_setting({"is_read_only", FieldType::boolean, "Permits no change, and reads no secret",
                      FieldFlag::filter, "", false, "--read-only"},
                     "is_read_only", parse_boolean, &Token::set_is_read_only, &Token::is_read_only);
  fields.add_setting({"description", FieldType::text, "Who or what uses the token"}, "description",
                     parse_string, set_description, &Token::description);
  fields.add_status({"creation_time", FieldType::text, "In RFC 3339 form"}, [](const Token& token) {
    return format_timestamp(token.creation_unix_milliseconds());
  });
  fields.add_creation_result(
      {"token", FieldType::text, "The bearer token. Only the response to the creation has it"},
      generate_token);
  return fields;
}

RecordMessage* begin_token_creation(proto::AdminRequest& request, const QualifiedName& name,
                                    RandomSource& /*random*/) {
  return set_resource_name(request.mutable_create_token(), name);
}

UpdateDraft begin_token_update(proto::AdminRequest& request, const RecordMessage& current_record) {
  const auto& token = static_cast<const Token&>(current_record);
  proto::UpdateTokenRequest& update = *request.mutable_update_token();
  return {set_resource_name(update.mutable_token(), {token.tenant(), token.name()}),
          update.mutable_paths()};
}

void request_token_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  set_resource_name(request.mutable_delete_token(), name);
}

ResourceSource make_token_source(bool (*is_member)(const Token&)) {
  return make_table_source(&ClusterState::tokens).filter_records(is_member);
}

}  // namespace

ResourceType make_tenant_token_type() {
  return {.noun = "token",
          .summary = "an API token that is limited to one tenant",
          .fields = make_token_fields().get_fields(),
          .source = make_token_source([](const Token& token) { return !token.tenant().empty(); }),
          .begin_creation = begin_token_creation,
          .begin_update = begin_token_update,
          .request_deletion = request_token_deletion,
          .check_creation_results = check_generated_token,
          .is_declarative = false,
          .columns = {"is_read_only", "creation_time", "description"},
          .example_name = "acme/terraform",
          .creation_example = "--description 'Deployment pipeline'",
          .update_example = "--read-only on"};
}

ResourceType make_operator_token_type() {
  ResourceType type = make_tenant_token_type();
  type.noun = "operator-token";
  type.summary = "an API token for the whole cluster";
  type.scope = ResourceScope::cluster;
  type.source = make_token_source([](const Token& token) { return token.tenant().empty(); });
  type.lifecycle_access = OperationAccess::operator_only;
  type.example_name = "provisioning";
  return type;
}

}  // namespace ipsecgw
