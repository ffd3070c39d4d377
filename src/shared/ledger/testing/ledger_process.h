#pragma once

#include <memory>

#include "shared/common/testing/seeded_random.h"
#include "shared/ledger/claim_tally.h"
#include "shared/ledger/ledger_replicator.h"
#include "shared/ledger/ledger_witness.h"
#include "shared/packet/testing/memory_datagram_network.h"

namespace ipsecgw {

inline constexpr TenureId test_tenure = 1;

// The ledger of a simulated data node: a witness and at most one worker, on one socket.
class LedgerProcess {
 public:
  // index is unique among the processes of network. Destroying the object models a crash.
  LedgerProcess(EventLoop& loop, MemoryDatagramNetwork& network, std::uint16_t index);

  // Replaces any earlier replicator.
  void start_replicator(const WorkerId& worker, const ReplicatorOptions& options = {});
  // The process sends the caller's changes once the loop runs.
  [[nodiscard]] LedgerReplicator& modify_replicator();
  [[nodiscard]] const LedgerReplicator& get_replicator() const { return *replicator_; }
  [[nodiscard]] const ReplicatorCounters& get_counters() const { return counters_; }
  [[nodiscard]] LedgerWitness& get_witness() { return witness_; }
  [[nodiscard]] const NodeAddress& get_address() const { return address_; }
  // Adds the answer of the witness to tally.
  void claim_test_tenure(const WorkerId& source, ClaimTally& tally, TenureId claimant = 2);

  // A paused process runs no timer and loses the datagrams that arrive.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // listener runs after each batch of datagrams and each deadline.
  void set_listener(Task listener) { listener_ = std::move(listener); }

 private:
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams);
  void run_due_work();
  void schedule_work(TimePoint deadline);

  EventLoop& loop_;
  SeededRandom random_;
  NodeAddress address_;
  std::unique_ptr<DatagramOutput> socket_;
  NodeChannel channel_;
  LedgerWitness witness_;
  ReplicatorCounters counters_;
  std::unique_ptr<LedgerReplicator> replicator_;
  Task listener_ = [] {};
  bool is_paused_ = false;
  TimePoint timer_deadline_;
  Timer timer_;
};

}  // namespace ipsecgw
