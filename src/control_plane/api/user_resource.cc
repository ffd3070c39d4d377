#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "control_plane/api/api_call.h"
#include "control_plane/api/remote_access_resources.h"
#include "control_plane/device_config/client_profile.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/remote_users.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using User = proto::UserRecord;
using enum FieldFlag;

constexpr ListSizeRange network_count_range{1, 64};
constexpr std::size_t min_password_size = 8;
constexpr std::size_t password_hash_size = 16;
constexpr IntegerParser<std::uint32_t> parse_max_sessions{1, max_sessions_limit};
constexpr ListSizeRange group_count_range{0, 64};

// Unlike the names of other resources, it may be a user principal name or an e-mail address.
Expected<std::string> parse_user_name(std::string_view text) {
  constexpr std::size_t max_user_name_size = 128;  // An EAP identity also holds a gateway_id.
  const std::string name = absl::AsciiStrToLower(std::string(trim_whitespace(text)));
  if (name.find('\\') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a name without a Windows domain, got {}; the user may still sign "
                      "in with the domain",
                      quote_text(text));
  }
  const auto is_permitted = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_.@+'").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > max_user_name_size || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_permitted)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected 1 to {} ASCII letters, digits or any of - _ . @ + ', starting with "
                      "a letter or digit, got {}",
                      max_user_name_size, quote_text(text));
  }
  return name;
}

// An empty password has an empty hash.
Expected<SecretBytes> parse_password(std::string_view password) {
  if (password.empty()) return SecretBytes();
  if (password.size() >= min_password_size) return crypto::compute_nt_password_hash(password);
  return make_error(ErrorCode::invalid_argument, "has {} bytes, expected at least {}",
                    password.size(), min_password_size);
}

// The error omits text, which is a secret.
Expected<SecretBytes> parse_password_hash(std::string_view text) {
  const std::optional<std::string> hash = parse_hex_digits(trim_whitespace(text));
  if (hash && hash->size() == password_hash_size) return copy_to_secret(as_byte_span(*hash));
  return make_error(ErrorCode::invalid_argument, "expected {} hexadecimal digits",
                    2 * password_hash_size);
}

void set_password_hash(User& user, const SecretBytes& hash, FieldInput& input) {
  if (input.body.has_field("password") && input.body.has_field("password_hash")) {
    return input.body.reject_field("password_hash", "cannot be given together with password");
  }
  if (hash.empty()) return;
  user.set_encrypted_password_hash(input.context.master_key.encrypt_secret(
      get_password_context(user), hash, input.context.random));
}

void set_password(User& user, const std::string& password, FieldInput& input) {
  const Expected<SecretBytes> hash = parse_password(password);
  if (!hash) return input.body.reject_field("password", hash.error().message);
  set_password_hash(user, *hash, input);
}

Json get_password_hash(const User& user, const ControllerContext& context) {
  if (user.encrypted_password_hash().empty()) return nullptr;
  const auto hash =
      context.master_key.decrypt_secret(get_password_context(user), user.encrypted_password_hash());
  return hash ? Json(fmt::format("{:02x}", fmt::join(*hash, ""))) : Json();
}

// Blank text gives an identity without data.
Expected<ike::Identity> parse_certificate_id(std::string_view text) {
  return trim_whitespace(text).empty() ? ike::Identity() : ike::Identity::parse(text);
}

FieldTable<User> make_user_fields() {
  FieldTable<User> fields;
  fields.add_list_setting(
      {"networks", FieldType::text, "Networks whose endpoints admit the user", required, "NAME",
       nullptr, "--network"},
      "networks", network_count_range, parse_resource_name,
      [](User& user, const std::vector<std::string>& names) {
        for (const auto& name : std::set(names.begin(), names.end())) user.add_networks(name);
      },
      [](const User& user) { return std::vector(user.networks().begin(), user.networks().end()); });
  fields.add_list_setting(
      {"groups", FieldType::text, "They select an endpoint's group_routes", none, "NAME", nullptr,
       "--group"},
      "groups", group_count_range, parse_group_name,
      [](User& user, const std::vector<std::string>& names) {
        for (const auto& name : std::set(names.begin(), names.end())) user.add_groups(name);
      },
      [](const User& user) { return std::vector(user.groups().begin(), user.groups().end()); });
  fields.add_setting(
      {"password", FieldType::text, "For EAP-MSCHAPv2, or empty for none", secret | hashed},
      "encrypted_password_hash", parse_string, set_password, get_password_hash);
  // A tenant's token cannot read it, because users reuse passwords and the hash is fast to search.
  fields.add_setting(
      {"password_hash", FieldType::text,
       "The NT hash of the password, as an operator's export has it", secret | operator_read},
      "encrypted_password_hash", parse_password_hash, set_password_hash, get_password_hash);
  fields.add_setting(
      {"certificate_id", FieldType::text,
       "The subject or an alternative name of the user's certificate, or empty for none", nullable,
       "IDENTITY"},
      "certificate_id", parse_certificate_id,
      [](User& user, const ike::Identity& identity) {
        if (!identity.data.empty()) *user.mutable_certificate_id() = identity.to_proto();
      },
      [](const User& user) {
        return make_nullable(user.has_certificate_id(), ike::to_string(user.certificate_id()));
      });
  fields.add_setting({"max_sessions", FieldType::integer,
                      "From 1 to 32. One more sign-in is refused while all are connected", none, "",
                      default_max_sessions},
                     "max_sessions", parse_max_sessions, &User::set_max_sessions,
                     &User::max_sessions);
  fields.add_setting(
      {"is_revoked", FieldType::boolean, "true ends the user's sessions and refuses every sign-in",
       none, "", false, "--revoked"},
      "is_revoked", parse_boolean, &User::set_is_revoked, &User::is_revoked);
  fields.add_status({"has_password", FieldType::boolean, "Whether a password is set"},
                    [](const User& user) { return !user.encrypted_password_hash().empty(); });
  return fields;
}

RecordMessage* begin_user_creation(proto::AdminRequest& request, const QualifiedName& name,
                                   RandomSource& random) {
  request.mutable_create_user()->set_uid(random.generate_integer<std::uint64_t>());
  return set_resource_name(request.mutable_create_user(), name);
}

UpdateDraft begin_user_update(proto::AdminRequest& request, const RecordMessage& current_record) {
  const auto& user = static_cast<const User&>(current_record);
  proto::UpdateUserRequest& update = *request.mutable_update_user();
  return {set_resource_name(update.mutable_user(), {user.tenant(), user.name()}),
          update.mutable_paths()};
}

void request_user_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  set_resource_name(request.mutable_delete_user(), name);
}

struct ClientDevice {
  const char* name;
  const char* file_extension;
  Expected<std::string> (*render_profile)(const ClientProfile&);
};
constexpr std::array<ClientDevice, 3> client_devices{
    {{"strongswan", "conf", render_strongswan_profile},
     {"apple", "mobileconfig", render_apple_profile},
     {"windows", "ps1", render_windows_profile}}};

const ClientDevice& read_client_device(ApiCall& call) {
  return client_devices.at(call.query.read_required(
      "device", EnumParser<std::size_t>{
                    {client_devices[0].name, client_devices[1].name, client_devices[2].name}}));
}

Expected<void> send_client_profile(ApiCall& call, const ClientDevice& device,
                                   const ClientProfile& profile) {
  ASSIGN_OR_RETURN(const std::string content, device.render_profile(profile));
  return call.send_json(
      {{"device", device.name},
       {"file_name", fmt::format("{}.{}", profile.get_connection_name(), device.file_extension)},
       {"content", content}});
}

Expected<void> get_radius_profile(ApiCall& call) {
  const ClientDevice& device = read_client_device(call);
  User user;
  user.set_name(call.query.read_required("user", parse_user_name));
  if (const auto group = call.query.read_optional("group", parse_group_name))
    user.add_groups(*group);
  const bool uses_eap_tls =
      call.query.read_optional("authentication",
                               EnumParser<std::size_t>{{"password", "eap-tls"}}) == 1U;
  RETURN_IF_ERROR(call.finish_reading());
  ASSIGN_OR_RETURN(const auto* endpoint, call.find_record<proto::RemoteEndpointRecord>());
  if (endpoint->radius_servers().empty()) {
    return make_error(ErrorCode::failed_precondition,
                      "endpoint '{}' has no radius_servers; a local user's profile is from `user "
                      "device-config`",
                      endpoint->name());
  }
  if (uses_eap_tls && device.render_profile != render_strongswan_profile) {
    return make_field_error(ErrorCode::invalid_argument, "authentication",
                            "only the strongswan profile has eap-tls");
  }
  user.set_tenant(endpoint->tenant());
  ASSIGN_OR_RETURN(ClientProfile profile,
                   ClientProfile::create_for_endpoint(call.backend.context.state, user, *endpoint));
  profile.uses_eap_tls = uses_eap_tls;
  return send_client_profile(call, device, profile);
}

Expected<void> get_client_profile(ApiCall& call) {
  const ClientDevice& device = read_client_device(call);
  const auto network = call.query.read_optional("network", parse_resource_name);
  const auto method = call.query.read_optional(
      "authentication", EnumParser<SignInMethod>{{"password", "certificate"}});
  const auto key_type = call.query.read_optional(
      "key_type", EnumParser<ClientKeyType>{{"rsa", "ecdsa256", "ecdsa384", "ecdsa521"}});
  RETURN_IF_ERROR(call.finish_reading());
  ASSIGN_OR_RETURN(const User* user, call.find_record<User>());
  ASSIGN_OR_RETURN(ClientProfile profile,
                   ClientProfile::create(call.backend.context.state, *user, network, method));
  profile.key_type = key_type.value_or(ClientKeyType::rsa);
  return send_client_profile(call, device, profile);
}

ResourceAction make_client_profile_action() {
  return {
      .name = "device-config",
      .method = "GET",
      .summary = "Print the profile for the user's laptop, which has no secret",
      .access = OperationAccess::tenant,
      .handler = get_client_profile,
      .parameters = {{"device", FieldType::text, "strongswan, apple or windows", required, "TYPE"},
                     {"network", FieldType::text, "Required if the user has several", none, "NAME"},
                     {"authentication", FieldType::text, "Default: password if the user has one",
                      none, "password|certificate"},
                     {"key_type", FieldType::text, "Of the certificate, for apple. Default: rsa",
                      none, "rsa|ecdsa256|ecdsa384|ecdsa521"}},
      .result = {{"device", FieldType::text, "The type of device"},
                 {"file_name", FieldType::text, "The usual name of the file"},
                 {"content", FieldType::text, "The profile"}},
      .example = "acme/alice --device apple > acme-prod.mobileconfig"};
}

}  // namespace

ResourceAction make_radius_profile_action() {
  ResourceAction action = make_client_profile_action();
  action.summary = "Print the profile for the laptop of a RADIUS server's user";
  action.handler = get_radius_profile;
  action.parameters = {
      action.parameters.front(),
      {"user", FieldType::text, "The name that the server knows", required, "NAME"},
      {"group", FieldType::text, "The user's group, whose routes windows lists", none, "NAME"},
      {"authentication", FieldType::text, "Default: password", none, "password|eap-tls"}};
  action.example = "acme/prod --user alice@retail.example --device apple > acme-prod.mobileconfig";
  return action;
}

ResourceType make_user_type() {
  return {.noun = "user",
          .summary = "a user of remote access",
          .parse_name = parse_user_name,
          .fields = make_user_fields().get_fields(),
          .source = make_table_source(&ClusterState::users),
          .begin_creation = begin_user_creation,
          .begin_update = begin_user_update,
          .request_deletion = request_user_deletion,
          .actions = {make_client_profile_action()},
          .columns = {"networks", "has_password", "certificate_id", "is_revoked"},
          .example_name = "acme/alice",
          .creation_example = "--network prod --password-file alice.txt",
          .update_example = "--revoked true"};
}

}  // namespace ipsecgw
