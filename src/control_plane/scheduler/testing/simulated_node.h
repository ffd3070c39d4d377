#pragma once

#include "shared/ledger/testing/ledger_process.h"
#include "shared/ledger/witness_selector.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {

// A data node without tunnels: the real ledger, and the node's side of the membership messages.
class SimulatedNode {
 public:
  // process_index is unique to this incarnation. Destroying the object models a crash.
  SimulatedNode(EventLoop& loop, MemoryNetwork& control_network,
                MemoryDatagramNetwork& data_network, std::uint16_t process_index,
                const std::string& name, const std::string& failure_domain);

  [[nodiscard]] const OwnerId& get_owner() const { return owner_; }
  [[nodiscard]] LedgerProcess& get_ledger() { return ledger_; }
  [[nodiscard]] const proto::NodeDirective& get_directive() const { return directive_; }
  [[nodiscard]] const proto::WitnessSet& get_witness_set() const {
    return witness_selector_.get_settled_set();
  }

  std::vector<std::string> responsive_frontend_groups;  // For its statuses.

 private:
  void start_owner();
  void handle_message(const Member& sender, const proto::ControlMessage& message);
  void apply_directive(const proto::NodeDirective& directive);
  void send_status_if_due();

  EventLoop& loop_;
  LedgerProcess ledger_;
  proto::NodeDescriptor descriptor_;
  std::unique_ptr<Transport> transport_;
  OwnerId owner_;
  bool has_former_owner_ = false;
  proto::NodeDirective directive_;
  WitnessSelector witness_selector_;
  std::string last_status_;
  std::uint64_t status_count_ = 0;
  TimePoint next_status_time_;
  Timer status_timer_{loop_};
};

}  // namespace ipsecgw
