#include "management/cli/declaration_file.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "management/cli/field_options.h"
#include "shared/common/document.h"
#include "shared/common/file.h"
#include "shared/common/text.h"

namespace ipsecgw::cli {
namespace {

constexpr std::size_t max_file_size = std::size_t{256} << 20U;

Expected<QualifiedName> read_declared_name(const ResourceType& type, const Json& body) {
  if (!body.is_object()) {
    return make_error(ErrorCode::invalid_argument, "expected an object with named fields");
  }
  FieldReader reader(
      Json{{"tenant", body.value("tenant", Json())}, {"name", body.value("name", Json())}});
  std::string tenant = type.scope == ResourceScope::within_tenant
                           ? reader.read_required("tenant", parse_resource_name)
                           : "";
  std::string name = reader.read_required("name", type.parse_name);
  RETURN_IF_ERROR(reader.get_status());
  return type.qualify_name(std::move(tenant), std::move(name));
}

Expected<void> read_referenced_files(const ResourceType& type,
                                     const std::filesystem::path& base_directory, Json& body) {
  for (const ResourceField& field : type.fields) {
    if (!field.spec.has_flag(FieldFlag::secret | FieldFlag::file)) continue;
    // The API would take it for an omitted secret, and generate one or keep the old one.
    if (!field.spec.has_flag(FieldFlag::nullable) && body.contains(field.spec.name) &&
        body[field.spec.name].is_null()) {
      return make_field_error(ErrorCode::invalid_argument, field.spec.name,
                              "is null; omit the field, or put quotes around the value");
    }
    const std::string name = field.spec.name + "_file";
    if (!body.contains(name)) continue;
    FieldReader reader(Json{{name, body[name]}}, base_directory);
    if (body.contains(field.spec.name))
      reader.reject_field(name, "conflicts with " + field.spec.name);
    body[field.spec.name] =
        reader.read_required(name, reader.bind_path(std::bind_front(read_field_file, field.spec)));
    RETURN_IF_ERROR(reader.get_status());
    body.erase(name);
  }
  return {};
}

Expected<void> append_resources(const ResourceType& type, Json items,
                                const std::filesystem::path& base_directory,
                                std::vector<DeclaredResource>& resources) {
  if (!items.is_array() && !items.is_null()) {
    return make_field_error(ErrorCode::invalid_argument, type.get_collection_name(),
                            "expected a list, got a value of type {}", items.type_name());
  }
  absl::flat_hash_set<std::string> labels;
  const auto append_resource = [&](std::size_t index) -> Expected<void> {
    ASSIGN_OR_RETURN(const QualifiedName name, read_declared_name(type, items[index]));
    RETURN_IF_ERROR(read_referenced_files(type, base_directory, items[index]));
    const std::string label = type.noun + " " + format_resource_name(name);
    if (!labels.insert(label).second) {
      return make_error(ErrorCode::invalid_argument, "{} is declared twice", label);
    }
    resources.push_back({&type, index, label, std::move(items[index])});
    return {};
  };
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (const Expected<void> status = append_resource(index); !status) {
      return make_error(status.error().code, "{}[{}]: {}", type.get_collection_name(), index,
                        status.error().to_string());
    }
  }
  return {};
}

}  // namespace

Expected<DeclarationFile> read_declaration_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_binary_file(path, max_file_size));
  // YAML 1.1 includes JSON, except for surrogate pairs and a few unescaped characters.
  const auto parse_document =
      equals_ignoring_case(path.extension().string(), ".json") || Json::accept(text)
          ? parse_json_document
          : parse_yaml_sections;
  ASSIGN_OR_RETURN(Json document, parse_document(text, max_file_size));
  DeclarationFile file;
  std::vector<std::string> collection_names;
  for (const ResourceType& type : get_resource_types()) {
    if (!type.is_declarative) continue;
    const std::string& name = collection_names.emplace_back(type.get_collection_name());
    if (!document.contains(name)) continue;
    (document[name].is_null() ? file.null_types : file.listed_types).push_back(&type);
    RETURN_IF_ERROR(
        append_resources(type, std::move(document[name]), path.parent_path(), file.resources));
    document.erase(name);
  }
  if (document.is_object() && document.empty()) return file;
  return make_error(ErrorCode::invalid_argument, "expected lists named {}, got {}",
                    fmt::join(collection_names, ", "),
                    document.is_object() ? quote_text(document.begin().key())
                                         : fmt::format("a value of type {}", document.type_name()));
}

Expected<std::string> format_declarations(const Json& document) {
  auto ordered_document = nlohmann::ordered_json::object();
  for (const ResourceType& type : get_resource_types()) {
    const auto items = document.find(type.get_collection_name());
    if (items == document.end()) continue;
    FieldSpecs specs = type.get_name_specs();
    for (FieldSpec& spec : type.get_setting_specs()) specs.push_back(std::move(spec));
    for (const Json& item : *items) {
      nlohmann::ordered_json& fields = ordered_document[items.key()].emplace_back();
      for (const FieldSpec& spec : specs) {
        if (item.contains(spec.name)) fields[spec.name] = item.at(spec.name);
      }
    }
  }
  return format_yaml_document(ordered_document);
}

}  // namespace ipsecgw::cli
