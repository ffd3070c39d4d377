// Lets the store decide which one tunnel gets the keys of a handshake that two controllers hold.
// See journal/handshake-backups.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/shard/handshake_replication.h"
#include "control_plane/shard/shard_telemetry.h"

namespace ipsecgw {

class HandshakeClaims {
 public:
  static constexpr std::uint32_t bucket_count = 8'192;  // It is part of the store's format.
  static constexpr int max_claims_per_bucket = 16;
  // A store without a quorum may answer `unknown` at once.
  static constexpr Duration unknown_outcome_backoff = 100ms;

  // After this long without an answer of the store, the origin asks the backup to give up its copy.
  static constexpr Duration store_timeout = 500ms;

  enum class Insertion : std::uint8_t { inserted, already_present, refused };

  // Over the life of bucket, it returns `inserted` at most once for a handshake.
  [[nodiscard]] static Insertion insert_claim(proto::HandshakeClaimsRecord& bucket,
                                              const proto::HandshakeClaim& claim);

  HandshakeClaims(ControllerContext& context, ShardTelemetry& telemetry,
                  HandshakeReplicator& replicator)
      : context_(context), telemetry_(telemetry), replicator_(replicator) {}

  // Returns whether handshake, whose peer must be authenticated, may be sent to tunnel_uid. If that
  // is undecided, it writes the claim, and then calls the latest retry for handshake.
  [[nodiscard]] bool poll_claim(const ReplicatedHandshake& handshake, std::uint64_t tunnel_uid,
                                Task retry);
  void handle_release_answer(const proto::HandshakeRelease& answer);

 private:
  void commit_claim(const ReplicatedHandshake& handshake, Transaction transaction);

  ControllerContext& context_;
  ShardTelemetry& telemetry_;
  HandshakeReplicator& replicator_;
  absl::flat_hash_map<ike::IkeSpi, Task> retries_;  // One for each transaction in flight.
  CallbackScope scope_;
};

}  // namespace ipsecgw
