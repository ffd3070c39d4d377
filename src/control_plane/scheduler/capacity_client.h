#pragma once

#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Asks the scheduler, which may run on another controller, for a CapacityReport.
class CapacityClient {
 public:
  using Callback = std::function<void(const Expected<proto::CapacityReport>&)>;

  explicit CapacityClient(ControllerContext& context) : context_(context) {}

  // Sets the query_id of query. Calls callback once, and later.
  void request_report(proto::CapacityQuery query, Callback callback);
  void handle_report(const proto::CapacityReport& report);

 private:
  void send_query(const proto::CapacityQuery& query, int attempt_count);

  ControllerContext& context_;
  std::map<std::uint64_t, Callback> callbacks_;  // By query_id.
  CallbackScope scope_;
};

}  // namespace ipsecgw
