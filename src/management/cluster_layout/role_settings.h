// The roles' settings as `cluster up`, inventories and scenarios name them.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <vector>

#include "management/cluster_layout/process_role.h"

namespace ipsecgw {

class FieldReader;

// A Setting of some roles, with its values as text.
struct RoleSetting {
  std::string name;
  std::set<ProcessRole> roles;
  std::string path;  // In their files: "field" or "section.field".
  std::string placeholder;
  std::string description;
  std::optional<std::string> default_text;
  // Validates text, and returns the one spelling of its value.
  std::function<Expected<std::string>(std::string_view text)> normalize_text;

  // Returns "frontend, node".
  [[nodiscard]] std::string format_roles() const;
};

// Of two that have the same role and path, the later one takes precedence.
[[nodiscard]] const std::vector<RoleSetting>& get_role_settings();

// Returns the Markdown table that docs/configuration.md contains.
[[nodiscard]] std::string format_settings_reference();

// Values for some of get_role_settings(). Each name must be one of theirs.
class SettingValues {
 public:
  SettingValues() = default;
  // Each text must be normalized.
  explicit SettingValues(std::map<std::string, std::string> texts) : texts_(std::move(texts)) {}

  // Replaces the value of each setting that reader has.
  void read_fields(FieldReader& reader);
  // The same for one setting, whose field is field_name.
  void read_field(FieldReader& reader, const std::string& name, std::string_view field_name);

  // Returns the value, or else the default.
  [[nodiscard]] std::optional<std::string> get_text(const std::string& name) const;
  [[nodiscard]] const std::map<std::string, std::string>& get_texts() const { return texts_; }
  // Returns the values for role as a part of its file.
  [[nodiscard]] nlohmann::ordered_json make_role_fields(ProcessRole role) const;

  // Compares the values that the roles would use.
  bool operator==(const SettingValues& other) const;

 private:
  using ValuesByField = std::map<std::pair<ProcessRole, std::string>, std::optional<std::string>>;

  [[nodiscard]] ValuesByField compute_effective_values() const;

  std::map<std::string, std::string> texts_;
};

}  // namespace ipsecgw
