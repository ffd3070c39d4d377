#include "simulator/steering_program.h"

#include "data_plane/packet_io/link/link_format.h"
#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/packet_io/link/steered_format.h"
#include "data_plane/steering/packet_steering.h"

namespace ipsecgw::simulator {

SteeringProgram::SteeringProgram(const IncarnationId& frontend, DatagramOutput& link_output)
    : local_id_(make_link_member_id(frontend)), link_output_(link_output) {}

bool SteeringProgram::steer_datagram(const SteeringTable& table, const ReceivedDatagram& datagram,
                                     bool is_from_tenant) {
  SteeringPacket packet =
      make_steering_packet(datagram.source.address, datagram.payload, is_from_tenant);
  if (select_tunnel(table, datagram.payload, packet) != verdict_accepted ||
      packet.may_be_neighbor_request || select_worker(table, packet) != verdict_accepted) {
    return false;
  }
  const LinkMemberId worker = table.get_workers().get_worker(packet.worker_slot);
  Link& link = links_.at(worker);
  const SteeredFields fields{.kind = is_from_tenant ? steered_kind_tenant : steered_kind_esp,
                             .tunnel_index = packet.tunnel_index,
                             .counter = link.counter++,
                             .link_id = make_link_id(local_id_, worker),
                             .source = datagram.source,
                             .destination = datagram.destination,
                             .network_uid = packet.network_uid};
  link_output_.send_datagram(link.endpoint, make_steered_datagram(fields, datagram.payload));
  return true;
}

}  // namespace ipsecgw::simulator
