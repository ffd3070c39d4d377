#include "data_plane/packet_io/xdp/xdp_filter.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>

#include <cerrno>
#include <cstring>

// Defined by ipsecgw_embed_bpf_object() in cmake/targets.cmake.
extern "C" const std::uint8_t xdp_filter_object[];
extern "C" const std::uint32_t xdp_filter_object_size;

namespace ipsecgw {
namespace {

constexpr std::string_view program_name = "ipsecgw_filter";

// Leaves info unchanged if descriptor is not open.
template <typename Info>
Info read_info(const FileDescriptor& descriptor, Info info = {}) {
  std::uint32_t size = sizeof(info);
  bpf_obj_get_info_by_fd(descriptor.get_value(), &info, &size);
  return info;
}

FileDescriptor open_program(const FileDescriptor& link) {
  return FileDescriptor(bpf_prog_get_fd_by_id(read_info<bpf_link_info>(link).prog_id));
}

Expected<FileDescriptor> open_existing_link(const NetworkInterface& interface) {
  std::uint32_t program_id = 0;
  bpf_xdp_query_id(interface.index, 0, &program_id);
  for (std::uint32_t link_id = 0; bpf_link_get_next_id(link_id, &link_id) == 0;) {
    FileDescriptor link(bpf_link_get_fd_by_id(link_id));
    if (read_info<bpf_link_info>(link).prog_id == program_id &&
        read_info<bpf_prog_info>(open_program(link)).name == program_name) {
      return link;
    }
  }
  if (errno != ENOENT) {
    return make_system_error(fmt::format("share the XDP program of '{}'", interface.name));
  }
  return make_error(ErrorCode::already_exists, "interface '{}' has another XDP program",
                    interface.name);
}

Expected<FileDescriptor> open_link(const NetworkInterface& interface, XdpMode mode) {
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(xdp_filter_object, xdp_filter_object_size, nullptr), bpf_object__close);
  if (!object || bpf_object__load(object.get()) != 0) {
    return make_system_error("load the XDP program");
  }
  const int program = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  const bpf_link_create_opts options{
      .sz = sizeof(options),
      .flags = mode == XdpMode::native ? XDP_FLAGS_DRV_MODE : XDP_FLAGS_SKB_MODE};
  FileDescriptor link(bpf_link_create(program, interface.index, BPF_XDP, &options));
  if (link.is_open()) return link;
  if (errno == EBUSY) return open_existing_link(interface);
  return make_system_error(fmt::format("attach a {} XDP program to '{}'",
                                       mode == XdpMode::native ? "native" : "generic",
                                       interface.name));
}

Expected<FileDescriptor> open_map(const FileDescriptor& link, std::string_view name) {
  std::array<std::uint32_t, 2> map_ids{};
  read_info(open_program(link),
            bpf_prog_info{.nr_map_ids = map_ids.size(),
                          .map_ids = reinterpret_cast<std::uintptr_t>(map_ids.data())});
  for (const std::uint32_t map_id : map_ids) {
    FileDescriptor map(bpf_map_get_fd_by_id(map_id));
    if (read_info<bpf_map_info>(map).name == name) return map;
  }
  return make_system_error(fmt::format("open map '{}' of the XDP program", name));
}

XdpMapRule to_map_rule(const XdpRule& rule) {
  const IpAddress& address = rule.destination.address;
  XdpMapRule result{.port = boost::endian::native_to_big(rule.destination.port),
                    .ip_version = static_cast<std::uint8_t>(address.get_family()),
                    .protocol = rule.protocol};
  std::memcpy(result.address, address.get_bytes().data(), address.get_bytes().size());
  return result;
}

}  // namespace

Expected<XdpFilter> XdpFilter::attach(const NetworkInterface& interface, XdpMode mode) {
  ASSIGN_OR_RETURN(FileDescriptor link, open_link(interface, mode));
  ASSIGN_OR_RETURN(FileDescriptor rule_map, open_map(link, "queue_rules"));
  ASSIGN_OR_RETURN(FileDescriptor socket_map, open_map(link, "queue_sockets"));
  return XdpFilter(interface.mac_address, std::move(link), std::move(rule_map),
                   std::move(socket_map));
}

Expected<void> XdpFilter::add_socket(const XdpSocket& socket, std::span<const XdpRule> rules) {
  IPSECGW_CHECK(rules.size() <= xdp_max_rule_count, "rules has {} elements", rules.size());
  XdpQueueRules map_rules{};
  std::ranges::transform(rules, map_rules.rules, to_map_rule);
  std::memcpy(map_rules.mac_address, &mac_address_, sizeof(mac_address_));
  const std::uint32_t queue_index = socket.get_queue_index();
  const int descriptor = socket.get_descriptor();
  if (bpf_map_update_elem(rule_map_.get_value(), &queue_index, &map_rules, BPF_ANY) != 0 ||
      bpf_map_update_elem(socket_map_.get_value(), &queue_index, &descriptor, BPF_ANY) != 0) {
    return make_system_error(fmt::format("add queue {} to the XDP program", queue_index));
  }
  return {};
}

}  // namespace ipsecgw
