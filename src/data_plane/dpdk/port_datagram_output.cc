#include "data_plane/dpdk/port_datagram_output.h"

#include "shared/packet/copy_bytes.h"

namespace ipsecgw {

FrameTemplate PortDatagramOutput::make_template(const Endpoint& destination) {
  const Endpoint& source = socket_.get_local_endpoint();
  if (source.address.get_family() != destination.address.get_family()) return {};
  CachedRoute& route = next_hops_.find_route(source.address, destination.address);
  // With IPv6, the kernel only prefers the interface that a query names.
  if (route.next_hop == nullptr || !route.next_hop->link ||
      !queue_.has_interface(route.next_hop->key.first))
    return {};
  return {{.source = source, .destination = destination, .path_mtu = mtu_}, route.to_frame_route()};
}

void PortDatagramOutput::send_batch(std::span<const OutgoingDatagram> datagrams) {
  const Endpoint* destination = nullptr;
  FrameTemplate headers;
  for (const OutgoingDatagram& datagram : datagrams) {
    if (destination == nullptr || *destination != datagram.destination) {
      destination = &datagram.destination;
      headers = make_template(*destination);
    }
    if (datagram.get_size() == 0 || !headers.can_carry(datagram.get_size())) {
      socket_.send_batch({&datagram, 1});
      continue;
    }
    Frame frame;
    if (!queue_.allocate_frame(frame)) continue;
    // The headers extend into the buffer's headroom.
    const MutableByteSpan payload(frame.data, datagram.get_size());
    copy_bytes(datagram.header, payload);
    copy_bytes(datagram.payload, payload.subspan(datagram.header.size()));
    headers.write_frame(payload, {.ds_field = datagram.ds_field}, frame);
    queue_.queue_frames({&frame, 1});
  }
}

}  // namespace ipsecgw
