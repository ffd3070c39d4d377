// Real data nodes between fake front ends, with the test in the role of the controller.
#pragma once

#include "data_plane/node/testing/fake_link_frontend.h"
#include "data_plane/node/testing/memory_node.h"
#include "data_plane/node/testing/test_tunnel.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {

// With `mixed`, the nodes and front ends of even index use the direct path.
enum class DataPaths : std::uint8_t { relay, direct, mixed };

// A base class for test fixtures. Each node has two workers and the other nodes as its witnesses.
// A method that waits aborts if its condition does not hold in time.
class NodeCluster {
 public:
  static constexpr std::size_t node_count = 4;
  static constexpr std::size_t frontend_count = 2;
  static constexpr Duration network_delay = 50us;
  // Enough for a packet and its ledger round.
  static constexpr Duration settle_time = 1500us;

  using DatagramFilter = std::function<bool(const ReceivedDatagram&)>;

  // Returns with every node active.
  explicit NodeCluster(DataPaths data_paths = DataPaths::relay, std::uint64_t seed = 1);

  void wait_until(const std::function<bool()>& predicate, Duration timeout = 100ms);

  // Membership.
  [[nodiscard]] WorkerId get_worker(std::size_t node_index, WorkerIndex worker_index = 0) const;
  [[nodiscard]] const WorkerCounters& get_counters(const WorkerId& worker) const;
  [[nodiscard]] std::uint64_t get_drop_count(const WorkerId& worker, DropReason reason) const;
  // Returns a directive of a new revision in which the node's current owner is active.
  [[nodiscard]] proto::NodeDirective make_directive(std::size_t node_index);
  void send_directive(std::size_t node_index, const proto::NodeDirective& directive);
  void admit_owner(std::size_t node_index);
  // Seals two witnesses of owner without telling it. Commands then name its witnesses as the
  // counter source of its workers.
  void seal_owner(const OwnerId& owner);

  // Faults. Each replaces the previous one.
  void drop_datagrams(DatagramFilter filter);
  void isolate_address(const IpAddress& address);
  // Drops every datagram between the node and other nodes, and none on its links.
  void isolate_from_nodes(std::size_t node_index);
  void heal_network();
  [[nodiscard]] static IpAddress get_node_address(std::size_t node_index);
  [[nodiscard]] static IpAddress get_frontend_address(std::size_t frontend_index);

  // The steps of a shard, for the tunnel that `command` describes.
  void commit_acquire(const WorkerId& target);
  void send_command();
  void send_command(const proto::AcquireCommand& acquire);
  void send_discard(const WorkerId& worker, Epoch epoch);
  // An acquire without a lineage gets that of its first predecessor, or else starts one.
  void send_message(const OwnerId& owner, proto::ControlMessage message);
  void steer_tunnel();
  [[nodiscard]] bool has_phase(proto::TunnelPhase phase);
  void wait_for_phase(proto::TunnelPhase phase, Duration timeout = 100ms);
  // Clears the predecessors and tells them to discard.
  void record_activation();
  // Each performs all the steps.
  void place_tunnel(const WorkerId& target);
  void move_tunnel(const WorkerId& target);
  // Adds an SA in a new version of the set, and does not send it.
  void add_sa(SaId sa_id);

  // Traffic. An inbound packet's ID is its sequence number, and enters by the first front end.
  // Outbound packets enter by the second.
  void send_inbound(esp::SequenceNumber number, SaId sa_id = 1);
  void send_outbound(PacketId id);
  // Each runs the cluster for settle_time, and returns what has left the edge so far.
  [[nodiscard]] std::vector<PacketId> collect_delivered_ids();
  [[nodiscard]] std::vector<DecryptedPacket> collect_sent_packets();

  VirtualEventLoop loop;
  SeededRandom random;
  MemoryNetwork control_network;
  MemoryDatagramNetwork network{loop};
  EdgeLog edge;
  std::deque<FakeLinkFrontend> frontends;
  std::array<std::shared_ptr<MemoryEdgeInterface>, node_count> edge_interfaces;
  std::deque<MemoryNode> nodes;
  proto::AcquireCommand command = make_test_command();
  // The latest of each that the controller has received.
  std::map<IncarnationId, proto::NodeStatus> node_statuses;
  std::map<WorkerId, std::map<TunnelIndex, proto::TunnelStatus>> tunnel_statuses;
  std::map<OwnerId, proto::NodeDemand> node_demands;
  std::vector<proto::HostPacket> host_packets;  // All that it has received.

 private:
  void send_to_edge(std::vector<SentEdgeDatagram> datagrams);
  [[nodiscard]] TenureId find_lineage(const proto::AcquireCommand& acquire);
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  std::unique_ptr<Transport> transport_;
  Revision revision_ = 0;
  std::map<OwnerId, std::size_t> node_indexes_;
  std::map<OwnerId, std::map<IncarnationId, proto::SealResponse>> seal_responses_;
  std::map<OwnerId, proto::WitnessSet> sealed_sets_;
  std::map<TenureId, TenureId> lineages_;
};

// Returns whether datagram carries release requests or responses.
[[nodiscard]] bool is_transfer_datagram(const ReceivedDatagram& datagram);

}  // namespace ipsecgw
