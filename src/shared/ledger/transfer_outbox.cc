#include "shared/ledger/transfer_outbox.h"

#include <algorithm>

#include "shared/ledger/transfer_relay.h"

namespace ipsecgw {
namespace {

// The tag and the length that precede an embedded message of under 16 KiB.
constexpr std::size_t max_field_header_size = 3;

}  // namespace

void TransferOutbox::queue_request(const NodeAddress& recipient, proto::ReleaseRequest request) {
  proto::TransferBatch& batch = reserve_message(recipient, request.ByteSizeLong());
  *batch.add_requests() = std::move(request);
}

void TransferOutbox::queue_response(const NodeAddress& recipient, proto::ReleaseResponse response) {
  proto::TransferBatch& batch = reserve_message(recipient, response.ByteSizeLong());
  *batch.add_responses() = std::move(response);
}

void TransferOutbox::queue_claim(const NodeAddress& recipient, proto::Claim claim) {
  proto::TransferBatch& batch = reserve_message(recipient, claim.ByteSizeLong());
  *batch.add_claims() = std::move(claim);
}

void TransferOutbox::queue_claim_response(const NodeAddress& recipient,
                                          proto::ClaimResponse response) {
  proto::TransferBatch& batch = reserve_message(recipient, response.ByteSizeLong());
  *batch.add_claim_responses() = std::move(response);
}

void TransferOutbox::add_relay(const NodeAddress& recipient, const NodeAddress& relay) {
  std::vector<NodeAddress>& relays = batches_[{recipient.incarnation, recipient.endpoint}].relays;
  if (std::ranges::count(relays, relay) == 0) relays.push_back(relay);
}

void TransferOutbox::flush_messages() {
  if (batches_.empty()) return;
  for (auto& [key, batch] : batches_) close_batch(batch);
  batches_.clear();
  channel_.flush_messages();
}

proto::TransferBatch& TransferOutbox::reserve_message(const NodeAddress& recipient,
                                                      std::size_t message_size) {
  OpenBatch& batch = batches_[{recipient.incarnation, recipient.endpoint}];
  batch.recipient = recipient;
  const std::size_t field_size = max_field_header_size + message_size;
  if (relay_header_size + batch.byte_count + field_size > max_payload_size_) close_batch(batch);
  batch.byte_count += field_size;
  return batch.messages;
}

void TransferOutbox::close_batch(OpenBatch& batch) {
  if (batch.byte_count == 0) return;
  const std::string payload = batch.messages.SerializeAsString();
  const bool is_claim = recipients_ == Recipients::witnesses;
  channel_.queue_message(is_claim ? NodeMessageKind::claim : NodeMessageKind::transfer,
                         batch.recipient, as_byte_span(payload));
  for (const NodeAddress& relay : batch.relays) {
    channel_.queue_message(
        is_claim ? NodeMessageKind::claim_to_relay : NodeMessageKind::transfer_to_relay, relay,
        add_relay_header(batch.recipient, as_byte_span(payload)));
  }
  batch.messages.Clear();
  batch.byte_count = 0;
}

}  // namespace ipsecgw
