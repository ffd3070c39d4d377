// Stands in for the cluster around one worker whose cost is being measured: it supplies the
// directive and the tunnels, and sends their packets as a front end would.
#pragma once

#include <deque>

#include "data_plane/esp/transform.h"
#include "data_plane/packet_io/link/link_port.h"
#include "proto/transfer.pb.h"
#include "shared/common/random.h"

namespace ipsecgw {

class SyntheticFrontend {
 public:
  struct Config {
    Endpoint endpoint;
    Endpoint worker_endpoint;
    std::size_t mtu = default_link_mtu;
  };

  // output and random must outlive this object.
  SyntheticFrontend(const Config& config, DatagramOutput& output, RandomSource& random);

  // For worker 0. Its witness set has no members, so each round commits as soon as it is encoded.
  [[nodiscard]] const proto::NodeDirective& get_directive() const { return directive_; }

  // Returns the command that installs a further tunnel. Indexes count from 1.
  [[nodiscard]] proto::AcquireCommand add_tunnel(proto::EspCipher cipher);

  // inner_size is at least that of the IPv4 and UDP headers.
  void write_inbound_packet(TunnelIndex index, std::size_t inner_size);
  void write_outbound_packet(TunnelIndex index, std::size_t inner_size);
  void flush_packets() { link_.flush_segments(); }

 private:
  struct Peer {
    esp::Transform transform;
    esp::SequenceNumber last_number = 0;
  };

  RandomSource& random_;
  IncarnationId incarnation_;
  WorkerId worker_;
  proto::NodeDirective directive_;
  DropCounters drops_;
  LinkPort link_;
  std::deque<Peer> peers_;
};

}  // namespace ipsecgw
