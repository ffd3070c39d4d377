#include "data_plane/packet_io/xdp/xdp_filter.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <linux/if_link.h>

#include <cerrno>
#include <cstring>

// Defined by ipsecgw_embed_bpf_object() in cmake/targets.cmake.
extern "C" const std::uint8_t xdp_filter_object[];
extern "C" const std::uint32_t xdp_filter_object_size;

namespace ipsecgw {
namespace {

constexpr std::string_view program_name = "ipsecgw_filter";

using MapsByName = std::map<std::string, FileDescriptor>;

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

MapsByName open_maps(const FileDescriptor& link) {
  const FileDescriptor program = open_program(link);
  const std::uint32_t map_count = read_info<bpf_prog_info>(program).nr_map_ids;
  std::vector<std::uint32_t> map_ids(map_count);
  read_info(program, bpf_prog_info{.nr_map_ids = map_count,
                                   .map_ids = reinterpret_cast<std::uintptr_t>(map_ids.data())});
  MapsByName maps;
  for (const std::uint32_t map_id : map_ids) {
    FileDescriptor map(bpf_map_get_fd_by_id(map_id));
    const std::string name = read_info<bpf_map_info>(map).name;
    maps.emplace(name, std::move(map));
  }
  return maps;
}

// The program uses existing_maps in place of new maps of the same names.
Expected<FileDescriptor> load_program(const MapsByName& existing_maps) {
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(xdp_filter_object, xdp_filter_object_size, nullptr), bpf_object__close);
  if (!object) return make_system_error("open the XDP program");
  for (const auto& [name, descriptor] : existing_maps) {
    bpf_map* map = bpf_object__find_map_by_name(object.get(), name.c_str());
    if (map != nullptr && bpf_map__reuse_fd(map, descriptor.get_value()) != 0) {
      return make_system_error(fmt::format("share map '{}' of the XDP program", name));
    }
  }
  if (bpf_object__load(object.get()) != 0) return make_system_error("load the XDP program");
  const int program = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  return FileDescriptor(fcntl(program, F_DUPFD_CLOEXEC, 0));
}

// Without the replacement, a program would outlast a rolling upgrade of the processes that share
// it.
Expected<FileDescriptor> share_link(const NetworkInterface& interface,
                                    const FileDescriptor& own_program) {
  ASSIGN_OR_RETURN(FileDescriptor link, open_existing_link(interface));
  const auto attached_info = read_info<bpf_prog_info>(open_program(link));
  const auto own_info = read_info<bpf_prog_info>(own_program);
  if (std::ranges::equal(attached_info.tag, own_info.tag)) return link;
  ASSIGN_OR_RETURN(const FileDescriptor program, load_program(open_maps(link)));
  if (bpf_link_update(link.get_value(), program.get_value(), nullptr) != 0) {
    return make_system_error(fmt::format("replace the XDP program of '{}'", interface.name));
  }
  return link;
}

Expected<FileDescriptor> open_link(const NetworkInterface& interface, XdpMode mode) {
  ASSIGN_OR_RETURN(const FileDescriptor program, load_program({}));
  const bpf_link_create_opts options{
      .sz = sizeof(options),
      .flags = mode == XdpMode::native ? XDP_FLAGS_DRV_MODE : XDP_FLAGS_SKB_MODE};
  FileDescriptor link(bpf_link_create(program.get_value(), interface.index, BPF_XDP, &options));
  if (link.is_open()) return link;
  if (errno == EBUSY) return share_link(interface, program);
  return make_system_error(fmt::format("attach a {} XDP program to '{}'",
                                       mode == XdpMode::native ? "native" : "generic",
                                       interface.name));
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
  MapsByName maps = open_maps(link);
  return XdpFilter(interface, std::move(link), std::move(maps));
}

Expected<void> XdpFilter::add_socket(const XdpSocket& socket, std::span<const XdpRule> rules) {
  IPSECGW_CHECK(rules.size() <= xdp_max_rule_count, "rules has {} elements", rules.size());
  XdpQueueRules map_rules{};
  std::ranges::transform(rules, map_rules.rules, to_map_rule);
  std::memcpy(map_rules.mac_address, &interface_.mac_address, sizeof(MacAddress));
  XdpQueueBinding binding{.interface_index = static_cast<std::uint32_t>(interface_.index)};
  std::ranges::transform(rules, binding.rule_sides,
                         [](const XdpRule& rule) { return static_cast<std::uint8_t>(rule.side); });
  RETURN_IF_ERROR(update_map("queue_rules", socket, &map_rules));
  RETURN_IF_ERROR(update_map("queue_bindings", socket, &binding));
  RETURN_IF_ERROR(set_ingress_rules(socket, {}));
  const int descriptor = socket.get_descriptor();
  return update_map("queue_sockets", socket, &descriptor);
}

Expected<void> XdpFilter::set_ingress_rules(const XdpSocket& socket, const IngressRules& rules) {
  return update_map("ingress_rules", socket, &rules);
}

Expected<void> XdpFilter::update_map(const std::string& name, const XdpSocket& socket,
                                     const void* value) {
  const std::uint32_t queue_index = socket.get_queue_index();
  const auto map = maps_.find(name);
  if (map == maps_.end())
    return make_error(ErrorCode::not_found, "the XDP program has no map '{}'", name);
  if (bpf_map_update_elem(map->second.get_value(), &queue_index, value, BPF_ANY) != 0) {
    return make_system_error(
        fmt::format("set queue {} in map '{}' of the XDP program", queue_index, name));
  }
  return {};
}

}  // namespace ipsecgw
