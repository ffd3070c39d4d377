#include "shared/ledger/testing/ledger_process.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

LedgerProcess::LedgerProcess(EventLoop& loop, MemoryDatagramNetwork& network, std::uint16_t index)
    : loop_(loop),
      random_(0x1ed9e40000 + index),
      address_{IncarnationId::generate(random_), {IpAddress::parse("192.0.2.1").value(), index}},
      socket_(network.open_socket(address_.endpoint,
                                  std::bind_front(&LedgerProcess::handle_datagrams, this))),
      channel_(address_.incarnation, as_byte_span("ledger key"), 1472, random_, *socket_),
      witness_(ReplicatorOptions().failure_timeout, loop.get_time()),
      timer_(loop) {
  schedule_work(loop_.get_time());
}

void LedgerProcess::start_replicator(const WorkerId& worker, const ReplicatorOptions& options) {
  replicator_ =
      std::make_unique<LedgerReplicator>(worker, options, channel_, counters_, loop_.get_time());
}

LedgerReplicator& LedgerProcess::modify_replicator() {
  schedule_work(loop_.get_time());
  return *replicator_;
}

void LedgerProcess::claim_test_tenure(const WorkerId& source, ClaimTally& tally,
                                      TenureId claimant) {
  proto::Claim claim;
  *claim.mutable_source() = to_proto(source);
  claim.set_tenure(test_tenure);
  claim.set_claimant(claimant);
  claim.set_needs_sets(tally.needs_sets());
  for (const proto::ClaimResponse& part : witness_.handle_claim(claim)) {
    tally.add_response(address_.incarnation, part);
  }
}

void LedgerProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_work(loop_.get_time());
}

void LedgerProcess::handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
  if (is_paused_) return;
  for (const ReceivedDatagram& datagram : datagrams) {
    const auto result = channel_.open_datagram(datagram).and_then([&](const NodeMessage& message) {
      if (message.kind == NodeMessageKind::ledger_authority) return witness_.handle_notice(message);
      return message.kind == NodeMessageKind::ledger_update
                 ? witness_.handle_update(message, loop_.get_time())
                 : replicator_->handle_acknowledgement(message, loop_.get_time());
    });
    IPSECGW_CHECK(result.has_value(), "datagram dropped: {}", to_string(result.error()));
  }
  witness_.send_acknowledgements(channel_);
  run_due_work();
}

void LedgerProcess::run_due_work() {
  if (is_paused_) return;
  witness_.detect_silent_owners(loop_.get_time());
  witness_.send_acknowledgements(channel_);
  schedule_work(witness_.get_deadline());
  if (replicator_) {
    replicator_->send_updates(loop_.get_time());
    schedule_work(replicator_->get_deadline());
  }
  listener_();
}

void LedgerProcess::schedule_work(TimePoint deadline) {
  if (timer_.is_pending() && timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_.start_once(deadline - loop_.get_time(), [this] { run_due_work(); });
}

}  // namespace ipsecgw
