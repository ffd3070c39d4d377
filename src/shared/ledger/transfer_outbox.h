#pragma once

#include <algorithm>
#include <map>

#include "proto/release.pb.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {

// Packs the transfer messages for one recipient into as few datagrams as the MTU allows.
class TransferOutbox {
 public:
  enum class Recipients : std::uint8_t { workers, witnesses };

  // channel must outlive this object, and its payload must fit a response with a full bitmap.
  // max_payload_size can lower the limit of channel.
  TransferOutbox(NodeChannel& channel, Recipients recipients,
                 std::size_t max_payload_size = SIZE_MAX)
      : channel_(channel),
        recipients_(recipients),
        max_payload_size_(std::min(max_payload_size, channel.get_max_payload_size())) {}

  void queue_request(const NodeAddress& recipient, proto::ReleaseRequest request);
  void queue_response(const NodeAddress& recipient, proto::ReleaseResponse response);
  void queue_claim(const NodeAddress& recipient, proto::Claim claim);
  void queue_claim_response(const NodeAddress& recipient, proto::ClaimResponse response);
  // Until the next flush, a copy of every message for recipient goes through relay.
  void add_relay(const NodeAddress& recipient, const NodeAddress& relay);
  // Sends everything that is queued.
  void flush_messages();

 private:
  struct OpenBatch {
    NodeAddress recipient;
    std::vector<NodeAddress> relays;
    proto::TransferBatch messages;
    std::size_t byte_count = 0;
  };

  // Returns a batch that has room for a message of message_size bytes.
  [[nodiscard]] proto::TransferBatch& reserve_message(const NodeAddress& recipient,
                                                      std::size_t message_size);
  void close_batch(OpenBatch& batch);

  NodeChannel& channel_;
  Recipients recipients_;
  std::size_t max_payload_size_;
  std::map<std::pair<IncarnationId, Endpoint>, OpenBatch> batches_;
};

}  // namespace ipsecgw
