// The upstream router between the front ends and everything outside the cluster.
#pragma once

#include "data_plane/edge_probes/responders.h"
#include "data_plane/frontend/health_checks.h"
#include "data_plane/node/testing/memory_edge_output.h"
#include "peer/environment.h"
#include "simulator/network.h"

namespace ipsecgw::simulator {

struct EdgeDatagram {
  Endpoint source;
  Endpoint destination;
  Bytes payload;
  bool is_replay = false;
};

// Returns the address that is index + 1 above the IPv4 address base.
[[nodiscard]] IpAddress make_indexed_address(std::string_view base, std::size_t index);

// One front end's link on one side loses everything in one or both directions.
struct OutsideLinkFault {
  IpAddress host;
  std::size_t side_index = 0;
  bool cuts_input = false;
  bool cuts_output = false;
};

// Spreads flows over the front ends that it reaches and whose `most_nodes` check passes, as a load
// balancer does. With virtual addresses it selects only the healthiest, as keepalived does.
class EdgeRouter {
 public:
  // All datagrams of one call have the same destination.
  using ReceiveHandler = MemoryDatagramNetwork::ReceiveHandler;
  // Sees each datagram, in either direction, when it is sent.
  using Observer = std::function<void(const EdgeDatagram&)>;

  EdgeRouter(EventLoop& loop, Network& network, Trace& trace, bool has_virtual_addresses);

  [[nodiscard]] bool has_virtual_addresses() const { return has_virtual_addresses_; }
  [[nodiscard]] bool holds_virtual_addresses(const Process& frontend) const;
  [[nodiscard]] const peer::GatewayEndpoints& get_gateway() const { return gateway_; }
  // Each answers UDP echo.
  [[nodiscard]] static Responders get_responders();

  // handler runs on the loop of frontend, for as long as the result exists. health must outlive it.
  [[nodiscard]] std::shared_ptr<void> announce_frontend(Process& frontend,
                                                        const HealthChecks& health,
                                                        ReceiveHandler handler);
  // handler receives everything that the front ends send.
  void set_external_handler(ReceiveHandler handler) { external_handler_ = std::move(handler); }

  // host is the internal address of a front end, or external_address.
  [[nodiscard]] std::unique_ptr<DatagramOutput> open_output(const IpAddress& host,
                                                            const Endpoint& source);
  // For a node on the direct path, whose internal address is host.
  [[nodiscard]] std::shared_ptr<MemoryEdgeInterface> open_node_interface(const IpAddress& host);
  // datagrams is not empty, has one destination, and is routed, lost or delayed as a whole.
  void send_burst(const IpAddress& host, std::vector<EdgeDatagram> datagrams);

  // The router's own checks do not notice it. Returns the task that ends it.
  [[nodiscard]] Task add_fault(const OutsideLinkFault& fault);

  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

 private:
  struct Route {
    Process& frontend;
    const HealthChecks& health;
    std::weak_ptr<ReceiveHandler> handler;
  };

  [[nodiscard]] bool is_cut(const IpAddress& host, const Endpoint& local_endpoint,
                            bool OutsideLinkFault::*direction) const;
  // Returns null unless a front end receives the datagram.
  [[nodiscard]] const Route* find_route(const EdgeDatagram& datagram) const;
  // Returns nullopt if the front end must get no traffic. Higher is healthier.
  [[nodiscard]] std::optional<int> get_priority(const Route& route) const;
  void check_routes();

  EventLoop& loop_;
  Network& network_;
  Trace& trace_;
  bool has_virtual_addresses_;
  peer::GatewayEndpoints gateway_;
  std::list<OutsideLinkFault> faults_;
  std::list<Route> routes_;
  std::vector<const Route*> healthy_routes_;
  ReceiveHandler external_handler_;
  std::vector<Observer> observers_;
  Timer health_check_timer_;
};

}  // namespace ipsecgw::simulator
