#include "data_plane/frontend/abstract_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

namespace ipsecgw {
namespace {

std::optional<FileDescriptor> open_socket(int (*operation)(int, const sockaddr*, socklen_t),
                                          std::string_view name) {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  // A path that starts with a null byte is abstract.
  name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  if (operation(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address),
                sizeof(address)) != 0) {
    return std::nullopt;
  }
  return descriptor;
}

}  // namespace

std::optional<FileDescriptor> bind_abstract_socket(std::string_view name) {
  return open_socket(bind, name);
}

std::optional<FileDescriptor> connect_abstract_socket(std::string_view name) {
  return open_socket(connect, name);
}

}  // namespace ipsecgw
