#pragma once

#include <map>
#include <set>

#include "shared/common/event_loop.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {

// Aborts if the commands that all nodes receive could make them reuse or restart an SA's counters.
class CommandChecker {
 public:
  void check_command(const proto::AcquireCommand& command);
  void check_commit(const proto::SaSet& parent, const proto::SaSet& sa_set);

 private:
  std::map<std::string, std::pair<SaId, Epoch>> identities_by_key_;
  std::set<SaId> committed_sa_ids_;
};

// The control interface of a data node with one worker, as proto/transfer.proto specifies it.
class FakeNode {
 public:
  struct Tunnel {
    proto::AcquireCommand command;  // Merged from those of the latest epoch.
    proto::TunnelPhase phase = proto::TUNNEL_PHASE_DISCARDED;
    Epoch fence = 0;
    std::uint64_t missing_record_id = 0;
  };

  using NodeFinder = std::function<FakeNode&(const OwnerId&)>;

  FakeNode(EventLoop& loop, std::unique_ptr<Transport> transport, CommandChecker& checker,
           NodeFinder find_node);

  [[nodiscard]] proto::TunnelStatus get_status(TunnelIndex index) const;
  void broadcast_status(const proto::TunnelStatus& status);
  void broadcast_inventory(const OwnerId& owner);
  // Sends a NodeStatus that has only the digest of its tenures.
  void broadcast_digest(const OwnerId& owner);

  std::map<TunnelIndex, Tunnel> tunnels;
  std::vector<proto::TunnelCommands> received_messages;
  std::map<Spi, Epoch> activation_epochs;  // When each inbound SPI was first active here.
  SaId expiring_sa_id = 0;                 // Reported while a tunnel has this SA.
  bool is_seal_delayed = false;            // Its witnesses answer no claim.
  bool is_paused = false;

 private:
  void handle_commands(const Member& sender, const proto::TunnelCommands& commands);
  void apply_acquire(const proto::AcquireCommand& command);
  [[nodiscard]] std::uint64_t find_named_record(const proto::AcquireCommand& command) const;
  [[nodiscard]] bool has_lost_counters(const proto::AcquireCommand& command) const;
  [[nodiscard]] bool collect_counters(const proto::AcquireCommand& command,
                                      const proto::CounterSource& source);

  std::unique_ptr<Transport> transport_;
  CommandChecker& checker_;
  NodeFinder find_node_;
  std::map<std::pair<TunnelIndex, Epoch>, std::uint64_t> ledger_;  // The record of each tenure.
  Timer repeat_timer_;
};

}  // namespace ipsecgw
