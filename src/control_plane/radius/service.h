// Everything that one controller does with tenants' RADIUS servers. See journal/radius.md.
#pragma once

#include "control_plane/radius/accounting.h"
#include "control_plane/radius/disconnect_server.h"

namespace ipsecgw::radius {

class Service {
 public:
  Service(ControllerContext& context, AdminSubmitter submit_request,
          const EventReporter& report_event)
      : channel_(context),
        client_(context, channel_, report_event),
        accounting_(context, channel_, client_, report_event),
        disconnect_server_(context, channel_, std::move(submit_request), report_event) {}

  // packet is from a front end.
  void handle_packet(const proto::HostPacket& packet) {
    const std::optional<ServiceChannel::Input> input = channel_.read_packet(packet);
    if (!input) return;
    if (input->datagram.destination.port == disconnect_port) {
      disconnect_server_.handle_request(*input);
    } else {
      client_.handle_response(*input);
    }
  }

  [[nodiscard]] Client& get_client() { return client_; }
  [[nodiscard]] std::size_t count_access_requests() const {
    return client_.count_access_requests();
  }

 private:
  ServiceChannel channel_;
  Client client_;
  Accounting accounting_;
  DisconnectServer disconnect_server_;
};

}  // namespace ipsecgw::radius
