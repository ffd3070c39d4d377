#include "control_plane/scheduler/waiting_sign_ins.h"

namespace ipsecgw {
namespace {

constexpr int max_task_retry_count = 32;

std::pair<QualifiedName, std::uint64_t> get_user_and_id(const proto::AdminRequest& request) {
  const proto::OpenSessionRequest& opening = request.open_session();
  return {{opening.tenant(), opening.session().user()}, opening.session().sign_in_id()};
}

}  // namespace

WaitingSignIns::WaitingSignIns(EventLoop& loop, const ClusterState& state,
                               std::function<void(const proto::AdminRequest&)> retry_request)
    : retry_request_(std::move(retry_request)), retry_timer_(loop), expiry_timer_(loop) {
  subscription_ = state.tunnels.add_listener([this](TunnelIndex /*index*/, const auto* previous,
                                                    const auto* /*current*/) {
    if (entries_.empty() || previous == nullptr || !previous->record.has_remote_session()) return;
    const QualifiedName user{previous->record.tenant(), previous->record.remote_session().user()};
    for (auto entry = ids_by_user_.lower_bound({user, 0});
         entry != ids_by_user_.end() && entry->first == user; ++entry) {
      schedule_retry(entry->second);
    }
  });
}

void WaitingSignIns::add_request(const proto::AdminRequest& request) {
  const auto [entry, is_new] = entries_.try_emplace(request.open_session().session().sign_in_id());
  entry->second.is_in_use = true;
  if (!is_new) return;
  entry->second.request = request;
  ids_by_user_.insert(get_user_and_id(request));
  if (!expiry_timer_.is_pending())
    expiry_timer_.start_periodic(retention, [this] { remove_unused_entries(); });
}

void WaitingSignIns::remove_request(const proto::AdminRequest& request) {
  if (entries_.empty()) return;
  const auto key = get_user_and_id(request);  // request may be that of the entry.
  ids_by_user_.erase(key);
  entries_.erase(key.second);
}

void WaitingSignIns::handle_probe_answer(const proto::SessionProbeAnswer& answer) {
  for (const SignInId id : answer.probe_ids()) {
    if (entries_.contains(id)) schedule_retry(id);
  }
}

void WaitingSignIns::schedule_retry(SignInId id) {
  due_ids_.insert(id);
  if (!retry_timer_.is_pending()) retry_timer_.start_once(0s, [this] { retry_requests(); });
}

// A request that still waits is added again.
void WaitingSignIns::retry_requests() {
  for (int count = 0; count < max_task_retry_count && !due_ids_.empty(); ++count) {
    const auto entry = entries_.extract(due_ids_.extract(due_ids_.begin()).value());
    if (entry.empty()) continue;
    ids_by_user_.erase(get_user_and_id(entry.mapped().request));
    retry_request_(entry.mapped().request);
  }
  if (!due_ids_.empty()) retry_timer_.start_once(0s, [this] { retry_requests(); });
}

void WaitingSignIns::remove_unused_entries() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    Entry& entry = next++->second;
    if (!std::exchange(entry.is_in_use, false)) remove_request(entry.request);
  }
  if (entries_.empty()) expiry_timer_.cancel();
}

}  // namespace ipsecgw
