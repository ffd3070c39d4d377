#include "control_plane/shard/work_queue.h"

#include <algorithm>

namespace ipsecgw {
namespace {

// Deadlines that are closer together than this share a batch, and so their messages.
constexpr Duration min_timer_delay = 2ms;
// The event loop keeps a cancelled timer until it expires, so a long one would accumulate.
constexpr Duration max_timer_delay = 1s;
// In a storm of handshakes, some tunnel is always ready. Resends and standbys' copies must still
// run, so one step in overdue_step_interval goes to a tunnel that is this long overdue.
constexpr Duration max_overdue_time = 100ms;
constexpr std::size_t overdue_step_interval = 4;
// By turns alone, a tunnel would wait for the product of its tenant's ready tunnels and the number
// of busy tenants. So one ready step in oldest_step_interval goes to the oldest ready tunnel, if
// that has waited for more than this many steps.
constexpr std::uint64_t max_ready_step_count = 1024;
constexpr std::uint64_t oldest_step_interval = 4;

}  // namespace

WorkQueue::WorkQueue(EventLoop& loop, TenantLookup get_tenant, Handler handler, Task on_batch_end)
    : loop_(loop),
      get_tenant_(std::move(get_tenant)),
      handler_(std::move(handler)),
      on_batch_end_(std::move(on_batch_end)),
      timer_(loop) {}

void WorkQueue::add_ready(TunnelIndex tunnel_index) {
  if (ready_set_.insert(tunnel_index).second) {
    if (ready_queue_.empty()) last_rounds_by_tenant_.clear();
    std::uint64_t& round = last_rounds_by_tenant_[std::string(get_tenant_(tunnel_index))];
    round = std::max(round, current_round_) + 1;
    ready_queue_.emplace(round, ++arrival_count_);
    ready_tunnels_[arrival_count_] = {tunnel_index, round, ready_step_count_};
  }
  schedule_batch();
}

void WorkQueue::set_deadline(TunnelIndex tunnel_index, TimePoint deadline) {
  store_deadline(tunnel_index, deadline);
  schedule_batch();
}

void WorkQueue::advance_deadline(TunnelIndex tunnel_index, TimePoint deadline) {
  const auto present = deadlines_.find(tunnel_index);
  if (present == deadlines_.end() || deadline < present->second)
    set_deadline(tunnel_index, deadline);
}

void WorkQueue::store_deadline(TunnelIndex tunnel_index, TimePoint deadline) {
  if (const auto previous = deadlines_.extract(tunnel_index)) {
    deadline_queue_.erase({previous.mapped(), tunnel_index});
  }
  if (deadline == no_deadline) return;
  deadlines_.emplace(tunnel_index, deadline);
  deadline_queue_.emplace(deadline, tunnel_index);
}

TunnelIndex WorkQueue::take_ready_tunnel() {
  auto entry = ready_tunnels_.begin();
  ++ready_step_count_;
  if (ready_step_count_ % oldest_step_interval != 0 ||
      ready_step_count_ - entry->second.arrival_step <= max_ready_step_count) {
    current_round_ = ready_queue_.begin()->first;
    entry = ready_tunnels_.find(ready_queue_.begin()->second);
  }
  const ReadyTunnel tunnel = entry->second;
  ready_queue_.erase({tunnel.round, entry->first});
  ready_tunnels_.erase(entry);
  ready_set_.erase(tunnel.index);
  return tunnel.index;
}

std::optional<TunnelIndex> WorkQueue::take_next_tunnel(TimePoint current_time) {
  if (!ready_queue_.empty()) return take_ready_tunnel();
  if (deadline_queue_.empty() || deadline_queue_.begin()->first > current_time) return std::nullopt;
  return deadline_queue_.begin()->second;
}

void WorkQueue::run_batch() {
  is_batch_posted_ = true;  // Keeps the handler's calls from scheduling another batch.
  const TimePoint start_time = loop_.get_time();
  for (std::size_t count = 0; count < max_batch_size; ++count) {
    const bool takes_overdue = (count + 1) % overdue_step_interval == 0 &&
                               !deadline_queue_.empty() &&
                               deadline_queue_.begin()->first < start_time - max_overdue_time;
    const std::optional<TunnelIndex> tunnel_index =
        takes_overdue ? deadline_queue_.begin()->second : take_next_tunnel(start_time);
    if (!tunnel_index) break;
    // A deadline that has already passed waits for the timer, so it cannot cause a busy loop.
    store_deadline(*tunnel_index, std::max(handler_(*tunnel_index), start_time + 1ns));
    if (loop_.get_time() - start_time >= max_batch_duration) break;
  }
  on_batch_end_();
  is_batch_posted_ = false;
  schedule_batch();
}

void WorkQueue::schedule_batch() {
  if (is_batch_posted_) return;
  if (!ready_queue_.empty()) {
    is_batch_posted_ = true;
    loop_.post_task(scope_.bind_callback([this] { run_batch(); }));
    return;
  }
  if (deadline_queue_.empty()) return;
  const TimePoint current_time = loop_.get_time();
  const Duration delay =
      std::clamp(deadline_queue_.begin()->first - current_time, min_timer_delay, max_timer_delay);
  if (timer_.is_pending() && timer_deadline_ <= current_time + delay) return;
  timer_deadline_ = current_time + delay;
  timer_.start_once(delay, [this] {
    if (!is_batch_posted_) run_batch();
  });
}

}  // namespace ipsecgw
