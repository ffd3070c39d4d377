#include "shared/common/field_reader.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "shared/common/document.h"
#include "shared/common/text.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

std::string join_path(std::string_view parent, std::string_view child) {
  return fmt::format("{}{}{}", parent, parent.empty() || child.empty() ? "" : ".", child);
}

// A YAML key without a value has this one.
bool is_empty_list(const nlohmann::json& value) { return value.is_array() && value.empty(); }

// In YAML, `psk:secret` or `psk=secret` is all key, so the rest of such a name is omitted.
std::string redact_unknown_name(const std::string& name) {
  const std::size_t index = name.find_first_of(":=");
  return index == std::string::npos ? name : name.substr(0, index) + "...";
}

}  // namespace

Expected<bool> parse_boolean(std::string_view text) {
  ASSIGN_OR_RETURN(const std::size_t index,
                   parse_choice(text, {"true", "false", "yes", "no", "on", "off"}));
  return index % 2 == 0;
}

Expected<std::size_t> parse_choice(std::string_view text,
                                   const std::vector<std::string_view>& names) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (equals_ignoring_case(trim_whitespace(text), names[index])) return index;
  }
  return make_error(ErrorCode::invalid_argument, "expected one of {}, got {}",
                    fmt::join(names, ", "), quote_text(text));
}

Expected<std::uint64_t> parse_integer(std::string_view text, std::uint64_t min, std::uint64_t max) {
  const Expected<std::uint64_t> value = parse_count(text);
  if (value && min <= *value && *value <= max) return *value;
  return make_error(ErrorCode::invalid_argument, "expected an integer from {} to {}, got {}", min,
                    max, quote_text(text));
}

struct FieldReader::Document {
  Document(nlohmann::json root, std::filesystem::path base_directory)
      : root(std::move(root)), base_directory(std::move(base_directory)) {}

  nlohmann::json root;
  std::filesystem::path base_directory;
  Expected<void> status;
};

FieldReader::FieldReader(nlohmann::json document, std::filesystem::path base_directory)
    : document_(std::make_shared<Document>(std::move(document), std::move(base_directory))),
      object_{.value = &document_->root} {
  require_object();
}

FieldReader::FieldReader(std::shared_ptr<Document> document, Field object)
    : document_(std::move(document)), object_(std::move(object)) {
  require_object();
}

Expected<FieldReader> FieldReader::parse_json(std::string_view text) {
  ASSIGN_OR_RETURN(nlohmann::json document, parse_json_document(text));
  return FieldReader(std::move(document));
}

Expected<FieldReader> FieldReader::parse_yaml(std::string_view text,
                                              std::filesystem::path base_directory) {
  ASSIGN_OR_RETURN(nlohmann::json document, parse_yaml_document(text));
  return FieldReader(std::move(document), std::move(base_directory));
}

Expected<FieldReader> FieldReader::load_yaml_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(nlohmann::json document, load_yaml_document(path));
  return FieldReader(std::move(document), path.parent_path());
}

std::filesystem::path FieldReader::resolve_path(std::string_view text) const {
  return document_->base_directory / text;
}

bool FieldReader::has_field(std::string_view name) const {
  return object_.value->contains(name) && !object_.value->at(name).is_null();
}

void FieldReader::reject_field(std::string_view name, std::string message) {
  record_error(object_.path, {.field = std::string(name), .message = std::move(message)});
}

Expected<void> FieldReader::get_status() const { return document_->status; }

Expected<void> FieldReader::finish_reading() {
  reject_unread_fields();
  return get_status();
}

Expected<std::string> FieldReader::get_scalar_text(const Field& field, bool requires_string,
                                                   bool is_text) {
  if (field.value->is_string()) return field.value->get<std::string>();
  // The document has lost the spelling of such a number, so 1.10 would become "1.1".
  requires_string |= is_text && field.value->is_number_float();
  if (!requires_string && (field.value->is_number() || field.value->is_boolean())) {
    return field.value->dump();
  }
  if (is_empty_list(*field.value)) {
    return make_error(
        ErrorCode::invalid_argument,
        "has no value; omit the field, or put quotes around a value that starts with '#' or '&'");
  }
  return make_error(ErrorCode::invalid_argument, "expected a {}, got a value of type {}",
                    requires_string ? "string" : "scalar", field.value->type_name());
}

std::optional<FieldReader::Field> FieldReader::consume_field(std::string_view name) {
  known_names_.emplace(name);
  if (!has_field(name)) return std::nullopt;
  return Field{&object_.value->at(name), join_path(object_.path, name)};
}

std::vector<FieldReader::Field> FieldReader::consume_elements(std::string_view name) {
  const std::optional<Field> field = consume_field(name);
  if (!field) return {};
  if (!field->value->is_array()) return {*field};
  std::vector<Field> elements;
  for (const nlohmann::json& element : *field->value) {
    elements.push_back({&element, fmt::format("{}[{}]", field->path, elements.size())});
  }
  return elements;
}

void FieldReader::require_object() {
  if (object_.value->is_object() || (is_empty_list(*object_.value) && !object_.path.empty()))
    return;
  reject_field("", fmt::format("expected an object with named fields, got a value of type {}",
                               object_.value->type_name()));
}

void FieldReader::reject_unread_fields() {
  for (const auto& entry : object_.value->items()) {
    if (known_names_.contains(entry.key())) continue;
    reject_field(redact_unknown_name(entry.key()),
                 known_names_.empty() ? "unknown field; expected none"
                                      : fmt::format("unknown field; expected one of {}",
                                                    fmt::join(known_names_, ", ")));
    return;
  }
}

void FieldReader::record_error(std::string_view parent_path, Error error) {
  if (!document_->status) return;
  error.code = ErrorCode::invalid_argument;
  error.field = join_path(parent_path, error.field);
  document_->status = make_unexpected(std::move(error));
}

}  // namespace ipsecgw
