#include "control_plane/shard/record_writer.h"

namespace ipsecgw {
namespace {

// A store without a quorum may answer `unknown` at once.
constexpr Duration unknown_outcome_backoff = 20ms;

}  // namespace

void RecordWriter::commit_transaction(const TunnelContext& context, Transaction transaction) {
  IPSECGW_CHECK(!is_busy_, "tunnel {} already has a transaction in flight", context.index);
  is_busy_ = true;
  ShardServices& services = context.services;
  const auto finish_commit = [this, &services, tunnel_index = context.index] {
    is_busy_ = false;
    services.work_queue.add_ready(tunnel_index);
  };
  const auto handle_outcome = [this, &services, finish_commit](CommitOutcome outcome) {
    services.telemetry.count_commit(outcome);
    if (outcome == CommitOutcome::unknown) {
      services.controller.loop.post_delayed_task(unknown_outcome_backoff,
                                                 scope_.bind_callback(finish_commit));
    } else {
      finish_commit();
    }
  };
  services.controller.store.commit_transaction(std::move(transaction),
                                               scope_.bind_callback(handle_outcome));
}

}  // namespace ipsecgw
