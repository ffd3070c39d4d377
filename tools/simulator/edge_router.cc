#include "simulator/edge_router.h"

#include "data_plane/edge_probes/probe_format.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw::simulator {
namespace {

constexpr Duration load_balancer_check_interval = 300ms;
constexpr Duration keepalived_check_interval = 1s;

// Consecutive datagrams of one flow form a burst.
void send_bursts(EdgeRouter& router, const IpAddress& host, std::vector<EdgeDatagram> datagrams) {
  std::vector<EdgeDatagram> burst;
  for (EdgeDatagram& datagram : datagrams) {
    if (!burst.empty() &&
        (burst[0].source != datagram.source || burst[0].destination != datagram.destination)) {
      router.send_burst(host, std::exchange(burst, {}));
    }
    burst.push_back(std::move(datagram));
  }
  if (!burst.empty()) router.send_burst(host, std::move(burst));
}

class RouterOutput final : public DatagramOutput {
 public:
  RouterOutput(EdgeRouter& router, const IpAddress& host, const Endpoint& source)
      : router_(router), host_(host), source_(source) {}

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    std::vector<EdgeDatagram> copies;
    for (const OutgoingDatagram& datagram : datagrams) {
      const Endpoint source{datagram.source_address.value_or(source_.address), source_.port};
      copies.push_back({source, datagram.destination, copy_datagram(datagram).payload});
    }
    send_bursts(router_, host_, std::move(copies));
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

EdgeRouter::EdgeRouter(EventLoop& loop, Network& network, Trace& trace, bool has_virtual_addresses)
    : loop_(loop),
      network_(network),
      trace_(trace),
      has_virtual_addresses_(has_virtual_addresses),
      gateway_{.ike = Endpoint::parse("192.0.2.1:500").value(),
               .nat_t = Endpoint::parse("192.0.2.1:4500").value(),
               .vxlan = Endpoint::parse("198.51.100.1:4789").value()},
      health_check_timer_(loop) {
  health_check_timer_.start_periodic(
      has_virtual_addresses ? keepalived_check_interval : load_balancer_check_interval,
      [this] { check_routes(); });
}

Responders EdgeRouter::get_responders() {
  return {
      {{Endpoint::parse("203.0.113.253:7").value()}, {Endpoint::parse("203.0.113.254:7").value()}}};
}

bool EdgeRouter::holds_virtual_addresses(const Process& frontend) const {
  return has_virtual_addresses_ && !healthy_routes_.empty() &&
         &healthy_routes_[0]->frontend == &frontend;
}

std::shared_ptr<void> EdgeRouter::announce_frontend(Process& frontend, const HealthChecks& health,
                                                    ReceiveHandler handler) {
  auto announcement = std::make_shared<ReceiveHandler>(std::move(handler));
  routes_.push_back({frontend, health, announcement});
  if (!has_virtual_addresses_ || healthy_routes_.empty())
    healthy_routes_.push_back(&routes_.back());
  return announcement;
}

std::unique_ptr<DatagramOutput> EdgeRouter::open_output(const IpAddress& host,
                                                        const Endpoint& source) {
  return std::make_unique<RouterOutput>(*this, host, source);
}

std::shared_ptr<MemoryEdgeInterface> EdgeRouter::open_node_interface(const IpAddress& host) {
  auto interface = std::make_shared<MemoryEdgeInterface>();
  interface->send_datagrams = [this, host](std::vector<SentEdgeDatagram> sent_datagrams) {
    std::vector<EdgeDatagram> datagrams;
    datagrams.reserve(sent_datagrams.size());
    for (SentEdgeDatagram& sent : sent_datagrams) {
      datagrams.push_back({sent.header.source, sent.header.destination, std::move(sent.payload)});
    }
    send_bursts(*this, host, std::move(datagrams));
  };
  return interface;
}

void EdgeRouter::send_burst(const IpAddress& host, std::vector<EdgeDatagram> datagrams) {
  const bool is_probe = parse_probe_payload(datagrams[0].payload).has_value();
  for (const EdgeDatagram& datagram : datagrams) {
    trace_.hash_event(as_string_view(datagram.payload));
    if (is_probe) continue;
    for (const Observer& observer : observers_) observer(datagram);
  }
  if (host != external_address) {
    std::vector<Duration> delays =
        network_.sample_delays(host, external_address, Channel::datagram);
    if (delays.empty() || is_cut(host, datagrams[0].source, &OutsideLinkFault::cuts_output)) return;
    if (!is_probe) {
      // The checker verifies what the gateway sends, so it must not see copies that are made later.
      loop_.post_delayed_task(delays[0], [this, datagrams = std::move(datagrams)]() mutable {
        deliver_burst(datagrams, external_handler_);
      });
      return;
    }
    for (EdgeDatagram& datagram : datagrams) std::swap(datagram.source, datagram.destination);
  }
  const Route* route = find_route(datagrams[0]);
  if (route == nullptr) return;
  const IpAddress& address = route->frontend.get_address();
  if (is_cut(address, datagrams[0].destination, &OutsideLinkFault::cuts_input)) return;
  std::vector<Duration> delays =
      network_.sample_delays(external_address, address, Channel::datagram);
  // A tenant packet has no sequence number, so the gateway would rightly send each of its copies.
  if (datagrams[0].destination == gateway_.vxlan && !delays.empty()) delays.resize(1);
  post_copies(route->frontend, delays,
              [announcement = route->handler, datagrams = std::move(datagrams)]() mutable {
                if (const auto handler = announcement.lock()) deliver_burst(datagrams, *handler);
              });
}

Task EdgeRouter::add_fault(const OutsideLinkFault& fault) {
  return [this, position = faults_.insert(faults_.end(), fault)] { faults_.erase(position); };
}

bool EdgeRouter::is_cut(const IpAddress& host, const Endpoint& local_endpoint,
                        bool OutsideLinkFault::*direction) const {
  const std::size_t side_index =
      local_endpoint.port == gateway_.vxlan.port ? tenant_side_index : peer_side_index;
  return std::ranges::any_of(faults_, [&](const OutsideLinkFault& fault) {
    return fault.host == host && fault.side_index == side_index && fault.*direction;
  });
}

const EdgeRouter::Route* EdgeRouter::find_route(const EdgeDatagram& datagram) const {
  const IpAddress& destination = datagram.destination.address;
  if (destination != gateway_.nat_t.address && destination != gateway_.vxlan.address) {
    const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
      return candidate.frontend.get_address() == destination && !candidate.handler.expired();
    });
    return route == routes_.end() ? nullptr : &*route;
  }
  if (healthy_routes_.empty()) return nullptr;
  const Endpoint& source = datagram.source;
  const std::uint64_t flow_hash =
      mix_bits(read_big_endian<std::uint32_t>(source.address.get_bytes().data()) + source.port);
  return healthy_routes_[flow_hash % healthy_routes_.size()];
}

// If every check fails, a load balancer uses all the front ends that it reaches.
std::optional<int> EdgeRouter::get_priority(const Route& route) const {
  const IpAddress& address = route.frontend.get_address();
  if (!route.frontend.is_running() || network_.is_link_down(address, external_address) ||
      network_.is_link_down(external_address, address)) {
    return std::nullopt;
  }
  const HealthChecks::Results checks = route.health.run_checks(route.frontend.get_time());
  if (!has_virtual_addresses_) return checks.reaches_most_nodes ? 1 : 0;
  if (!checks.is_forwarding) return std::nullopt;
  // The weights in deploy/keepalived/keepalived.conf.
  return (checks.reaches_most_nodes ? 80 : 0) + (checks.reaches_all_nodes ? 40 : 0) +
         (checks.has_controller ? 20 : 0);
}

void EdgeRouter::check_routes() {
  std::erase_if(healthy_routes_, [](const Route* route) { return route->handler.expired(); });
  routes_.remove_if([](const Route& route) { return route.handler.expired(); });
  int max_priority = 0;
  for (const Route& route : routes_) {
    max_priority = std::max(max_priority, get_priority(route).value_or(0));
  }
  const auto previous_routes = std::exchange(healthy_routes_, {});
  for (const Route& route : routes_) {
    if (get_priority(route) == max_priority) healthy_routes_.push_back(&route);
  }
  if (!has_virtual_addresses_ || healthy_routes_.empty()) return;
  const auto holder = std::ranges::find_first_of(healthy_routes_, previous_routes);
  healthy_routes_ = {holder == healthy_routes_.end() ? healthy_routes_.front() : *holder};
}

}  // namespace ipsecgw::simulator
