// Authenticated datagrams between data nodes. Integers are in network byte order.
//
//   version (1) | kind (1) | recipient (16) | sender (16) | channel ID (8) | counter (8)
//   payload
//   tag (16)
//
// The tag is AES-256-GMAC over everything before it, with the counter as the nonce. Each channel
// has its own key, HMAC-SHA-256(ledger key, sender | random channel ID), so the thousands of
// threads that share the ledger key never share a nonce. Payloads are not encrypted, and duplicates
// are not filtered: every message is idempotent and holds no secret.
#pragma once

#include <memory>

#include "shared/common/identifiers.h"
#include "shared/packet/datagram_queue.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

namespace proto {
class NodeDirective;
}

enum class NodeMessageKind : std::uint8_t {
  ledger_update = 1,           // For LedgerWitness.
  ledger_acknowledgement = 2,  // For LedgerReplicator.
  transfer = 3,                // For the transfer protocol.
  transfer_to_relay = 4,       // See shared/ledger/transfer_relay.h.
  transfer_from_relay = 5,
  claim = 6,  // As the three above, for LedgerWitness::handle_claim().
  claim_to_relay = 7,
  claim_from_relay = 8,
  vote_request = 9,  // A proto::VoteRequest for a tie-breaker's WitnessHost.
  vote_response = 10,
  ledger_authority = 20,  // A proto::AuthorityNotice for LedgerWitness.
};

// Reads only the kind, which the recipient then authenticates.
[[nodiscard]] inline bool is_for_witness(ByteSpan datagram) {
  if (datagram.size() < 2) return false;
  const NodeMessageKind kind{datagram[1]};
  return kind == NodeMessageKind::ledger_update || kind == NodeMessageKind::transfer_to_relay ||
         kind == NodeMessageKind::claim || kind == NodeMessageKind::claim_to_relay ||
         kind == NodeMessageKind::claim_from_relay || kind == NodeMessageKind::ledger_authority ||
         kind == NodeMessageKind::vote_request || kind == NodeMessageKind::vote_response;
}

struct NodeAddress {
  IncarnationId incarnation;
  Endpoint endpoint;

  bool operator==(const NodeAddress&) const = default;
};

struct NodeMessage {
  NodeMessageKind kind{};  // A later release may send a value that is not listed.
  NodeAddress sender;
  ByteSpan payload;  // Aliases the datagram.
};

// One socket's end of the format. Not thread-safe.
class NodeChannel {
 public:
  static constexpr std::size_t overhead_size = 66;

  // max_datagram_size is the largest UDP payload that fits the MTU. output must outlive this
  // object.
  NodeChannel(const IncarnationId& local_incarnation, ByteSpan ledger_key,
              std::size_t max_datagram_size, RandomSource& random, DatagramOutput& output);
  ~NodeChannel();

  // From now on, sends under the ledger_key of directive, and accepts only that key and its
  // other_ledger_keys. Ignores a directive that is older than an earlier one.
  void set_keys(const proto::NodeDirective& directive);

  [[nodiscard]] std::size_t get_max_payload_size() const { return max_payload_size_; }

  // Copies payload, of at most get_max_payload_size() bytes, into a datagram for flush_messages().
  void queue_message(NodeMessageKind kind, const NodeAddress& recipient, ByteSpan payload);
  // Sends the queued datagrams as one batch.
  void flush_messages() { queue_.flush_datagrams(); }

  // Fails unless datagram is authentic and names local_incarnation as its recipient.
  [[nodiscard]] Expected<NodeMessage, DropReason> open_datagram(const ReceivedDatagram& datagram);

 private:
  struct Keys;

  IncarnationId local_incarnation_;
  std::uint64_t channel_id_;
  std::uint64_t next_counter_ = 0;
  std::size_t max_payload_size_;
  std::unique_ptr<Keys> keys_;
  DatagramQueue queue_;
};

}  // namespace ipsecgw
