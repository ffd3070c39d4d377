#pragma once

#include <map>

#include "proto/release.pb.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {

// Packs the release requests and responses for one worker into as few datagrams as the MTU allows.
class TransferOutbox {
 public:
  // channel must outlive this object, and its payload must fit a response with a full bitmap.
  explicit TransferOutbox(NodeChannel& channel) : channel_(channel) {}

  void queue_request(const NodeAddress& recipient, proto::ReleaseRequest request);
  void queue_response(const NodeAddress& recipient, proto::ReleaseResponse response);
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
  std::map<std::pair<IncarnationId, Endpoint>, OpenBatch> batches_;
};

}  // namespace ipsecgw
