#pragma once

#include "control_plane/scheduler/admin_client.h"

namespace ipsecgw {

// Submits the requests that `store restore` has put in the store, and replaces them with their
// responses. That command has credentials for the store, but none for the API. Only the holder of
// the scheduler lease does this, and a successor repeats it, because each request is applied once.
class RequestBatchRunner {
 public:
  // Must not be called from a listener of context.state.
  RequestBatchRunner(ControllerContext& context, AdminClient& admin_client);

 private:
  void schedule_batch();
  void start_batch();
  void store_responses(const StoreCondition& condition);

  ControllerContext& context_;
  AdminClient& admin_client_;
  bool is_running_ = false;
  proto::RequestBatchRecord result_;
  Timer start_timer_{context_.loop};
  std::vector<Subscription> subscriptions_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
