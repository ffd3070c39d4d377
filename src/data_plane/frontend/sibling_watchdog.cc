#include "data_plane/frontend/sibling_watchdog.h"

#include <sys/socket.h>

#include <cerrno>
#include <csignal>
#include <optional>

#include "data_plane/frontend/abstract_socket.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

std::string make_socket_name(const Endpoint& edge_endpoint, int index) {
  return fmt::format("ipsecgw-watchdog/{}/{}", edge_endpoint.to_string(), index);
}

// Returns whether the listener is healthy, or nullopt if it has neither answered nor exited.
std::optional<bool> read_answer(const FileDescriptor& connection) {
  std::uint8_t answer = 0;
  if (recv(connection.get_value(), &answer, 1, 0) < 0 && errno == EAGAIN) return std::nullopt;
  return answer != 0;
}

Expected<pid_t> kill_listener(const FileDescriptor& connection) {
  ucred listener{};
  socklen_t size = sizeof(listener);
  if (getsockopt(connection.get_value(), SOL_SOCKET, SO_PEERCRED, &listener, &size) != 0) {
    return make_system_error("get socket option SO_PEERCRED");
  }
  // Another user's process cannot share the ports. One in another PID namespace has pid 0.
  if (listener.uid != geteuid() || listener.pid == 0) {
    return make_error(ErrorCode::failed_precondition,
                      "pid={} with uid={} belongs to another user or PID namespace", listener.pid,
                      listener.uid);
  }
  if (kill(listener.pid, SIGKILL) != 0) return make_system_error("kill");
  return listener.pid;
}

}  // namespace

Expected<SiblingWatchdog> SiblingWatchdog::open(const Endpoint& edge_endpoint,
                                                Duration failure_timeout, TimePoint current_time) {
  for (int index = 0; index < max_frontend_count; ++index) {
    auto listener = bind_abstract_socket(make_socket_name(edge_endpoint, index));
    if (!listener) continue;
    if (listen(listener->get_value(), SOMAXCONN) != 0) {
      return make_system_error("listen on the watchdog socket");
    }
    return SiblingWatchdog(edge_endpoint, index, std::move(*listener), failure_timeout,
                           current_time);
  }
  return make_error(ErrorCode::resource_exhausted, "{} front ends on this machine already use {}",
                    max_frontend_count, edge_endpoint.to_string());
}

SiblingWatchdog::SiblingWatchdog(const Endpoint& edge_endpoint, int index, FileDescriptor listener,
                                 Duration failure_timeout, TimePoint current_time)
    : edge_endpoint_(edge_endpoint),
      index_(index),
      listener_(std::move(listener)),
      liveness_(failure_timeout, current_time) {}

void SiblingWatchdog::answer_probes(bool is_healthy) {
  while (true) {
    const FileDescriptor connection(accept4(listener_.get_value(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.is_open()) return;
    send(connection.get_value(), &is_healthy, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
}

void SiblingWatchdog::kill_hung_siblings(TimePoint current_time) {
  liveness_.advance_time(current_time);
  probe_siblings();
  std::erase_if(probes_, [this](const auto& entry) {
    const auto& [index, probe] = entry;
    if (liveness_.get_silence(probe.start_time) < liveness_.get_timings().watchdog_timeout) {
      return false;
    }
    healthy_indexes_.erase(index);
    if (const Expected<pid_t> pid = kill_listener(probe.connection)) {
      log_warning("killed the hung front end with pid={}", *pid);
    } else {
      log_warning("cannot kill a hung front end: {}", pid.error().to_string());
    }
    return true;
  });
}

void SiblingWatchdog::probe_siblings() {
  std::erase_if(probes_, [this](const auto& entry) {
    const auto& [index, probe] = entry;
    const std::optional<bool> is_healthy = read_answer(probe.connection);
    if (!is_healthy.has_value()) return false;
    healthy_indexes_.erase(index);
    if (*is_healthy) healthy_indexes_.insert(index);
    return true;
  });
  for (int index = 0; index < max_frontend_count; ++index) {
    if (index != index_ && !probes_.contains(index)) start_probe(index);
  }
}

void SiblingWatchdog::start_probe(int sibling_index) {
  if (auto connection = connect_abstract_socket(make_socket_name(edge_endpoint_, sibling_index))) {
    probes_.emplace(sibling_index, Probe{std::move(*connection), liveness_.get_observed_time()});
  } else {
    healthy_indexes_.erase(sibling_index);  // It may have exited after its last answer.
  }
}

}  // namespace ipsecgw
