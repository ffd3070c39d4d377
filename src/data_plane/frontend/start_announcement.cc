#include "data_plane/frontend/start_announcement.h"

#include <sys/socket.h>

#include "data_plane/frontend/abstract_socket.h"
#include "data_plane/frontend/sibling_watchdog.h"

namespace ipsecgw {
namespace {

std::string make_announcement_socket_name(const Endpoint& edge_endpoint, int index) {
  return fmt::format("ipsecgw-start/{}/{}", edge_endpoint.to_string(), index);
}

}  // namespace

std::optional<FileDescriptor> announce_start(const Endpoint& edge_endpoint) {
  for (int index = 0; index < SiblingWatchdog::max_frontend_count; ++index) {
    auto listener = bind_abstract_socket(make_announcement_socket_name(edge_endpoint, index));
    if (listener && listen(listener->get_value(), SOMAXCONN) == 0) return listener;
  }
  return std::nullopt;
}

bool is_start_announced(const Endpoint& edge_endpoint) {
  for (int index = 0; index < SiblingWatchdog::max_frontend_count; ++index) {
    if (connect_abstract_socket(make_announcement_socket_name(edge_endpoint, index))) return true;
  }
  return false;
}

}  // namespace ipsecgw
