#include "management/cluster_layout/role_settings.h"

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "control_plane/placement/pool_settings.h"
#include "control_plane/store/store_settings.h"
#include "data_plane/frontend/frontend_settings.h"
#include "data_plane/node/node_settings.h"
#include "data_plane/packet_io/packet_settings.h"
#include "shared/capacity/capacity_settings.h"
#include "shared/rpc/member_settings.h"

namespace ipsecgw {
namespace {

template <typename T>
RoleSetting bind_setting(const Setting<T>& setting, const std::set<ProcessRole>& roles,
                         std::string_view name_prefix = "") {
  const auto format_value = setting.type.format_value;
  RoleSetting result{.name = fmt::format("{}{}", name_prefix, setting.get_field_name()),
                     .roles = roles,
                     .path = std::string(setting.path),
                     .placeholder = std::string(setting.type.placeholder),
                     .description = std::string(setting.description),
                     .normalize_text = [=](std::string_view text) {
                       return setting.parse_text(text).map(format_value);
                     }};
  if (const auto& range = setting.range) {
    result.description +=
        fmt::format(". From {} to {}", format_value(range->first), format_value(range->second));
  }
  if (setting.default_value) result.default_text = format_value(*setting.default_value);
  return result;
}

const RoleSetting& get_role_setting(const std::string& name) {
  const auto setting = std::ranges::find(get_role_settings(), name, &RoleSetting::name);
  IPSECGW_CHECK(setting != get_role_settings().end(), "no setting has name={}", name);
  return *setting;
}

}  // namespace

const std::vector<RoleSetting>& get_role_settings() {
  using enum ProcessRole;
  static const std::vector<RoleSetting> role_settings{
      bind_setting(settings::failure_timeout, {controller, frontend, node}),
      bind_setting(settings::data_path, {frontend, node}),
      bind_setting(settings::node_mtu, {frontend, node}),
      bind_setting(settings::underlay_mtu, {frontend, node}),
      bind_setting(settings::batch_interval, {frontend, node}),
      bind_setting(settings::batch_interval, {node}, "node_"),
      bind_setting(settings::workers, {node}),
      bind_setting(settings::af_xdp, {node}),
      bind_setting(settings::ledger_interval, {node}),
      bind_setting(settings::cpu_limit, {node}, "node_"),
      bind_setting(settings::capacity_rate, {node}, "node_"),
      bind_setting(settings::capacity_packet_rate, {node}, "node_"),
      bind_setting(settings::capacity_rate, {frontend}, "frontend_"),
      bind_setting(settings::capacity_packet_rate, {frontend}, "frontend_"),
      bind_setting(settings::link_speed, {frontend, node}),
      bind_setting(settings::shares_interfaces, {frontend, node}),
      bind_setting(settings::raw_esp, {frontend}),
      bind_setting(settings::xdp_steering, {frontend}),
      bind_setting(settings::max_nodes, {controller}),
      bind_setting(settings::min_nodes, {controller}),
      bind_setting(settings::max_frontends, {controller}),
      bind_setting(settings::min_frontends, {controller}),
      bind_setting(settings::forecast_horizon, {controller}),
      bind_setting(settings::target_utilization, {controller}),
      bind_setting(settings::scale_in_delay, {controller}),
      bind_setting(settings::start_timeout, {controller}),
      bind_setting(settings::evaluation_interval, {controller}),
      bind_setting(settings::placement, {controller}),
      bind_setting(settings::overcommit, {controller}),
      bind_setting(settings::tunnel_index_bits, {controller}),
      bind_setting(settings::store_generation, {controller}),
  };
  return role_settings;
}

std::string RoleSetting::format_roles() const {
  std::string text;
  for (const ProcessRole role : roles) {
    text += fmt::format("{}{}", text.empty() ? "" : ", ", get_process_role_name(role));
  }
  return text;
}

std::string format_settings_reference() {
  std::string text = "| Setting | Roles | Default | Meaning |\n|---|---|---|---|\n";
  for (const RoleSetting& setting : get_role_settings()) {
    text += fmt::format("| `{}`{} | {} | {} | {}. |\n", setting.name,
                        setting.path == setting.name ? "" : " (`" + setting.path + "`)",
                        setting.format_roles(), setting.default_text.value_or("None"),
                        setting.description);
  }
  return text;
}

void SettingValues::read_fields(FieldReader& reader) {
  for (const RoleSetting& setting : get_role_settings()) {
    read_field(reader, setting.name, setting.name);
  }
}

void SettingValues::read_field(FieldReader& reader, const std::string& name,
                               std::string_view field_name) {
  if (auto text = reader.read_optional(field_name, get_role_setting(name).normalize_text)) {
    texts_[name] = std::move(*text);
  }
}

std::optional<std::string> SettingValues::get_text(const std::string& name) const {
  return texts_.contains(name) ? texts_.at(name) : get_role_setting(name).default_text;
}

nlohmann::ordered_json SettingValues::make_role_fields(ProcessRole role) const {
  auto fields = nlohmann::ordered_json::object();
  for (const RoleSetting& setting : get_role_settings()) {
    if (!setting.roles.contains(role) || !texts_.contains(setting.name)) continue;
    nlohmann::ordered_json* field = &fields;
    for (const auto name : absl::StrSplit(setting.path, '.')) field = &(*field)[std::string(name)];
    const std::string& text = texts_.at(setting.name);
    const auto number = nlohmann::ordered_json::parse(text, nullptr, /*allow_exceptions=*/false);
    *field = number.is_number() ? number : nlohmann::ordered_json(text);
  }
  return fields;
}

bool SettingValues::operator==(const SettingValues& other) const {
  return compute_effective_values() == other.compute_effective_values();
}

SettingValues::ValuesByField SettingValues::compute_effective_values() const {
  ValuesByField values;
  for (const RoleSetting& setting : get_role_settings()) {
    for (const ProcessRole role : setting.roles) {
      std::optional<std::string>& value = values[{role, setting.path}];
      if (!value || texts_.contains(setting.name)) value = get_text(setting.name);
    }
  }
  return values;
}

}  // namespace ipsecgw
