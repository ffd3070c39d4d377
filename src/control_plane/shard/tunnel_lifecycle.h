#pragma once

#include <memory>
#include <optional>

#include "control_plane/shard/tunnel_placement.h"
#include "control_plane/shard/tunnel_reconnection.h"
#include "control_plane/shard/tunnel_removal.h"
#include "control_plane/shard/tunnel_session.h"
#include "control_plane/shard/tunnel_standby.h"

namespace ipsecgw {

// Everything that a shard remembers of one tunnel while it runs. After each handle_ call, and
// each change of the tunnel's records, the caller schedules reconcile_records().
class TunnelLifecycle {
 public:
  TunnelLifecycle();

  // Returns the time at which to call it again if nothing happens before, or no_deadline.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context);

  void handle_status(const TunnelContext& context, const proto::TunnelStatus& status);
  // Returns whether it needs reconcile_records().
  [[nodiscard]] bool handle_standby_status(const proto::TunnelStatus& status);
  void handle_record_response(const TunnelContext& context, const proto::RecordResponse& response);
  void handle_steer_acknowledgement(const IncarnationId& frontend, Epoch epoch);
  // As TunnelSession::handle_message().
  [[nodiscard]] bool handle_ike_message(const TunnelContext& context,
                                        const proto::ShardMessage& message);
  // packet is from the device to an inside address. Its TCP checksum is unverified.
  void handle_host_packet(const TunnelContext& context, const proto::HostPacket& packet);
  [[nodiscard]] bool is_busy() const { return service_ && service_->session.is_busy(); }
  [[nodiscard]] TunnelStandby& get_standby() { return standby_; }

 private:
  // The two communicate only through the mirror's records, except that the session's commits and
  // datagrams wait for the placement.
  struct InService {
    TunnelPlacement placement;
    TunnelSession session;
    TunnelReconnection reconnection;
    std::optional<bool> are_routes_withdrawn;  // When the records were last reconciled.
    std::optional<bool> has_shared_psk;
  };

  [[nodiscard]] TimePoint remove_tunnel(const TunnelContext& context);

  // Once the tunnel is deleted, only the session of service_ runs, until its IKE SAs are gone.
  std::optional<InService> service_;
  std::unique_ptr<TunnelRemoval> removal_;
  TunnelStandby standby_;
};

}  // namespace ipsecgw
