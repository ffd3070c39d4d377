#include "management/cli/field_options.h"

#include <cstdlib>

#include "control_plane/api/client.h"
#include "management/cli/text_output.h"
#include "shared/common/file.h"
#include "shared/common/text.h"
#include "shared/common/unicode.h"
#include "shared/crypto/credential_file.h"
#include "shared/crypto/pem.h"

namespace ipsecgw::cli {
namespace {

constexpr FieldFlag file_flags = FieldFlag::secret | FieldFlag::file;
constexpr std::string_view null_device = "/dev/null";
constexpr const char* password_variable = "IPSECGW_PKCS12_PASSWORD";

std::string get_value_name(const FieldSpec& spec) {
  constexpr auto names_by_type =
      std::to_array({"TEXT", "NUMBER", "NUMBER", "on|off", "RATE", "RATE", "DURATION"});
  if (spec.has_flag(file_flags)) return "FILE";
  return spec.value_name.empty() ? names_by_type.at(static_cast<std::size_t>(spec.type))
                                 : spec.value_name;
}

Parameter make_parameter(const FieldSpec& spec, bool is_required, bool is_list) {
  Parameter parameter{spec.option, get_value_name(spec), spec.description};
  if (parameter.name.empty()) {
    parameter.name = "--" + spec.name + (spec.has_flag(file_flags) ? "-file" : "");
    std::replace(parameter.name.begin(), parameter.name.end(), '_', '-');
  }
  if (!spec.default_value.is_null()) {
    parameter.description +=
        fmt::format(" (default: {})", format_value(spec.name, spec.default_value));
  }
  if (is_list) {
    parameter.description += " (repeatable)";
    parameter.arity = is_required ? Arity::required_list : Arity::optional_list;
  } else if (is_required) {
    parameter.arity = Arity::required;
  }
  return parameter;
}

std::vector<Parameter> make_parameters(const FieldSpec& spec) {
  const bool is_required = spec.has_flag(FieldFlag::required);
  if (spec.type != FieldType::object) {
    return {make_parameter(spec, is_required, spec.has_flag(FieldFlag::list))};
  }
  std::vector<Parameter> parameters;
  parameters.reserve(spec.members.size());
  for (const FieldSpec& member : spec.members) {
    parameters.push_back(make_parameter(member, is_required && member.has_flag(FieldFlag::required),
                                        /*is_list=*/parameters.empty()));
  }
  return parameters;
}

// Returns null if the option is absent. An empty argument yields an empty list.
Json read_argument(FieldReader& arguments, const FieldSpec& spec, const Parameter& parameter) {
  const std::string name = parameter.get_field_name();
  if (!arguments.has_field(name)) return nullptr;
  if (parameter.is_list()) {
    std::vector<std::string> values = arguments.read_optional_list(name, parse_utf8);
    std::erase(values, "");
    return values;
  }
  if (!spec.has_flag(file_flags)) return arguments.read_required(name, parse_utf8);
  return arguments.read_required(name, arguments.bind_path(std::bind_front(read_field_file, spec)));
}

Json read_field(FieldReader& arguments, const FieldSpec& spec) {
  const std::vector<Parameter> parameters = make_parameters(spec);
  if (spec.type != FieldType::object) return read_argument(arguments, spec, parameters.front());
  Json element;
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    Json value = read_argument(arguments, spec.members[index], parameters[index]);
    if (!value.is_null()) element[spec.members[index].name] = std::move(value);
  }
  if (element.is_null()) return nullptr;
  const std::string& key_name = spec.members.front().name;
  Json elements = Json::array();
  for (const Json& key : element.value(key_name, Json::array({nullptr}))) {
    element[key_name] = key;
    elements.push_back(element);
  }
  return elements;
}

std::string_view get_pem_label(const FieldSpec& spec) {
  if (spec.has_flag(FieldFlag::secret)) return crypto::private_key_label;
  return spec.name == "revocation_lists" ? crypto::revocation_list_label
                                         : crypto::certificate_label;
}

// Returns only the objects for the field, so that an authority's private key is sent nowhere.
Expected<std::string> convert_to_pem(const crypto::CredentialFile& file, const FieldSpec& spec,
                                     const std::filesystem::path& path) {
  const std::string_view label = get_pem_label(spec);
  std::string text;
  for (const SecretBytes& der : file.get_objects(label)) text += crypto::encode_pem(der, label);
  if (!text.empty()) return text;
  return make_error(ErrorCode::invalid_argument, "{} has no {}", path.string(), label);
}

Expected<std::string> read_pem_file(const FieldSpec& spec, const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string content, read_binary_file(path, max_text_file_size));
  const char* const password = secure_getenv(password_variable);
  const auto file =
      crypto::decode_credential_file(as_byte_span(content), password != nullptr ? password : "");
  if (!file) {
    return make_error(ErrorCode::invalid_argument, "{}: {}; set ${} to its password", path.string(),
                      file.error().message, password_variable);
  }
  if (*file) return convert_to_pem(**file, spec, path);
  if (content.find('\0') != std::string::npos || !parse_utf8(content)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not PEM in UTF-8, one object in DER, PKCS #7 or PKCS #12",
                      path.string());
  }
  // A failed download leaves an empty file, which must not remove a tenant's revocation lists.
  if (trim_whitespace(replace_invisible_characters(content)).empty()) {
    return make_error(ErrorCode::invalid_argument, "{} is empty; to remove the value, name {}",
                      path.string(), null_device);
  }
  return content;
}

}  // namespace

Expected<std::string> parse_utf8(std::string_view text) {
  try {
    std::ignore = Json(text).dump();
    return std::string(text);
  } catch (const Json::type_error&) {
    return make_error(ErrorCode::invalid_argument, "is not UTF-8 text");
  }
}

std::vector<Parameter> make_field_parameters(std::vector<Parameter> leading_parameters,
                                             const FieldSpecs& specs) {
  std::vector<Parameter> parameters = std::move(leading_parameters);
  for (const FieldSpec& spec : specs) {
    for (Parameter& parameter : make_parameters(spec)) parameters.push_back(std::move(parameter));
  }
  return parameters;
}

Json read_field_arguments(FieldReader& arguments, const FieldSpecs& specs) {
  Json fields = Json::object();
  for (const FieldSpec& spec : specs) {
    if (Json value = read_field(arguments, spec); !value.is_null()) {
      fields[spec.name] = std::move(value);
    }
  }
  return fields;
}

std::string read_query_arguments(FieldReader& arguments, const FieldSpecs& specs) {
  const Json fields = read_field_arguments(arguments, specs);
  std::string query;
  for (const auto& field : fields.items()) {
    for (const Json& value : field.value()) {  // A string iterates as a list of itself.
      query += fmt::format("{}{}={}", query.empty() ? '?' : '&', field.key(),
                           encode_url_component(value.get<std::string>()));
    }
  }
  return query;
}

Expected<std::string> read_field_file(const FieldSpec& spec, const std::filesystem::path& path) {
  if (path == null_device) return std::string();
  if (spec.has_flag(FieldFlag::file)) return read_pem_file(spec, path);
  ASSIGN_OR_RETURN(const SecretBytes secret, read_secret_file(path));
  return parse_utf8(as_string_view(secret));
}

}  // namespace ipsecgw::cli
