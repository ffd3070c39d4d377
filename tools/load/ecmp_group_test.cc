#include "load/ecmp_group.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

namespace ipsecgw::load {
namespace {

using boost::asio::ip::tcp;

TEST(EcmpGroupTest, DatesACheckThatTimesOutAfterItsResponseFromItsStart) {
  boost::asio::io_context context;
  tcp::acceptor failing_server(context, {boost::asio::ip::make_address("127.0.0.1"), 0});
  const tcp::socket refusing_server(context, {boost::asio::ip::make_address("127.0.0.2"), 0});
  const auto get_endpoint = [](const auto& server) {
    return Endpoint{IpAddress::parse(server.local_endpoint().address().to_string()).value(),
                    server.local_endpoint().port()};
  };
  const EcmpGroup group(std::array{get_endpoint(failing_server), get_endpoint(refusing_server)});

  // The machine loses power after its response, and before it closes the connection.
  tcp::socket connection = failing_server.accept();
  const TimePoint withdrawal_time = Clock::now() + 600ms;
  const std::string_view page = "ipsecgw_frontend_health{check=\"most_nodes\"} 1\n";
  boost::asio::write(connection, boost::asio::buffer(page));
  failing_server.accept().close();  // The next check shows that the first has ended.
  failing_server.close();

  for (std::uint64_t flow_key = 0; flow_key < 64; ++flow_key) {
    ASSERT_EQ(group.select_next_hop(flow_key, withdrawal_time),
              group.select_next_hop(flow_key, TimePoint::max()));
  }
}

}  // namespace
}  // namespace ipsecgw::load
