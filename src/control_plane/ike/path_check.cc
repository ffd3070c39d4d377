#include "control_plane/ike/path_check.h"

namespace ipsecgw::ike {
namespace {

constexpr std::size_t cookie_size = 16;
// After these, each request from the announced path starts one more check.
constexpr unsigned max_announced_path_retry_count = 10;

// ESP shares the path, so an SA never returns from the NAT traversal port.
bool is_new_path(const IkeSa& sa, const Path& path) {
  return path.remote != sa.path.remote && (path.is_nat_t_port || !sa.path.is_nat_t_port);
}

void update_path(Transition& transition, IkeSa& sa, const Path& path) {
  if (sa.lifecycle.is_established()) {
    transition.report_event(
        EventKind::peer_endpoint_changed, Side::peer,
        fmt::format("from {} to {}", sa.path.remote.to_string(), path.remote.to_string()));
  }
  sa.path = path;
  sa.announced_path.reset();
  sa.followed_esp_source.reset();
  sa.unverified_path.reset();
  transition.effects.must_store = true;
}

void verify_cookie(Transition& transition, IkeSa& sa, const Bytes& expected_cookie,
                   const Payloads& response) {
  const Notify* cookie = response.find_notify(NotifyType::cookie2);
  if (cookie != nullptr && cookie->data == expected_cookie) {
    update_path(transition, sa, *sa.unverified_path);
  } else if (cookie == nullptr) {
    sa.path_check_phase = PathCheckPhase::rekey;
  } else {
    sa.unverified_path.reset();
    transition.begin_deletion(sa, "the peer's COOKIE2 differs from that of the request");
  }
}

void abandon_path_check(Transition& transition, IkeSa& sa) {
  sa.unverified_path.reset();
  if (!sa.announced_path || sa.announced_path_retry_count >= max_announced_path_retry_count) return;
  ++sa.announced_path_retry_count;
  probe_path(transition, sa, *sa.announced_path);
}

// If the rekey was refused, the peer's next packet from the address restarts the check.
void finish_rekey_phase(Transition& transition, IkeSa& sa, const RekeyIkeTask& task) {
  IkeSa* successor = transition.state.find_ike_sa(task.new_local_spi);
  if (successor != nullptr) {
    successor->path_check_phase = PathCheckPhase::response;
  } else if (!sa.request) {
    sa.unverified_path.reset();
  }
}

}  // namespace

void probe_path(Transition& transition, IkeSa& sa, const Path& path) {
  if (!is_new_path(sa, path) || sa.unverified_path == path) return;
  sa.unverified_path = path;
  sa.path_check_phase = path.remote.address == sa.path.remote.address ? PathCheckPhase::response
                                                                      : PathCheckPhase::cookie;
  transition.effects.must_store = true;
  if (!sa.request) return;
  sa.request->route = RequestRoute::unrelated;
  transition.transmit_request_on_path(sa, path);
}

void follow_path(Transition& transition, IkeSa& sa, const Path& path) {
  if (path.remote.address != sa.path.remote.address) return probe_path(transition, sa, path);
  if (!is_new_path(sa, path)) return;
  update_path(transition, sa, path);
  if (sa.request) transition.transmit_request_on_path(sa, path);
}

void follow_announced_path(Transition& transition, IkeSa& sa, const Path& path) {
  sa.announced_path = is_new_path(sa, path) ? std::optional(path) : std::nullopt;
  sa.announced_path_retry_count = 0;
  if (sa.path == path) sa.unverified_path.reset();
  follow_path(transition, sa, path);
}

void probe_unannounced_path(Transition& transition, IkeSa& sa, const Path& path) {
  if (!is_new_path(sa, path)) return;
  const bool is_overdue = sa.request && sa.request->transmission_count > 1;
  if (is_overdue || (!sa.unverified_path && path.remote.address == sa.path.remote.address)) {
    probe_path(transition, sa, path);
  } else if (!sa.request) {
    sa.liveness_check_time = immediate_time;
  }
}

void continue_deletion_on_path(Transition& transition, IkeSa& sa, const Path& path) {
  if (is_new_path(sa, path) && sa.unverified_path != path) {
    probe_path(transition, sa, path);
  } else if (sa.request) {
    transition.transmit_request_on_path(sa, path);
  }
}

void follow_esp_source(Transition& transition, IkeSa& sa, const Endpoint& source) {
  const bool is_overdue = sa.request && sa.request->route != RequestRoute::unverified_path;
  if (sa.unverified_path && (!is_overdue || sa.followed_esp_source == source)) return;
  sa.followed_esp_source = source;
  follow_path(transition, sa, {sa.path.local, source, sa.path.is_nat_t_port});
}

void repeat_ike_rekey(Transition& transition, IkeSa& sa, const Path& path) {
  PendingRequest& request = *sa.request;
  if (!is_new_path(sa, path) || sa.unverified_path == path ||
      request.prompted_transmission_count >= transition.policy.max_transmission_count) {
    return;
  }
  ++request.prompted_transmission_count;
  if (request.route == RequestRoute::unverified_path) {
    request.route = RequestRoute::unrelated;  // Its nonce no longer proves that path.
    transition.effects.must_store = true;
  }
  transition.transmit_request_on_path(sa, path);
}

void start_path_check(Transition& transition, IkeSa& sa) {
  LivenessTask task;
  Payloads request;
  if (sa.path_check_phase == PathCheckPhase::cookie) {
    task.cookie.resize(cookie_size);
    transition.context.random.fill_bytes(task.cookie);
    request.notifies.push_back({NotifyType::cookie2, task.cookie});
  }
  transition.send_encrypted_request(sa, ExchangeType::informational, request, std::move(task));
}

void advance_path_check(Transition& transition, IkeSa& sa, const PendingRequest& request,
                        const Payloads& response, const Path& path) {
  if (!sa.unverified_path) return;
  if (sa.path_check_phase == PathCheckPhase::response && sa.unverified_path == path) {
    return update_path(transition, sa, path);
  }
  if (request.route == RequestRoute::unrelated) return;
  if (request.route == RequestRoute::both_paths ||
      sa.path_check_phase == PathCheckPhase::response) {
    // Such a request proves nothing. If the unverified path has answered, the check is repeated.
    if (sa.unverified_path != path) abandon_path_check(transition, sa);
  } else if (const auto* rekey = std::get_if<RekeyIkeTask>(&request.task)) {
    finish_rekey_phase(transition, sa, *rekey);
  } else if (const auto* check = std::get_if<LivenessTask>(&request.task);
             check != nullptr && !check->cookie.empty()) {
    verify_cookie(transition, sa, check->cookie, response);
  }
}

}  // namespace ipsecgw::ike
