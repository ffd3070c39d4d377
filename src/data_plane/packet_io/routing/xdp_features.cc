#include "data_plane/packet_io/routing/xdp_features.h"

#include <libmnl/libmnl.h>
#include <linux/genetlink.h>

#include <array>
#include <cstring>
#include <optional>

#include "data_plane/packet_io/routing/netlink_attributes.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {
namespace {

// From <linux/netdev.h>, which Debian 12 lacks.
constexpr std::array netdev_family_name = std::to_array("netdev");
constexpr std::uint8_t netdev_get_command = 1;
constexpr std::uint16_t netdev_interface_index_attribute = 1;
constexpr std::uint16_t netdev_xdp_features_attribute = 3;
constexpr std::uint64_t netdev_xdp_transmit_feature = 4;

// A generic netlink request with one attribute.
struct Query {
  std::uint16_t family = 0;
  std::uint8_t command = 0;
  std::uint16_t key_attribute = 0;
  std::span<const std::byte> key;
  std::uint16_t result_attribute = 0;
};

template <typename Result>
std::optional<Result> run_query(const Query& query) {
  const FileDescriptor descriptor(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_GENERIC));
  alignas(nlmsghdr) std::array<std::uint8_t, 4096> buffer{};
  nlmsghdr* message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = query.family;
  message->nlmsg_flags = NLM_F_REQUEST;
  *static_cast<genlmsghdr*>(mnl_nlmsg_put_extra_header(message, sizeof(genlmsghdr))) = {
      .cmd = query.command, .version = 1};
  mnl_attr_put(message, query.key_attribute, query.key.size(), query.key.data());
  // The kernel queues its one response before send() returns.
  send(descriptor.get_value(), message, message->nlmsg_len, 0);
  const auto size = recv(descriptor.get_value(), buffer.data(), buffer.size(), 0);
  if (!mnl_nlmsg_ok(message, static_cast<int>(size)) || message->nlmsg_type != query.family) {
    return std::nullopt;
  }
  const ByteSpan value =
      find_attribute(get_attributes(*message, sizeof(genlmsghdr)), query.result_attribute);
  if (value.size() != sizeof(Result)) return std::nullopt;
  Result result{};
  std::memcpy(&result, value.data(), sizeof(result));
  return result;
}

}  // namespace

bool can_transmit_xdp_frames(int interface_index) {
  const auto family = run_query<std::uint16_t>({.family = GENL_ID_CTRL,
                                                .command = CTRL_CMD_GETFAMILY,
                                                .key_attribute = CTRL_ATTR_FAMILY_NAME,
                                                .key = std::as_bytes(std::span(netdev_family_name)),
                                                .result_attribute = CTRL_ATTR_FAMILY_ID});
  if (!family) return false;
  const auto features =
      run_query<std::uint64_t>({.family = *family,
                                .command = netdev_get_command,
                                .key_attribute = netdev_interface_index_attribute,
                                .key = std::as_bytes(std::span(&interface_index, 1)),
                                .result_attribute = netdev_xdp_features_attribute});
  return (features.value_or(0) & netdev_xdp_transmit_feature) != 0;
}

}  // namespace ipsecgw
