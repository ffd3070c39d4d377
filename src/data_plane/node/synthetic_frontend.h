// Stands in for the cluster around one worker whose cost is being measured: it supplies the
// directive and the tunnels, and sends their packets as a front end would.
#pragma once

#include <deque>

#include "data_plane/esp/transform.h"
#include "data_plane/packet_io/data_path.h"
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
    DataPath data_path = DataPath::relay;
  };

  // output and random must outlive this object.
  SyntheticFrontend(const Config& config, DatagramOutput& output, RandomSource& random);

  // For worker 0. Its witness set has no members, so each round commits as soon as it is encoded.
  [[nodiscard]] const proto::NodeDirective& get_directive() const { return directive_; }

  // Returns the command that installs a further tunnel. Indexes count from 1.
  [[nodiscard]] proto::AcquireCommand add_tunnel(proto::EspCipher cipher);

  // inner_size is at least that of the IPv4 and UDP headers.
  void write_inbound_packet(TunnelIndex index, std::size_t inner_size) {
    write_packets(index, /*is_inbound=*/true, inner_size, 1);
  }
  void write_outbound_packet(TunnelIndex index, std::size_t inner_size) {
    write_packets(index, /*is_inbound=*/false, inner_size, 1);
  }
  // On the direct path they leave at once, as one aggregate. Returns the size of its segments.
  std::size_t write_packets(TunnelIndex index, bool is_inbound, std::size_t inner_size,
                            std::size_t packet_count);
  void flush_packets() { link_.flush_segments(); }

 private:
  struct Peer {
    esp::Transform transform;
    esp::SequenceNumber last_number = 0;
  };

  // Returns the UDP payload that a peer or VTEP sends.
  [[nodiscard]] Bytes make_edge_payload(TunnelIndex index, bool is_inbound, std::size_t inner_size);

  Config config_;
  DatagramOutput& output_;
  RandomSource& random_;
  IncarnationId incarnation_;
  WorkerId worker_;
  proto::NodeDirective directive_;
  DropCounters drops_;
  LinkPort link_;
  std::deque<Peer> peers_;
  std::uint32_t steered_count_ = 0;
};

}  // namespace ipsecgw
