#include "data_plane/packet_io/direct/bpf_object.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>

namespace ipsecgw {
namespace {

// BPF_TCX_INGRESS and BPF_F_BEFORE, which the headers of Linux 6.1 lack.
constexpr auto tcx_ingress = static_cast<bpf_attach_type>(46);
constexpr std::uint32_t attach_before_flag = 1U << 3U;

}  // namespace

BpfObject::BpfObject(bpf_object* object, std::string name)
    : object_(object, bpf_object__close), name_(std::move(name)) {}

Expected<BpfObject> BpfObject::open(ByteSpan file, std::string name) {
  bpf_object* object = bpf_object__open_mem(file.data(), file.size(), nullptr);
  if (object == nullptr) return make_system_error("open " + name);
  return BpfObject(object, std::move(name));
}

void BpfObject::set_entry_count(const char* map_name, std::uint32_t entry_count) {
  const int status = bpf_map__set_max_entries(get_map(map_name), entry_count);
  IPSECGW_CHECK(status == 0, "map_name={} is already loaded", map_name);
}

Expected<void> BpfObject::load_programs() {
  if (bpf_object__load(object_.get()) == 0) return {};
  return make_system_error(
      fmt::format("load {}, which needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN", name_));
}

bpf_map* BpfObject::get_map(const char* map_name) const {
  bpf_map* map = bpf_object__find_map_by_name(object_.get(), map_name);
  IPSECGW_CHECK(map != nullptr, "{} lacks map_name={}", name_, map_name);
  return map;
}

int BpfObject::get_map_descriptor(const char* map_name) const {
  return bpf_map__fd(get_map(map_name));
}

int BpfObject::get_program_descriptor(const char* program_name) const {
  const bpf_program* program = bpf_object__find_program_by_name(object_.get(), program_name);
  IPSECGW_CHECK(program != nullptr, "{} lacks program_name={}", name_, program_name);
  return bpf_program__fd(program);
}

Expected<MemoryMapping> BpfObject::map_array(const char* map_name) const {
  const bpf_map* map = get_map(map_name);
  return MemoryMapping::create(bpf_map__fd(map),
                               std::size_t{bpf_map__value_size(map)} * bpf_map__max_entries(map));
}

Expected<FileDescriptor> BpfObject::attach_tc_ingress(const char* program_name,
                                                      const std::string& interface_name,
                                                      ProgramPosition position) const {
  const auto interface_index = static_cast<int>(if_nametoindex(interface_name.c_str()));
  if (interface_index == 0) {
    return make_system_error(fmt::format("find interface '{}'", interface_name));
  }
  bpf_link_create_opts options{};
  reset_bpf_options(options);
  options.flags = position == ProgramPosition::first ? attach_before_flag : 0;
  FileDescriptor link(bpf_link_create(get_program_descriptor(program_name), interface_index,
                                      tcx_ingress, &options));
  if (link.is_open()) return link;
  return make_system_error(
      fmt::format("attach {} to '{}', which needs Linux 6.6", name_, interface_name));
}

}  // namespace ipsecgw
