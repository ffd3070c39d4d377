#include "data_plane/packet_io/routing/netlink_dump.h"

#include "shared/common/file_descriptor.h"

namespace ipsecgw {

bool dump_netlink_table(std::uint16_t request_type, std::size_t header_size,
                        absl::FunctionRef<void(const nlmsghdr&)> handle_entry) {
  constexpr int max_entry_count = 20'000;
  constexpr std::size_t max_dump_part_size = 32 << 10;
  const FileDescriptor descriptor(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  Bytes buffer(max_dump_part_size);
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = request_type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, header_size);
  // The kernel queues each part of its response before send() or the previous recv() returns.
  send(descriptor.get_value(), request, request->nlmsg_len, 0);
  for (int entry_count = 0; entry_count < max_entry_count;) {
    auto size = static_cast<int>(recv(descriptor.get_value(), buffer.data(), buffer.size(), 0));
    if (size <= 0) break;
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
         mnl_nlmsg_ok(message, size); message = mnl_nlmsg_next(message, &size), ++entry_count) {
      if (message->nlmsg_type == NLMSG_DONE) return true;
      if (message->nlmsg_type >= NLMSG_MIN_TYPE) handle_entry(*message);
    }
  }
  return false;
}

}  // namespace ipsecgw
