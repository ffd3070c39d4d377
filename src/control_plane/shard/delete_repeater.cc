#include "control_plane/shard/delete_repeater.h"

#include "control_plane/shard/ike_datagrams.h"

namespace ipsecgw {

void DeleteRepeater::schedule_repetition(std::string frontend_group, ike::Datagram datagram) {
  if (datagram.transmission_index >= repetition_count) return;
  const Duration delay = std::max(1U, (1U << datagram.transmission_index) / 2) * 1s;
  ++datagram.transmission_index;
  auto send_again = [this, group = std::move(frontend_group), datagram = std::move(datagram)] {
    if (const auto frontends = index_.list_group_frontends(group); !frontends.empty()) {
      send_ike_datagram(context_.transport,
                        frontends[datagram.transmission_index % frontends.size()], datagram);
    }
    schedule_repetition(group, datagram);
  };
  context_.loop.post_delayed_task(delay, scope_.bind_callback(std::move(send_again)));
}

}  // namespace ipsecgw
