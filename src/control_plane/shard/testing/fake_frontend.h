#pragma once

#include <map>

#include "control_plane/shard/ike_datagrams.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

// The control interface of a front end: it acknowledges steering and relays IKE datagrams.
class FakeFrontend {
 public:
  using DatagramHandler = std::function<void(const ike::Datagram&)>;

  // send_to_peer gets each datagram with the path as the gateway sees it.
  FakeFrontend(std::unique_ptr<Transport> transport, const DatagramHandler& send_to_peer)
      : transport_(std::move(transport)) {
    transport_->set_message_handler(
        [this, send_to_peer](const Member& sender, const auto& message) {
          if (is_paused) return;
          if (message.has_ike_datagram())
            return send_to_peer(to_ike_datagram(message.ike_datagram()));
          for (const auto& packet : message.host_packets().packets()) handle_host_packet(packet);
          if (message.has_host_packets()) return;
          apply_steer_command(sender, message.steer_command());
        });
  }

  void send_to_controller(const IncarnationId& controller, const ike::Datagram& datagram) {
    transport_->send_message(
        controller, to_control_message(transport_->get_local_member().incarnation, datagram));
  }

  void send_to_controllers(const proto::ControlMessage& message) {
    transport_->send_to_controllers(message);
  }

  std::function<void(const proto::HostPacket&)> handle_host_packet;
  std::map<TunnelIndex, proto::TunnelTarget> targets;
  bool is_paused = false;

 private:
  void apply_steer_command(const Member& sender, const proto::SteerCommand& command) {
    proto::ControlMessage response;
    for (const proto::TunnelTarget& target : command.targets()) {
      proto::TunnelTarget& current = targets[target.tunnel_index()];
      if (target.epoch() > current.epoch()) current = target;
      *response.mutable_steer_acknowledgement()->add_targets() = current;
    }
    transport_->send_message(sender.incarnation, std::move(response));
  }

  std::unique_ptr<Transport> transport_;
};

}  // namespace ipsecgw
