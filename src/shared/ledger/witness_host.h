// The witness role of a node or controller. It has the lifetime of the process, independent of a
// node's owners.
#pragma once

#include <functional>

#include "proto/failover.pb.h"
#include "proto/membership.pb.h"
#include "shared/ledger/ledger_witness.h"
#include "shared/ledger/transfer_outbox.h"

namespace ipsecgw {

struct WitnessOptions {
  IncarnationId incarnation;
  std::size_t max_datagram_size = 0;
  Duration failure_timeout{};
  std::size_t max_relayed_datagram_size = 0;  // Zero means max_datagram_size.
};

struct WitnessReport {
  std::vector<OwnerId> witnessed_owners;
  std::vector<OwnerId> silent_owners;
  std::vector<std::string> ledger_locations;  // Serialized, of the silent and the sealed owners.

  void add_locations(google::protobuf::RepeatedPtrField<proto::LedgerLocation>& locations) const;
  bool operator==(const WitnessReport&) const = default;
};

[[nodiscard]] WitnessReport make_witness_report(const LedgerWitness& witness);

// Sans-I/O and not thread-safe. Call run_iteration() by the time that it last returned.
class WitnessHost {
 public:
  using ReportHandler = std::function<void(WitnessReport)>;
  // The first is the tie-breaker that has answered.
  using TieBreakerVote = std::pair<IncarnationId, proto::VoteResponse>;
  using VoteHandler = std::function<void(TieBreakerVote)>;

  // output, random and drops must outlive this object.
  WitnessHost(const WitnessOptions& options, DatagramOutput& output, RandomSource& random,
              DropCounters& drops, TimePoint current_time);

  // handler is called from run_iteration() with each change.
  void set_report_handler(ReportHandler handler) { report_handler_ = std::move(handler); }
  // handler is called from handle_datagrams() with each answer to request_votes().
  void set_vote_handler(VoteHandler handler) { vote_handler_ = std::move(handler); }

  // Takes the ledger key and the obsolete owners.
  void handle_directive(const proto::NodeDirective& directive);
  [[nodiscard]] proto::SealResponse seal_ledger(const OwnerId& owner);
  // Returns nullopt unless this process holds a ledger of owner.
  [[nodiscard]] std::optional<proto::WitnessVote> make_vote(const OwnerId& owner) const;
  void request_votes(const proto::VoteRequest& request, std::span<const NodeAddress> tie_breakers);
  // Sends the answers before it returns.
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  [[nodiscard]] TimePoint run_iteration(TimePoint current_time);

  [[nodiscard]] const IncarnationId& get_incarnation() const { return options_.incarnation; }
  [[nodiscard]] std::size_t get_entry_count() const { return witness_.get_entry_count(); }

 private:
  [[nodiscard]] Expected<void, DropReason> handle_datagram(const ReceivedDatagram& datagram,
                                                           TimePoint current_time);
  [[nodiscard]] Expected<void, DropReason> answer_claims(const NodeMessage& message);
  [[nodiscard]] Expected<void, DropReason> answer_vote_request(const NodeMessage& message);
  [[nodiscard]] Expected<void, DropReason> handle_vote_response(const NodeMessage& message);
  [[nodiscard]] std::size_t get_max_payload_size() const {
    return options_.max_datagram_size - NodeChannel::overhead_size;
  }

  WitnessOptions options_;
  DatagramOutput& output_;
  RandomSource& random_;
  DropCounters& drops_;
  ReportHandler report_handler_;
  VoteHandler vote_handler_;
  std::optional<NodeChannel> channel_;    // Unset until a directive brings the ledger key.
  std::optional<TransferOutbox> outbox_;  // Set with channel_.
  LedgerWitness witness_;
  WitnessReport last_report_;
};

}  // namespace ipsecgw
