#include "control_plane/store/generation_survey.h"

namespace ipsecgw {
namespace {

constexpr Duration survey_check_interval = 5ms;

}  // namespace

GenerationSurvey::GenerationSurvey(EventLoop& loop, const ReplicatedStore& store,
                                   const ClusterState& state, Duration timeout, Task on_finish)
    : check_timer_(loop) {
  for (const auto& [frontend, entry] : state.frontends.get_entries()) {
    pending_frontends_.insert(frontend);
  }
  check_timer_.start_periodic(survey_check_interval,
                              [this, &loop, &store, deadline = loop.get_time() + timeout,
                               on_finish = std::move(on_finish)] {
                                if (!store.has_every_member_answered() &&
                                    !has_every_frontend_connected_ && loop.get_time() < deadline) {
                                  return;
                                }
                                check_timer_.cancel();
                                on_finish();
                              });
}

void GenerationSurvey::record_connection(const IncarnationId& peer) {
  if (pending_frontends_.erase(peer) > 0)
    has_every_frontend_connected_ = pending_frontends_.empty();
}

}  // namespace ipsecgw
