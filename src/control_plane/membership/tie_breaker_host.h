// The part of a tie-breaker that answers datagrams. Packets wait for these answers while a witness
// node is late, so it has an event loop of its own.
#pragma once

#include "shared/common/event_loop.h"
#include "shared/ledger/witness_host.h"

namespace ipsecgw {

// Once its loop runs, only get_loop() may be called from another thread.
class TieBreakerHost {
 public:
  // Every reference must outlive this object.
  TieBreakerHost(EventLoop& loop, const IncarnationId& incarnation, DatagramOutput& output,
                 RandomSource& random, Duration failure_timeout);

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] WitnessHost& get_witness() { return witness_; }
  void set_report_handler(WitnessHost::ReportHandler handler);
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams);

 private:
  void run_iteration();

  EventLoop& loop_;
  DropCounters drops_;
  WitnessHost witness_;
  bool has_ledgers_ = false;
  Timer iteration_timer_;
};

}  // namespace ipsecgw
