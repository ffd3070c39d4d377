#pragma once

#include "data_plane/steering/controller_tracker.h"
#include "data_plane/steering/forwarder_events.h"
#include "data_plane/steering/ike_affinity.h"
#include "data_plane/steering/sibling_recovery.h"
#include "data_plane/steering/vni_history.h"
#include "shared/common/event_loop.h"
#include "shared/packet/drop_reason.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// A front end's logic on its control thread. It follows the steering updates of one responsive
// controller, reports the front end's status and passes messages to and from the Forwarder, which
// keeps forwarding when no controller answers.
class FrontendControl final : private SiblingRecovery::Listener {
 public:
  // Must lead to Forwarder::handle_message(), reliably and in order.
  using ForwarderChannel =
      std::function<void(const IncarnationId& controller, const proto::ControlMessage&)>;

  // loop, transport and drops must outlive this object.
  FrontendControl(EventLoop& loop, Transport& transport, proto::FrontendRecord frontend,
                  Duration failure_timeout, ForwarderChannel send_to_forwarder,
                  DropCounters& drops);

  void handle_message(const Member& sender, const proto::ControlMessage& message);
  void handle_events(ForwarderEvents events);
  // Sets whether the front end could take over another's traffic, which its statuses report.
  void set_ready(bool is_ready);

  [[nodiscard]] const VniHistory& get_vni_history() const { return vni_history_; }
  // Call it before the first message.
  void set_vni_history(VniHistory history) { vni_history_ = std::move(history); }
  // saved_state is that of an incarnation which has left its generation. A sibling may still be in
  // that generation, so only a controller may send the table.
  void restore_vni_history(const std::string& saved_state);

  [[nodiscard]] bool has_responsive_controller() const {
    return !controllers_.get_responsive_controllers().empty();
  }
  // False while a controller that has just become reachable knows of changes that the publisher has
  // not sent, as after a partition that cut off both this front end and its publisher.
  // Also false from the publisher's silence until it has answered a later subscription.
  // Also false while the publisher is cut off, until reconnection_timeout after most nodes have
  // returned: their probes resume at once, but TCP connections only at their next retransmission.
  [[nodiscard]] bool has_current_table() const;

 private:
  void handle_update(const IncarnationId& controller, const proto::ControlMessage& message);
  void apply_update(const IncarnationId& sender, proto::ControlMessage message);
  void apply_sibling_update(proto::SteeringUpdate update) override;
  void introduce_frontend(const proto::FrontendRecord& sibling) override;
  // Replaces a publisher that lags, if another controller is responsive.
  void select_publisher();
  void renew_subscription();
  void send_subscription(bool is_periodic);
  void send_status(const ForwarderEvents& events);
  void relay_ike_datagrams(std::vector<proto::IkeDatagram> datagrams);
  [[nodiscard]] IncarnationId get_publisher() const;

  EventLoop& loop_;
  Transport& transport_;
  const proto::FrontendRecord frontend_;
  const LivenessTimings timings_;
  const ForwarderChannel send_to_forwarder_;
  DropCounters& drops_;
  ControllerTracker controllers_;
  IkeAffinity ike_affinity_;
  VniHistory vni_history_;
  proto::SteeringSubscription subscription_;
  SiblingRecovery siblings_{loop_, transport_, frontend_, timings_, *this};
  bool has_unresponsive_node_ = true;
  bool awaits_admission_ = false;  // It forwards as a member on a sibling's word.
  Revision publisher_revision_ = 0;
  Revision required_revision_ = 0;
  bool is_table_complete_ = false;
  std::uint64_t status_count_ = 0;
  TimePoint unready_end_time_ = TimePoint::min();
  TimePoint publisher_update_time_;
  // reconnection_timeout after the latest status in which most nodes were unresponsive.
  TimePoint reconnection_deadline_ = TimePoint::min();
  Timer heartbeat_timer_;
};

}  // namespace ipsecgw
