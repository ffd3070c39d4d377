#include "management/deployment/manual_edits.h"

#include <fmt/format.h>

#include <algorithm>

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

GeneratedLists read_generated_lists(const std::filesystem::path& machines_directory) {
  using std::filesystem::directory_iterator;
  GeneratedLists lists;
  std::error_code error;
  for (const auto& machine : directory_iterator(machines_directory, error)) {
    for (const auto& entry : directory_iterator(machine.path() / "config", error)) {
      const Expected<std::string> text = read_binary_file(entry.path(), max_document_size);
      if (!text || !has_valid_checksum(*text)) continue;
      const Json file = parse_yaml_document(*text).value_or(Json());
      for (const char* field : {"controllers", "store_endpoints", "members"}) {
        if (file.contains(field)) lists.emplace(field, file.at(field));
      }
    }
  }
  return lists;
}

Expected<void> check_manual_edits(ProcessRole role, const std::filesystem::path& path,
                                  const std::string& new_text,
                                  const GeneratedLists& generated_lists) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  ASSIGN_OR_RETURN(const std::string text, read_binary_file(path, max_document_size));
  if (has_valid_checksum(text)) return {};

  ASSIGN_OR_RETURN(const Json file, load_yaml_document(path));
  ASSIGN_OR_RETURN(const Json new_file, parse_yaml_document(new_text));
  ValuesByPath new_values = normalize_fields(role, new_file);
  ValuesByPath values = normalize_fields(role, file);
  for (const auto& [field, value] : new_values) values.try_emplace(field);  // It may be deleted.
  std::vector<std::string> changed_fields;
  for (const auto& [field, value] : values) {
    const auto [first, last] = generated_lists.equal_range(field);
    if (value != new_values[field] &&
        std::ranges::find(first, last, value, &GeneratedLists::value_type::second) == last) {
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
