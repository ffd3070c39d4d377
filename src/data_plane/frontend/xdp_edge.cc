#include "data_plane/frontend/xdp_edge.h"

#include "data_plane/frontend/xdp_port.h"

namespace ipsecgw {
namespace {

class XdpEdge final : public Edge {
 public:
  XdpEdge(EdgeConfig config, std::unique_ptr<Edge> kernel_edge, DropCounters& drops)
      : config_(std::move(config)), kernel_edge_(std::move(kernel_edge)), drops_(drops) {}

  Expected<void> open_ports(const XdpInterfaces& interfaces) {
    const Endpoint& nat_t = config_.nat_t_endpoint;
    const Endpoint& vxlan = config_.vxlan_endpoint;
    XdpPort* peer_port = &ports_.emplace_back(*interfaces.peer_side, config_, drops_);
    XdpPort* tenant_port = interfaces.tenant_side == interfaces.peer_side
                               ? peer_port
                               : &ports_.emplace_back(*interfaces.tenant_side, config_, drops_);
    const EdgeOutputs kernel = kernel_edge_->get_outputs();
    ASSIGN_OR_RETURN(nat_t_output_, peer_port->add_endpoint(nat_t, kernel.nat_t));
    ASSIGN_OR_RETURN(vxlan_output_, tenant_port->add_endpoint(vxlan, kernel.vxlan));
    if (kernel.raw_esp != nullptr) {
      ASSIGN_OR_RETURN(raw_esp_output_,
                       peer_port->add_endpoint({nat_t.address, raw_esp_port}, *kernel.raw_esp));
    }
    return {};
  }

  EdgeOutputs get_outputs() override {
    return {.ike = kernel_edge_->get_outputs().ike,
            .nat_t = *nat_t_output_,
            .vxlan = *vxlan_output_,
            .raw_esp = raw_esp_output_};
  }

  void add_inputs(PacketThread& thread, PacketRouter& router) override {
    kernel_edge_->add_inputs(thread, router);
  }

  void run_maintenance(PacketThread& thread, PacketRouter& router) override {
    kernel_edge_->run_maintenance(thread, router);
    for (XdpPort& port : ports_) {
      for (DatagramInput* input : port.claim_queues()) {
        thread.add_input(*input, std::bind_front(&XdpEdge::route_batch, this, std::ref(router)));
      }
      port.count_kernel_drops();
    }
  }

  double get_queue_occupancy() const override {
    double occupancy = kernel_edge_->get_queue_occupancy();
    for (const XdpPort& port : ports_) occupancy = std::max(occupancy, port.get_queue_occupancy());
    return occupancy;
  }

  Expected<void> set_ingress_rules(const IngressRules& rules) override {
    for (XdpPort& port : ports_) RETURN_IF_ERROR(port.set_ingress_rules(rules));
    return kernel_edge_->set_ingress_rules(rules);
  }

  bool retry_output() override {
    bool has_backlog = false;
    for (XdpPort& port : ports_) has_backlog |= port.retry_output();
    return has_backlog;
  }

 private:
  void route_batch(PacketRouter& router, std::span<const ReceivedDatagram> datagrams,
                   TimePoint current_time) const {
    const auto first_vxlan = std::ranges::partition_point(datagrams, [this](const auto& datagram) {
      return datagram.destination != config_.vxlan_endpoint;
    });
    router.handle_nat_t_datagrams({datagrams.begin(), first_vxlan}, current_time);
    router.handle_vxlan_datagrams({first_vxlan, datagrams.end()});
  }

  const EdgeConfig config_;
  const std::unique_ptr<Edge> kernel_edge_;
  DropCounters& drops_;
  std::list<XdpPort> ports_;
  DatagramOutput* nat_t_output_ = nullptr;
  DatagramOutput* vxlan_output_ = nullptr;
  DatagramOutput* raw_esp_output_ = nullptr;
};

}  // namespace

Expected<std::unique_ptr<Edge>> open_xdp_edge(const EdgeConfig& config,
                                              const XdpInterfaces& interfaces,
                                              std::unique_ptr<Edge> kernel_edge,
                                              DropCounters& drops) {
  auto edge = std::make_unique<XdpEdge>(config, std::move(kernel_edge), drops);
  RETURN_IF_ERROR(edge->open_ports(interfaces));
  return edge;
}

}  // namespace ipsecgw
