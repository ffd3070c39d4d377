#pragma once

#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/steering/forwarder_events.h"
#include "data_plane/steering/ike_queue.h"
#include "data_plane/steering/node_links.h"
#include "data_plane/steering/packet_router.h"
#include "proto/control.pb.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw {

struct ForwarderConfig {
  IncarnationId incarnation;
  std::size_t mtu = default_link_mtu;
  Duration failure_timeout{};
  // With the default, a front end never finds itself congested.
  BusyTimeReader read_busy_time = [] { return Duration(); };
  SteeringMirror* mirror = nullptr;  // It must outlive the Forwarder.
  std::size_t underlay_mtu = ethernet_mtu;
};

// Everything that runs on a front end's packet thread. Sans-I/O, and not thread-safe. The caller
// passes it messages, passes datagrams to its PacketRouter, and then calls finish_iteration().
class Forwarder {
 public:
  // link_output and counters must outlive this object.
  Forwarder(const ForwarderConfig& config, DatagramOutput& link_output, PacketCounters& counters,
            TimePoint start_time);

  [[nodiscard]] PacketRouter& get_packet_router() { return packet_router_; }
  [[nodiscard]] const SteeringTable& get_table() const { return table_; }

  // Handles what FrontendControl passes on: SteeringUpdate, SteerCommand, IkeDatagram and
  // HostPackets.
  void handle_message(const IncarnationId& controller, ForwarderMessage message,
                      TimePoint current_time);

  // Runs timers and sends the records for the nodes. Returns when to call it again at the latest.
  [[nodiscard]] TimePoint finish_iteration(TimePoint current_time);

  // Notes traffic that has bypassed the PacketRouter.
  void record_edge_traffic() { edge_input_.has_traffic = true; }

  // Events accumulate in bounded memory until they are taken.
  [[nodiscard]] ForwarderEvents take_events();

  // Whether the edge may be opened: the table is complete, this front end is a member, and every
  // node has accepted it or is reported as silent. Once true, it stays true.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] bool is_member() const { return is_member_; }

 private:
  // The target of a SteerCommand that overtook the steering update on which it depends.
  struct DeferredTarget {
    IncarnationId controller;
    proto::TunnelTarget target;
    TimePoint expiry_time;
  };

  void apply_update(const proto::SteeringUpdate& update, NetworkConfigurations networks,
                    TimePoint current_time);
  // Returns false if the table cannot apply target yet.
  bool acknowledge_target(const IncarnationId& controller, const proto::TunnelTarget& target);

  LivenessTimings timings_;
  LinkPort port_;
  NodeLinks node_links_;
  SteeringTable table_;
  IkeQueue ike_queue_;
  EdgeInput edge_input_;
  PacketRouter packet_router_;

  bool is_member_ = false;
  bool has_been_member_ = false;  // It keeps probing after an eviction, to end its hold-down.
  bool is_ready_ = false;
  bool is_ike_relay_deferred_ = false;
  std::map<TunnelIndex, DeferredTarget> deferred_targets_;
  ForwarderEvents events_;
  std::set<OwnerId> reported_silent_owners_;
  TimePoint next_status_time_;
};

}  // namespace ipsecgw
