// Configurations from the files in templates/. A device is NAME.json, which says what it can do and
// has its keywords, and NAME.mustache. docs/devices.md describes both.
#pragma once

#include <string>
#include <vector>

#include "control_plane/device_config/template_values.h"

namespace ipsecgw {

struct DeviceFile {
  std::string file_name;
  std::string content;
};

[[nodiscard]] std::vector<std::string_view> list_template_devices();

// device must be a result of list_template_devices(). Fails with failed_precondition if that device
// cannot use the tunnel.
[[nodiscard]] Expected<DeviceFile> render_device_template(std::string_view device,
                                                          const DeviceTunnel& tunnel);

}  // namespace ipsecgw
