#pragma once

#include "data_plane/frontend/frontend_policy.h"
#include "data_plane/packet_io/data_path.h"
#include "data_plane/steering/forwarder.h"
#include "data_plane/steering/frontend_control.h"
#include "simulator/edge_router.h"
#include "simulator/steering_program.h"

namespace ipsecgw::simulator {

inline constexpr std::string_view frontend_group_name = "default";

// The production cores of a front end, wired as src/data_plane/frontend wires them.
class FrontendProgram {
 public:
  // Every reference but config must outlive this object.
  FrontendProgram(Process& process, Network& network, EdgeRouter& edge,
                  const ForwarderConfig& config, DataPath data_path);

  [[nodiscard]] const IncarnationId& get_incarnation() const {
    return transport_->get_local_member().incarnation;
  }
  [[nodiscard]] const Forwarder& get_forwarder() const { return forwarder_; }
  [[nodiscard]] const FrontendPolicy& get_policy() const { return policy_; }

 private:
  [[nodiscard]] proto::FrontendRecord make_record() const;
  void post_message(const IncarnationId& controller, const proto::ControlMessage& message);
  void handle_link_datagrams(std::span<const ReceivedDatagram> datagrams);
  void handle_edge_datagrams(std::span<const ReceivedDatagram> datagrams);
  [[nodiscard]] bool steer_datagram(const ReceivedDatagram& datagram);
  void relay_datagrams(std::span<const ReceivedDatagram> datagrams);
  void handle_message(const Member& sender, const proto::ControlMessage& message);
  void handle_status(const ForwarderEvents& events);
  void finish_iteration();

  Process& process_;
  EdgeRouter& edge_;
  Endpoint link_endpoint_;
  PacketCounters counters_;
  std::unique_ptr<DatagramOutput> link_socket_;
  std::unique_ptr<DatagramOutput> ike_output_;
  std::unique_ptr<DatagramOutput> nat_t_output_;
  std::unique_ptr<DatagramOutput> vxlan_output_;
  PerEdgeSide<std::unique_ptr<DatagramOutput>> interface_outputs_;  // From its own address.
  std::vector<proto::EdgePath> paths_;
  std::shared_ptr<void> announcement_;
  std::unique_ptr<SteeringProgram> steering_program_;  // Null on the relay.
  Forwarder forwarder_;
  std::unique_ptr<Transport> transport_;
  FrontendControl control_;
  FrontendPolicy policy_;
  Timer timer_;
  TimePoint timer_deadline_;
};

}  // namespace ipsecgw::simulator
