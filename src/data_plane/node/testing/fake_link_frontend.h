#pragma once

#include <map>

#include "data_plane/packet_io/data_path.h"
#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/packet_io/link/steered_format.h"
#include "proto/membership.pb.h"
#include "shared/packet/edge_output.h"
#include "shared/packet/testing/memory_datagram_network.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {

// What has left the edge of all front ends and nodes, in order.
struct EdgeLog {
  void add_datagram(const LinkRecord& record, ByteSpan payload);
  void add_direct_datagram(const EdgeHeader& header, ByteSpan payload);

  std::vector<EdgeHeader> direct_headers;
  std::vector<RecordedDatagram> peer_datagrams;
  std::vector<RecordedDatagram> vtep_datagrams;
  std::vector<LinkRecord> keepalives;
  std::vector<Bytes> transit_datagrams;
  std::size_t echo_request_count = 0;
};

// The link side of a front end, with a steering table that the test sets.
class FakeLinkFrontend {
 public:
  // network and log must outlive this object.
  FakeLinkFrontend(MemoryDatagramNetwork& network, const IncarnationId& incarnation,
                   const Endpoint& endpoint, EdgeLog& log, DataPath data_path);

  [[nodiscard]] const proto::FrontendRecord& get_record() const { return record_; }
  void add_worker(const WorkerId& worker, const Endpoint& endpoint);
  // Sends an end marker to the previous worker, if it is another one.
  void steer_tunnel(TunnelIndex index, Epoch epoch, const WorkerId& worker);

  // Sends an ESP or tenant packet to the worker of its tunnel.
  void steer_packet(const LinkRecord& record, ByteSpan payload);
  void send_record(const WorkerId& worker, const LinkRecord& record, ByteSpan payload = {});
  // Takes the next counter.
  [[nodiscard]] SteeredFields make_steered_fields(const WorkerId& worker, SteeredKind kind,
                                                  TunnelIndex index, const Endpoint& source);

  [[nodiscard]] std::size_t get_egress_count() const { return egress_count_; }
  [[nodiscard]] std::size_t get_probe_response_count() const { return probe_response_count_; }

 private:
  void handle_record(const ReceivedRecord& record);
  [[nodiscard]] const WorkerId& get_target(const LinkRecord& record, ByteSpan payload) const;

  proto::FrontendRecord record_;
  EdgeLog& log_;
  DataPath data_path_;
  std::uint32_t steered_count_ = 0;
  std::map<WorkerId, Endpoint> worker_endpoints_;
  DropCounters drops_;
  std::unique_ptr<DatagramOutput> socket_;
  LinkPort link_;
  std::map<TunnelIndex, WorkerId> targets_;
  std::size_t egress_count_ = 0;
  std::size_t probe_response_count_ = 0;
};

}  // namespace ipsecgw
