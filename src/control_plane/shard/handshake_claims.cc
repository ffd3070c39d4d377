#include "control_plane/shard/handshake_claims.h"

#include <algorithm>

namespace ipsecgw {

HandshakeClaims::Insertion HandshakeClaims::insert_claim(proto::HandshakeClaimsRecord& bucket,
                                                         const proto::HandshakeClaim& claim) {
  for (const proto::HandshakeClaim& stored : bucket.claims()) {
    if (stored.local_ike_spi() != claim.local_ike_spi()) continue;
    return stored.tunnel_uid() == claim.tunnel_uid() ? Insertion::already_present
                                                     : Insertion::refused;
  }
  if (claim.sa_init_revision() < bucket.min_sa_init_revision()) return Insertion::refused;
  if (bucket.claims_size() < max_claims_per_bucket) {
    *bucket.add_claims() = claim;
    return Insertion::inserted;
  }
  proto::HandshakeClaim& oldest =
      *std::min_element(bucket.mutable_claims()->begin(), bucket.mutable_claims()->end(),
                        [](const auto& left, const auto& right) {
                          return left.sa_init_revision() < right.sa_init_revision();
                        });
  bucket.set_min_sa_init_revision(
      std::max(bucket.min_sa_init_revision(), oldest.sa_init_revision() + 1));
  oldest = claim;
  return Insertion::inserted;
}

bool HandshakeClaims::poll_claim(const ReplicatedHandshake& handshake, std::uint64_t tunnel_uid,
                                 Task retry) {
  if (replicator_.is_only_holder(handshake)) return true;  // Its only holder selects a tunnel once.
  const ike::IkeSpi local_spi = handshake.half_open_sa.get_local_spi();
  proto::HandshakeClaim claim;
  claim.set_local_ike_spi(local_spi);
  claim.set_sa_init_revision(handshake.half_open_sa.get_store_revision());
  claim.set_tunnel_uid(tunnel_uid);

  const auto& table = context_.state.handshake_claims;
  const auto bucket_index = static_cast<std::uint32_t>(local_spi % bucket_count);
  const proto::HandshakeClaimsRecord* stored = table.find_record(bucket_index);
  proto::HandshakeClaimsRecord bucket =
      stored != nullptr ? *stored : proto::HandshakeClaimsRecord();
  const Insertion insertion = insert_claim(bucket, claim);
  if (insertion == Insertion::refused) telemetry_.count_refused_message("no_session");
  if (insertion == Insertion::inserted &&
      retries_.insert_or_assign(local_spi, std::move(retry)).second) {
    Transaction transaction;
    table.add_put(transaction, bucket_index, bucket);
    commit_claim(handshake, std::move(transaction));
  }
  return insertion == Insertion::already_present;
}

void HandshakeClaims::handle_release_answer(const proto::HandshakeRelease& answer) {
  replicator_.handle_release_answer(answer);
  const auto entry = retries_.find(answer.local_ike_spi());
  if (entry == retries_.end()) return;
  const Task retry = entry->second;  // The call may replace the entry.
  retry();
}

// The retry reads the result from the mirror, so an `unknown` transaction may be applied later.
void HandshakeClaims::commit_claim(const ReplicatedHandshake& handshake, Transaction transaction) {
  const ike::IkeSpi local_spi = handshake.half_open_sa.get_local_spi();
  context_.loop.post_delayed_task(
      context_.is_store_reachable ? store_timeout : 0s,
      scope_.bind_callback(
          [this, local_spi, request_release = replicator_.bind_release_request(handshake)] {
            if (retries_.contains(local_spi)) request_release();
          }));
  const auto run_retry = [this, local_spi] { retries_.extract(local_spi).mapped()(); };
  context_.store.commit_transaction(
      std::move(transaction), scope_.bind_callback([this, run_retry](CommitOutcome outcome) {
        telemetry_.count_commit(outcome);
        if (outcome != CommitOutcome::unknown) return run_retry();
        context_.loop.post_delayed_task(unknown_outcome_backoff, scope_.bind_callback(run_retry));
      }));
}

}  // namespace ipsecgw
