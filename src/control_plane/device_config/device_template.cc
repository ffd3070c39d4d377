#include "control_plane/device_config/device_template.h"

#include <fmt/format.h>

#include <array>
#include <kainjow/mustache.hpp>

namespace ipsecgw {
namespace {

namespace mustache = kainjow::mustache;

// Each file's name and content.
constexpr auto template_files = std::to_array<std::pair<std::string_view, std::string_view>>({
#include "embedded_files.inc"
});

std::string_view get_template_file(std::string_view device, std::string_view extension) {
  const std::string name = fmt::format("{}.{}", device, extension);
  const auto* file =
      std::ranges::find(template_files, name, [](auto entry) { return entry.first; });
  IPSECGW_CHECK(file != template_files.end(), "the template {} is missing", name);
  return file->second;
}

// An empty string is false in a section.
mustache::data to_mustache_data(const nlohmann::ordered_json& value) {
  if (value.is_boolean()) return {value.get<bool>()};
  if (value.is_number()) return {value.dump()};
  if (value.is_string()) {
    const auto& text = value.get_ref<const std::string&>();
    return text.empty() ? mustache::data(false) : mustache::data(text);
  }
  mustache::data data(value.is_array() ? mustache::data::type::list : mustache::data::type::object);
  for (const auto& [key, element] : value.items()) {
    if (value.is_array()) {
      data.push_back(to_mustache_data(element));
    } else {
      data.set(key, to_mustache_data(element));
    }
  }
  return data;
}

}  // namespace

std::vector<std::string_view> list_template_devices() {
  std::vector<std::string_view> devices;
  for (const auto& [name, content] : template_files) {
    if (name.ends_with(".json")) devices.push_back(name.substr(0, name.find('.')));
  }
  return devices;
}

Expected<DeviceFile> render_device_template(std::string_view device, const DeviceTunnel& tunnel) {
  const auto capabilities = nlohmann::ordered_json::parse(get_template_file(device, "json"));
  ASSIGN_OR_RETURN(const nlohmann::ordered_json values, make_template_values(capabilities, tunnel));
  mustache::mustache text{std::string(get_template_file(device, "mustache"))};
  // No value needs escaping, because each has only characters that the device reads as text.
  text.set_custom_escape([](const std::string& value) { return value; });
  std::string content = text.render(to_mustache_data(values));
  IPSECGW_CHECK(text.is_valid(), "the template of {}: {}", device, text.error_message());
  return DeviceFile{fmt::format("{}-{}.{}", tunnel.record.tenant(), tunnel.record.name(),
                                capabilities.at("file_extension").get<std::string>()),
                    std::move(content)};
}

}  // namespace ipsecgw
