#include "data_plane/dpdk/dpdk_config.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <net/if.h>

#include <bit>

#include "shared/common/field_reader.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

// In pattern, `x` stands for a hexadecimal digit.
bool matches_pattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, [](char character, char expected) {
    return expected == 'x' ? absl::ascii_isxdigit(character) : character == expected;
  });
}

Expected<std::string> parse_interface_name(std::string_view text) {
  if (!text.empty() && text.size() < IF_NAMESIZE) return std::string(text);
  return make_error(ErrorCode::invalid_argument,
                    "expected an interface name of 1 to {} characters, got {}", IF_NAMESIZE - 1,
                    quote_text(text));
}

DpdkPortConfig read_port(FieldReader& reader) {
  return {
      .interface_name = reader.read_required("interface", parse_interface_name),
      .device = reader.read_required("device", parse_device),
      .redirect_link = reader.read_optional("redirect_link", parse_interface_name).value_or("")};
}

DpdkConfig read_section(FieldReader& reader) {
  using SizeParser = IntegerParser<std::uint32_t>;
  DpdkConfig config{.ports = reader.read_list("ports", read_port)};
  config.uses_huge_pages =
      reader.read_optional("huge_pages", parse_boolean).value_or(config.uses_huge_pages);
  config.ring_size =
      reader.read_optional("ring_size", SizeParser{64, 32'768}).value_or(config.ring_size);
  config.queue_size =
      reader.read_optional("queue_size", SizeParser{1024, 1 << 20}).value_or(config.queue_size);
  for (const auto& [name, size] :
       {std::pair{"ring_size", config.ring_size}, {"queue_size", config.queue_size}}) {
    if (std::has_single_bit(size)) continue;
    reader.reject_field(name, fmt::format("expected a power of 2, got {}", size));
  }
  if (config.ports.size() > max_dpdk_port_count) {
    reader.reject_field("ports", fmt::format("expected at most {} ports, got {}",
                                             max_dpdk_port_count, config.ports.size()));
  }
  std::set<std::string> names;
  for (const DpdkPortConfig& port : config.ports) {
    for (const std::string& name : {port.interface_name, port.device.name}) {
      if (names.insert(name).second) continue;
      reader.reject_field("ports", fmt::format("{} belongs to two ports", quote_text(name)));
    }
  }
  return config;
}

}  // namespace

Expected<DeviceOptions> parse_device(std::string_view text) {
  const std::string_view name = text.substr(0, text.find(','));
  DeviceOptions device{.name = absl::AsciiStrToLower(std::string(trim_whitespace(name))),
                       .arguments = std::string(text.substr(name.size()))};
  if (matches_pattern(device.name, "xx:xx.x")) device.name.insert(0, "0000:");
  device.is_pci = matches_pattern(device.name, "xxxx:xx:xx.x");
  if (device.is_pci) return device;
  for (const std::string_view driver : {"net_memif", "net_af_packet"}) {
    if (device.name.starts_with(driver) &&
        std::ranges::all_of(device.name.substr(driver.size()), absl::ascii_isdigit)) {
      return device;
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    "expected a PCI address such as 0000:3b:00.0, net_memifN or net_af_packetN, "
                    "got {}",
                    quote_text(name));
}

bool bypasses_kernel(const DpdkConfig& config) {
  return std::ranges::none_of(config.ports, [](const DpdkPortConfig& port) {
    return port.device.name.starts_with("net_af_packet");
  });
}

DpdkConfig read_dpdk_config(FieldReader& reader, DataPath data_path) {
  if (data_path == DataPath::dpdk && !reader.has_field("dpdk")) {
    reader.reject_field("dpdk",
                        "is required with `data_path: dpdk`: add `dpdk: {ports: [{interface: TAP, "
                        "device: PCI_ADDRESS}]}`");
  }
  return reader.read_optional("dpdk", read_section).value_or(DpdkConfig());
}

}  // namespace ipsecgw
