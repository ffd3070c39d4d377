// How a front end that starts while no controller answers gets to forward. A sibling of its group
// sends it the table, and introduces it to the nodes.
//
// The two authenticate each other by their certificates. A node trusts the introduction as it
// trusts the sibling's packets. The table is as stale as the sibling's, and workers check the
// network's uid in each packet, so it joins no two tenants that the sibling's would not.
#pragma once

#include "data_plane/steering/table_copy.h"
#include "shared/common/event_loop.h"
#include "shared/common/liveness_timings.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Both sides of the exchange. Sans-I/O, and used on the control thread.
class SiblingRecovery {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The updates of one sibling form a stream, as a publisher's do.
    virtual void apply_sibling_update(proto::SteeringUpdate update) = 0;
    virtual void introduce_frontend(const proto::FrontendRecord& sibling) = 0;
  };

  // What the front end knows, as of its latest heartbeat.
  struct Status {
    bool has_controller = false;
    bool has_unresponsive_node = true;
    // Its revision, history mark and failed owners go with the table.
    const proto::SteeringSubscription* subscription = nullptr;
  };

  // Every reference must outlive this object.
  SiblingRecovery(EventLoop& loop, Transport& transport, const proto::FrontendRecord& frontend,
                  const LivenessTimings& timings, Listener& listener);

  // It must get every update and target that the Forwarder gets.
  [[nodiscard]] TableCopy& get_table() { return table_; }
  // For a front end that knows of a later generation than a sibling's table may have.
  void refuse_tables() { needs_table_ = false; }

  // Call it once per heartbeat_interval.
  void handle_heartbeat(const Status& status);
  // Call it only while no controller answers: a sibling that alone misses them must not forward.
  void handle_message(const Member& sender, const proto::SiblingMessage& message);

 private:
  void answer_request(const IncarnationId& sibling, const proto::SiblingRequest& request);
  void apply_part(const Member& sibling, const proto::TablePart& part);
  [[nodiscard]] proto::ControlMessage make_request() const;

  EventLoop& loop_;
  Transport& transport_;
  const proto::FrontendRecord& frontend_;
  const LivenessTimings& timings_;
  Listener& listener_;
  TableCopy table_;
  Status status_;
  bool needs_table_ = true;
  IncarnationId source_;  // The sibling whose table arrives.
  proto::TablePosition position_;
  TimePoint request_time_;
};

}  // namespace ipsecgw
