#include "data_plane/node/port_probe.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/udp_socket.h"

namespace ipsecgw {
namespace {

TEST(PortProbeTest, ReportsAClosedPortButNotAnOpenOneThatIsNotRead) {
  const IpAddress address = IpAddress::parse("127.0.0.1").value();
  DropCounters drops;
  const auto open_socket = [&] {
    return UdpSocket::open({.local_endpoint = {address, 0}}, drops).value();
  };
  const auto unread_socket = open_socket();
  const Endpoint closed_endpoint = open_socket()->get_local_endpoint();
  AsioEventLoop loop;
  std::vector<Endpoint> refused_endpoints;
  for (const Endpoint& endpoint : {unread_socket->get_local_endpoint(), closed_endpoint}) {
    probe_udp_port(loop, address, endpoint, [&, endpoint] {
      refused_endpoints.push_back(endpoint);
      loop.post_delayed_task(20ms, [&] { loop.stop(); });
    });
  }
  loop.post_delayed_task(10s, [&] { loop.stop(); });

  loop.run();

  EXPECT_EQ(refused_endpoints, std::vector{closed_endpoint});
}

}  // namespace
}  // namespace ipsecgw
