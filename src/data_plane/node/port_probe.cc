#include "data_plane/node/port_probe.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

namespace ipsecgw {

void probe_udp_port(AsioEventLoop& loop, const IpAddress& source, const Endpoint& destination,
                    Task on_refusal) {
  namespace asio = boost::asio;
  struct Probe {
    asio::ip::udp::socket socket;
    std::array<char, 1> buffer{};
  };
  const asio::ip::udp::endpoint local(asio::ip::make_address(source.to_string()), 0);
  const asio::ip::udp::endpoint remote(asio::ip::make_address(destination.address.to_string()),
                                       destination.port);
  const auto probe = std::make_shared<Probe>(Probe{asio::ip::udp::socket(loop.get_io_context())});
  boost::system::error_code error;
  // Only a connected socket is told of ICMP errors.
  if (probe->socket.open(local.protocol(), error) || probe->socket.bind(local, error) ||
      probe->socket.connect(remote, error)) {
    return;
  }
  probe->socket.send(asio::const_buffer(), /*flags=*/0, error);
  if (error) return;
  probe->socket.async_receive(
      asio::buffer(probe->buffer),
      [probe, on_refusal = std::move(on_refusal)](const auto& result, std::size_t /*size*/) {
        if (result == asio::error::connection_refused) on_refusal();
      });
  loop.post_delayed_task(1s, [probe] { probe->socket.cancel(); });
}

}  // namespace ipsecgw
