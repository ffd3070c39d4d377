#include "control_plane/shard/tunnel_standby.h"

#include "control_plane/shard/node_commands.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

TimePoint TunnelStandby::reconcile_records(const TunnelContext& context,
                                           const proto::SaSet* proposal) {
  const bool needs_copy = context.find_standby_node() != nullptr &&
                          context.session.sa_set_version() != 0 &&
                          !context.tunnel.record.is_deleted();
  const WorkerId worker = needs_copy ? to_worker_id(context.placement->standby()) : WorkerId{};
  const Epoch epoch = needs_copy ? get_standby_epoch(*context.placement) : 0;
  if (worker != worker_ || epoch != epoch_) {
    wipe_copy_if_obsolete(context.services, context.index, worker_, epoch_);
    *this = {};
    worker_ = worker;
    epoch_ = epoch;
    min_revision_ = context.state.get_revision();
  }
  if (!needs_copy) return no_deadline;

  const CopyVersion version{
      context.session.sa_set_version(),
      std::max(context.services.networks.get_spec_revision(context), min_revision_)};
  if (std::exchange(required_, version) != version) {
    const Duration phase = context.current_time.time_since_epoch() % batch_interval;
    schedule_ = ResendSchedule(context.current_time - phase + batch_interval);
  }
  if (!is_copy_outdated()) return no_deadline;
  if (schedule_.start_attempt(context.current_time)) send_standby_copy(context, proposal);
  return schedule_.get_deadline();
}

bool TunnelStandby::handle_status(const proto::TunnelStatus& status) {
  if (status.epoch() != epoch_ || to_worker_id(status.worker()) != worker_) return false;
  const bool was_outdated = is_copy_outdated();
  confirmed_ = {status.sa_set_version(), status.spec_revision()};
  return is_copy_outdated() && !was_outdated;
}

}  // namespace ipsecgw
