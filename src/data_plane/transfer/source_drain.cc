#include "data_plane/transfer/source_drain.h"

#include <algorithm>

namespace ipsecgw {

void SourceDrain::handle_release_request(Epoch target_epoch, bool is_steered) {
  target_epoch_ = std::max(target_epoch_, target_epoch);
  is_steered_ |= is_steered;
}

void SourceDrain::handle_end_marker(FrontendId frontend) {
  if (!has_switched(frontend)) switched_frontends_.push_back(frontend);
}

DrainAction SourceDrain::poll_action(std::span<const FrontendId> frontends,
                                     TimePoint link_read_time, TimePoint current_time) {
  if (has_stopped_) {
    if (!is_barrier_complete_ && link_read_time < deadline_) return DrainAction::wait;
    has_timed_out_ |= !is_barrier_complete_;
    return DrainAction::release;
  }

  if (is_steered_ || !switched_frontends_.empty()) {
    deadline_ = std::min(deadline_, current_time + end_marker_timeout);
  }
  const bool has_all_markers = std::ranges::all_of(
      frontends, [this](FrontendId frontend) { return has_switched(frontend); });
  if (!has_all_markers && link_read_time < deadline_) return DrainAction::wait;

  has_timed_out_ = !has_all_markers;
  has_stopped_ = true;
  deadline_ = current_time + barrier_timeout;
  return DrainAction::write_barrier;
}

bool SourceDrain::has_switched(FrontendId frontend) const {
  return std::ranges::find(switched_frontends_, frontend) != switched_frontends_.end();
}

}  // namespace ipsecgw
