#include "shared/rpc/testing/memory_network.h"

#include "shared/rpc/relaying_transport.h"

namespace ipsecgw {

class MemoryNetwork::MemoryTransport final : public Transport {
 public:
  MemoryTransport(MemoryNetwork& network, EventLoop& loop, Member member)
      : network_(network), loop_(loop), member_(std::move(member)) {
    network_.transports_[member_.incarnation] = this;
  }
  ~MemoryTransport() override { network_.transports_.erase(member_.incarnation); }

  [[nodiscard]] const Member& get_local_member() const override { return member_; }
  void set_message_handler(MessageHandler handler) override { handler_ = std::move(handler); }

  void send_message(const IncarnationId& recipient, proto::ControlMessage message) override {
    const auto iterator = network_.transports_.find(recipient);
    if (iterator != network_.transports_.end()) iterator->second->deliver_message(member_, message);
  }

  void send_to_controllers(const proto::ControlMessage& message) override {
    for (const auto& [incarnation, transport] : network_.transports_) {
      if (transport->member_.role == Role::controller) transport->deliver_message(member_, message);
    }
  }

  void send_to_siblings(const proto::ControlMessage& message) override {
    for (const auto& [incarnation, transport] : network_.transports_) {
      if (transport != this && transport->member_.role == Role::frontend) {
        transport->deliver_message(member_, message);
      }
    }
  }

  [[nodiscard]] bool may_be_reconnecting(const IncarnationId& /*member*/) const override {
    return network_.is_reconnecting_;
  }

 private:
  void deliver_message(const Member& sender, proto::ControlMessage message) {
    if (sender.role != Role::controller && member_.role != Role::controller &&
        !message.has_sibling_message()) {
      return;
    }
    if (network_.rewriter_) network_.rewriter_(message);
    for (const Duration delay : network_.policy_(sender, member_, message)) {
      loop_.post_delayed_task(delay, scope_.bind_callback([this, sender, message] {
        if (handler_) handler_(sender, message);
      }));
    }
  }

  MemoryNetwork& network_;
  EventLoop& loop_;
  Member member_;
  MessageHandler handler_;
  CallbackScope scope_;
};

void MemoryNetwork::close_connections(const std::string& node_name) {
  proto::ControlMessage message;
  message.mutable_connection_closed();
  for (const auto& [incarnation, transport] : transports_) {
    const Member& member = transport->get_local_member();
    if (member.role == Role::node && member.name == node_name)
      transport->send_to_controllers(message);
  }
}

std::unique_ptr<Transport> MemoryNetwork::create_transport(EventLoop& loop, Member member) {
  auto direct = std::make_unique<MemoryTransport>(*this, loop, std::move(member));
  if (!relay_failure_timeout_) return direct;
  return std::make_unique<RelayingTransport>(loop, std::move(direct), *relay_failure_timeout_);
}

}  // namespace ipsecgw
