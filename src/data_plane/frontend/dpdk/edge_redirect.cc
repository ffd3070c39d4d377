#include "data_plane/frontend/dpdk/edge_redirect.h"

#include "data_plane/frontend/direct/steering_interfaces.h"
#include "data_plane/frontend/dpdk/redirect_config.h"
#include "data_plane/steering/steering_mirror.h"

extern "C" const std::uint8_t redirect_program_object[];
extern "C" const std::uint32_t redirect_program_object_size;

namespace ipsecgw {

Expected<EdgeRedirect> EdgeRedirect::attach(const EdgeConfig& edge, const std::string& link_name,
                                            const NetworkInterface& port) {
  ASSIGN_OR_RETURN(const NetworkInterface link, NetworkInterface::read(link_name));
  ASSIGN_OR_RETURN(BpfObject object,
                   BpfObject::open({redirect_program_object, redirect_program_object_size},
                                   "the program of redirect_link"));
  RETURN_IF_ERROR(object.load_programs());
  ASSIGN_OR_RETURN(MemoryMapping mapping, object.map_array(".data.config"));
  EdgeRedirect redirect(std::move(mapping));
  RedirectConfig& config = redirect.config_.get_values<RedirectConfig>()[0];
  config.link_index = link.index;
  config.max_packet_size = std::min(link.mtu, port.mtu);
  std::ranges::copy(port.mac_address.bytes, config.mac_address);
  ASSIGN_OR_RETURN(const std::set<std::string> names, write_steering_sides(edge, config.sides));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(FileDescriptor attachment,
                     object.attach_tc_ingress("ipsecgw_redirect", name, ProgramPosition::first));
    redirect.attachments_.push_back(std::move(attachment));
  }
  return redirect;
}

void EdgeRedirect::set_lease(TimePoint expiry_time) {
  std::atomic_ref(config_.get_values<RedirectConfig>()[0].lease_expiry_time)
      .store(to_steering_time(expiry_time));
}

}  // namespace ipsecgw
