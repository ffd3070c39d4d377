#include "management/deployment/manual_edits.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "management/cluster_layout/role_settings.h"
#include "shared/common/document.h"
#include "shared/common/file.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using ValuesByPath = std::map<std::string, Json>;

void flatten_fields(const Json& section, const std::string& prefix, ValuesByPath& values) {
  for (const auto& field : section.items()) {
    if (field.value().is_object()) {
      flatten_fields(field.value(), prefix + field.key() + ".", values);
    } else {
      values[prefix + field.key()] = field.value();
    }
  }
}

// Gives each setting one spelling. Its default becomes null, like an absent field.
ValuesByPath normalize_fields(ProcessRole role, const Json& file) {
  ValuesByPath values;
  flatten_fields(file, "", values);
  for (const RoleSetting& setting : get_role_settings()) {
    const auto entry = values.find(setting.path);
    if (!setting.roles.contains(role) || entry == values.end() || !entry->second.is_string()) {
      continue;
    }
    const auto text = entry->second.get<std::string>();
    const std::string normalized_text = setting.normalize_text(text).value_or(text);
    entry->second = normalized_text;
    if (normalized_text == setting.default_text) entry->second = nullptr;
  }
  return values;
}

bool has_valid_checksum(const std::string& text) {
  return text == prepend_checksum(text.substr(text.find('\n') + 1));
}

}  // namespace

std::string prepend_checksum(const std::string& text) {
  const Bytes digest = crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(text)});
  return fmt::format("# Generated. Make changes in the inventory. Checksum: {:016x}\n{}",
                     read_big_endian<std::uint64_t>(digest.data()), text);
}

Expected<void> check_removable(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_binary_file(path, max_document_size));
  if (has_valid_checksum(text)) return {};
  return make_error(ErrorCode::failed_precondition,
                    "{} may have manual edits, and its machine no longer has that role; discard "
                    "the file with --overwrite",
                    path.string());
}

Expected<void> check_manual_edits(ProcessRole role, const std::filesystem::path& path,
                                  const std::string& new_text) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  ASSIGN_OR_RETURN(const std::string text, read_binary_file(path, max_document_size));
  if (has_valid_checksum(text)) return {};

  ASSIGN_OR_RETURN(const Json file, load_yaml_document(path));
  ASSIGN_OR_RETURN(const Json new_file, parse_yaml_document(new_text));
  ValuesByPath new_values = normalize_fields(role, new_file);
  const std::set<std::string> machine_lists{"controllers", "store_endpoints", "members"};
  ValuesByPath values = normalize_fields(role, file);
  for (const auto& [field, value] : new_values) values.try_emplace(field);  // It may be deleted.
  std::vector<std::string> changed_fields;
  for (const auto& [field, value] : values) {
    if (value != new_values[field] && !machine_lists.contains(field)) {
      changed_fields.push_back(field);
    }
  }
  if (changed_fields.empty()) return {};
  return make_error(ErrorCode::failed_precondition,
                    "{} has other values than the inventory gives it: {}; put them in the "
                    "inventory's section '{}', or discard them with --overwrite",
                    path.string(), fmt::join(changed_fields, ", "), get_process_role_name(role));
}

}  // namespace ipsecgw
