#include "simulator/edge_router.h"

#include "shared/packet/testing/recording_output.h"

namespace ipsecgw::simulator {
namespace {

class EdgeOutput final : public DatagramOutput {
 public:
  EdgeOutput(EdgeRouter& router, const IpAddress& host, const Endpoint& source)
      : router_(router), host_(host), source_(source) {}

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    std::vector<EdgeDatagram> burst;
    for (const OutgoingDatagram& datagram : datagrams) {
      const Endpoint source{datagram.source_address.value_or(source_.address), source_.port};
      if (!burst.empty() &&
          (burst[0].source != source || burst[0].destination != datagram.destination)) {
        router_.send_burst(host_, std::exchange(burst, {}));
      }
      burst.push_back({source, datagram.destination, copy_datagram(datagram).payload});
    }
    if (!burst.empty()) router_.send_burst(host_, std::move(burst));
  }

 private:
  EdgeRouter& router_;
  IpAddress host_;
  Endpoint source_;
};

void deliver_burst(std::vector<EdgeDatagram>& datagrams,
                   const EdgeRouter::ReceiveHandler& handler) {
  std::vector<ReceivedDatagram> batch;
  batch.reserve(datagrams.size());
  for (EdgeDatagram& datagram : datagrams)
    batch.push_back({datagram.source, datagram.destination, datagram.payload});
  handler(batch);
}

void post_copies(EventLoop& loop, std::span<const Duration> delays, Task task) {
  if (delays.empty()) return;
  for (const Duration delay : delays.subspan(1)) loop.post_delayed_task(delay, task);
  loop.post_delayed_task(delays.front(), std::move(task));
}

}  // namespace

IpAddress make_indexed_address(std::string_view base, std::size_t index) {
  const IpAddress base_address = IpAddress::parse(base).value();
  const auto base_number = read_big_endian<std::uint32_t>(base_address.get_bytes().data());
  std::array<std::uint8_t, IpAddress::ipv4_size> bytes{};
  write_big_endian(bytes.data(), static_cast<std::uint32_t>(base_number + index + 1));
  return IpAddress::read_ipv4(bytes.data());
}

EdgeRouter::EdgeRouter(EventLoop& loop, Network& network, Trace& trace)
    : loop_(loop),
      network_(network),
      trace_(trace),
      gateway_{.ike = Endpoint::parse("192.0.2.1:500").value(),
               .nat_t = Endpoint::parse("192.0.2.1:4500").value(),
               .vxlan = Endpoint::parse("198.51.100.1:4789").value()},
      health_check_timer_(loop) {
  health_check_timer_.start_periodic(health_check_interval, [this] { check_routes(); });
}

std::shared_ptr<void> EdgeRouter::announce_frontend(Process& frontend, ReceiveHandler handler) {
  auto announcement = std::make_shared<ReceiveHandler>(std::move(handler));
  routes_.push_back({frontend, announcement});
  healthy_routes_.push_back(&routes_.back());
  return announcement;
}

std::unique_ptr<DatagramOutput> EdgeRouter::open_output(const IpAddress& host,
                                                        const Endpoint& source) {
  return std::make_unique<EdgeOutput>(*this, host, source);
}

void EdgeRouter::send_burst(const IpAddress& host, std::vector<EdgeDatagram> datagrams) {
  for (const EdgeDatagram& datagram : datagrams) {
    trace_.hash_event(as_string_view(datagram.payload));
    for (const Observer& observer : observers_) observer(datagram);
  }
  if (host != external_address) {
    std::vector<Duration> delays = network_.draw_delays(host, external_address, Channel::datagram);
    // The checker verifies what the gateway sends, so it must not see copies that are made later.
    if (!delays.empty()) delays.resize(1);
    post_copies(loop_, delays, [this, datagrams = std::move(datagrams)]() mutable {
      deliver_burst(datagrams, external_handler_);
    });
    return;
  }
  if (healthy_routes_.empty()) return;
  const Endpoint& source = datagrams[0].source;
  const std::uint64_t flow_hash =
      mix_bits(read_big_endian<std::uint32_t>(source.address.get_bytes().data()) + source.port);
  const Route& route = *healthy_routes_[flow_hash % healthy_routes_.size()];
  std::vector<Duration> delays =
      network_.draw_delays(external_address, route.frontend.get_address(), Channel::datagram);
  // A tenant packet has no sequence number, so the gateway would rightly send each of its copies.
  if (datagrams[0].destination == gateway_.vxlan && !delays.empty()) delays.resize(1);
  post_copies(route.frontend, delays,
              [announcement = route.handler, datagrams = std::move(datagrams)]() mutable {
                if (const auto handler = announcement.lock()) deliver_burst(datagrams, *handler);
              });
}

void EdgeRouter::check_routes() {
  healthy_routes_.clear();
  routes_.remove_if([](const Route& route) { return route.handler.expired(); });
  for (const Route& route : routes_) {
    const IpAddress& address = route.frontend.get_address();
    if (route.frontend.is_running() && !network_.is_link_down(address, external_address) &&
        !network_.is_link_down(external_address, address)) {
      healthy_routes_.push_back(&route);
    }
  }
}

}  // namespace ipsecgw::simulator
