#include "shared/ledger/witness_host.h"

#include "shared/common/message_validation.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/transfer_relay.h"

namespace ipsecgw {

void WitnessReport::add_locations(
    google::protobuf::RepeatedPtrField<proto::LedgerLocation>& locations) const {
  for (const std::string& location : ledger_locations) locations.Add()->ParseFromString(location);
}

WitnessReport make_witness_report(const LedgerWitness& witness) {
  WitnessReport report{witness.get_witnessed_owners(), witness.get_silent_owners()};
  for (const auto& owners : {report.silent_owners, witness.list_sealed_owners()}) {
    for (const OwnerId& owner : owners) {
      proto::LedgerLocation location;
      *location.mutable_owner() = to_proto(owner);
      for (proto::WitnessSet& set : witness.list_witness_sets(owner)) {
        *location.add_sets() = std::move(set);
      }
      report.ledger_locations.push_back(location.SerializeAsString());
    }
  }
  return report;
}

WitnessHost::WitnessHost(const WitnessOptions& options, DatagramOutput& output,
                         RandomSource& random, DropCounters& drops, TimePoint current_time)
    : options_(options),
      output_(output),
      random_(random),
      drops_(drops),
      witness_(options.failure_timeout, current_time) {}

void WitnessHost::handle_directive(const proto::NodeDirective& directive) {
  if (!channel_ && !directive.ledger_key().empty()) {
    channel_.emplace(options_.incarnation, as_byte_span(directive.ledger_key()),
                     std::max(options_.max_datagram_size, options_.max_relayed_datagram_size),
                     random_, output_);
    outbox_.emplace(*channel_, TransferOutbox::Recipients::workers, get_max_payload_size());
  }
  if (channel_) channel_->set_keys(directive);
  for (const proto::Id128& owner : directive.obsolete_owners()) {
    witness_.free_ledger(to_owner_id(owner), directive.revision());
  }
}

proto::SealResponse WitnessHost::seal_ledger(const OwnerId& owner) {
  proto::SealResponse response;
  *response.mutable_owner() = to_proto(owner);
  response.set_is_unknown(!witness_.seal_ledger(owner));
  return response;
}

std::optional<proto::WitnessVote> WitnessHost::make_vote(const OwnerId& owner) const {
  if (!witness_.has_ledger(owner)) return std::nullopt;
  proto::WitnessVote vote;
  *vote.mutable_owner() = to_proto(owner);
  vote.set_is_silent(witness_.is_sealed(owner) ||
                     std::ranges::binary_search(witness_.get_silent_owners(), owner));
  for (proto::WitnessSet& set : witness_.list_witness_sets(owner)) {
    *vote.add_witness_sets() = std::move(set);
  }
  return vote;
}

void WitnessHost::request_votes(const proto::VoteRequest& request,
                                std::span<const NodeAddress> tie_breakers) {
  if (!channel_) return;
  const std::string payload = request.SerializeAsString();
  for (const NodeAddress& tie_breaker : tie_breakers) {
    channel_->queue_message(NodeMessageKind::vote_request, tie_breaker, as_byte_span(payload));
  }
  channel_->flush_messages();
}

void WitnessHost::handle_datagrams(std::span<const ReceivedDatagram> datagrams,
                                   TimePoint current_time) {
  if (!channel_) {
    return drops_.count_drop(DropReason::unauthenticated_node_message, datagrams.size());
  }
  for (const ReceivedDatagram& datagram : datagrams) {
    const Expected<void, DropReason> result = handle_datagram(datagram, current_time);
    if (!result) drops_.count_drop(result.error());
  }
  witness_.send_acknowledgements(*channel_);
  outbox_->flush_messages();
}

Expected<void, DropReason> WitnessHost::handle_datagram(const ReceivedDatagram& datagram,
                                                        TimePoint current_time) {
  ASSIGN_OR_RETURN(const NodeMessage message, channel_->open_datagram(datagram));
  switch (message.kind) {
    case NodeMessageKind::ledger_update:
      return witness_.handle_update(message, current_time);
    case NodeMessageKind::ledger_authority:
      return witness_.handle_notice(message);
    case NodeMessageKind::claim:
      return answer_claims(message);
    case NodeMessageKind::claim_from_relay: {
      ASSIGN_OR_RETURN(const NodeMessage inner, remove_relay_header(message));
      outbox_->add_relay(inner.sender, message.sender);
      return answer_claims(inner);
    }
    case NodeMessageKind::transfer_to_relay:
    case NodeMessageKind::claim_to_relay:
      return relay_transfer(message, *channel_);
    case NodeMessageKind::vote_request:
      return answer_vote_request(message);
    case NodeMessageKind::vote_response:
      return handle_vote_response(message);
    default:
      return make_unexpected(DropReason::malformed_node_message);
  }
}

Expected<void, DropReason> WitnessHost::answer_claims(const NodeMessage& message) {
  proto::TransferBatch batch;
  if (!batch.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  for (const proto::Claim& claim : batch.claims()) {
    for (proto::ClaimResponse& part : witness_.handle_claim(claim)) {
      outbox_->queue_claim_response(message.sender, std::move(part));
    }
  }
  return {};
}

Expected<void, DropReason> WitnessHost::answer_vote_request(const NodeMessage& message) {
  proto::VoteResponse response;
  proto::VoteRequest& request = *response.mutable_request();
  if (!request.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  if (std::optional<proto::WitnessVote> vote = make_vote(to_owner_id(request.suspect()))) {
    *response.mutable_vote() = std::move(*vote);
    // The vote of the requesting node names the sets too.
    if (response.ByteSizeLong() > get_max_payload_size())
      response.mutable_vote()->clear_witness_sets();
  }
  if (response.ByteSizeLong() > get_max_payload_size()) {
    return make_unexpected(DropReason::packet_too_large);
  }
  channel_->queue_message(NodeMessageKind::vote_response, message.sender,
                          as_byte_span(response.SerializeAsString()));
  return {};
}

Expected<void, DropReason> WitnessHost::handle_vote_response(const NodeMessage& message) {
  proto::VoteResponse response;
  if (!vote_handler_ ||
      !response.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size())) ||
      !has_valid_addresses(response)) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  vote_handler_({message.sender.incarnation, std::move(response)});
  return {};
}

TimePoint WitnessHost::run_iteration(TimePoint current_time) {
  if (current_time >= witness_.get_deadline()) {
    witness_.detect_silent_owners(current_time);
    if (channel_) witness_.send_acknowledgements(*channel_);
    WitnessReport report = make_witness_report(witness_);
    if (report != last_report_) {
      last_report_ = report;
      report_handler_(std::move(report));
    }
  }
  return witness_.get_deadline();
}

}  // namespace ipsecgw
