#include "control_plane/scheduler/report_watermark.h"

#include <algorithm>

#include "control_plane/store/usage_log.h"
#include "shared/capacity/tunnel_traffic.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration update_interval = 10s;

}  // namespace

ReportWatermark::ReportWatermark(ControllerContext& context, Lease lease)
    : context_(context), lease_(std::move(lease)), timer_(context.loop) {
  timer_.start_periodic(update_interval, [this] { update_watermark(); });
}

void ReportWatermark::handle_load(const proto::NodeLoad& load) {
  const WallTime node_time(load.first_unstored_unix_milliseconds() * 1ms);
  const Duration backlog = WallTime(load.unix_milliseconds() * 1ms) - node_time;
  readings_[to_owner_id(load.owner())] = {context_.loop.get_time() - backlog, node_time};
}

void ReportWatermark::handle_offer(WallTime first_time, Duration backlog) {
  if (earliest_offer_ && earliest_offer_->node_time <= first_time) return;
  earliest_offer_ = {context_.loop.get_time() - backlog, first_time};
}

// The stored hour can also decrease, so that it stays true after the nodes' clocks were ahead.
void ReportWatermark::update_watermark() {
  const ClusterState& state = context_.state;
  std::erase_if(readings_,
                [&](const auto& entry) { return state.nodes.find_entry(entry.first) == nullptr; });
  Reading earliest =
      std::exchange(earliest_offer_, {}).value_or(Reading{TimePoint::max(), WallTime::max()});
  if (context_.loop.get_time() < start_time_ + join_timeout) return;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    if (entry.record.state() > proto::OWNER_STATE_ACTIVE) continue;
    const auto reading = readings_.find(owner);
    if (reading == readings_.end()) return;
    earliest.time = std::min(earliest.time, reading->second.time);
    earliest.node_time = std::min(earliest.node_time, reading->second.node_time);
  }
  if (earliest.time == TimePoint::max()) return;
  time_ = earliest.time;

  proto::UsageStatusRecord status = get_usage_status(state);
  const UnixHour hour = to_unix_hour(earliest.node_time - settlement_delay);
  if (hour == status.first_open_hour()) return;
  status.set_first_open_hour(hour);
  Transaction transaction = lease_.create_transaction();
  state.usage_status.add_put(transaction, "", status);
  context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
}

}  // namespace ipsecgw
