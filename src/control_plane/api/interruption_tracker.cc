#include "control_plane/api/interruption_tracker.h"

#include "control_plane/store/activated_worker.h"

namespace ipsecgw {
namespace {

// A remote user's session without a peer has ended.
bool is_childless(const ClusterState& state, TunnelIndex index) {
  const proto::SessionRecord* session = state.sessions.find_record(index);
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  return session != nullptr && session->child_sa_count() == 0 &&
         !session->local_ike_spis().empty() &&
         (session->has_peer() || tunnel == nullptr || !tunnel->has_remote_session());
}

}  // namespace

InterruptionTracker::InterruptionTracker(EventLoop& loop, const ClusterState& state)
    : loop_(loop), state_(state), last_progress_time_(loop.get_time()) {
  for (const auto& [index, session] : state.sessions.get_entries()) {
    // A recovery may be under way, and the record does not say why it has no child SA.
    if (is_childless(state, index)) childless_write_counts_[index] = 1;
    update_owner(index);
  }
  subscriptions_ = {
      state.sessions.add_listener(
          [this](TunnelIndex index, const auto*... /*entries*/) { handle_session_change(index); }),
      state.placements.add_listener([this](TunnelIndex index, const auto*... /*entries*/) {
        // If the same update removes the child SA, handle_session_change() needs the old owner.
        if (!is_childless(state_, index)) update_owner(index);
      })};
  expiry_timer_.start_periodic(peer_timeout / 10, [this] { expire_childless_tunnels(); });
}

std::size_t InterruptionTracker::count_tunnels() const {
  return count_unplaced_tunnels() + childless_write_counts_.size();
}

void InterruptionTracker::handle_session_change(TunnelIndex index) {
  const auto owner = owners_.find(index);
  if (!is_childless(state_, index)) {
    if (childless_write_counts_.erase(index) > 0) last_progress_time_ = loop_.get_time();
  } else if (childless_write_counts_.contains(index) ||
             (owner != owners_.end() && !state_.is_owner_active(owner->second))) {
    if (++childless_write_counts_[index] <= max_progress_write_count) {
      last_progress_time_ = loop_.get_time();
    }
  }
  update_owner(index);
}

void InterruptionTracker::update_owner(TunnelIndex index) {
  if (const auto previous = owners_.extract(index)) {
    if (--tunnel_counts_[previous.mapped()] == 0) tunnel_counts_.erase(previous.mapped());
  }
  const proto::SessionRecord* session = state_.sessions.find_record(index);
  if (session == nullptr || session->child_sa_count() == 0) return;
  if (const auto worker = find_activated_worker(state_.placements.find_record(index))) {
    owners_.emplace(index, worker->owner);
    ++tunnel_counts_[worker->owner];
  }
}

std::size_t InterruptionTracker::count_unplaced_tunnels() const {
  std::size_t unplaced_count = 0;
  for (const auto& [owner, tunnel_count] : tunnel_counts_) {
    if (!state_.is_owner_active(owner)) unplaced_count += tunnel_count;
  }
  return unplaced_count;
}

void InterruptionTracker::expire_childless_tunnels() {
  if (loop_.get_time() - last_progress_time_ >= peer_timeout) childless_write_counts_.clear();
}

}  // namespace ipsecgw
