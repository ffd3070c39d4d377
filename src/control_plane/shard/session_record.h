// Converts between an IKE session and its stored record. Secrets are bound to the tunnel's uid.
#pragma once

#include "control_plane/ike/session.h"
#include "control_plane/shard/tunnel_context.h"
#include "proto/transfer.pb.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// Each returns an empty value if the tunnel has no stored session.
[[nodiscard]] Expected<proto::SaSet> decrypt_sa_set(const MasterKey& master_key,
                                                    const TunnelRecords& records);
[[nodiscard]] Expected<ike::Session> decrypt_session(const MasterKey& master_key,
                                                     const TunnelRecords& records);

// Returns the time of the stored session's next timeout, or no_deadline.
[[nodiscard]] TimePoint get_stored_deadline(const TunnelContext& context);

// Returns a revision by which the stored session had its latest handshake, or zero without one.
[[nodiscard]] Revision get_handshake_revision(const TunnelRecords& records);

// Returns the latest spec revision that the stored session is known to reflect.
[[nodiscard]] Revision get_policy_revision(const TunnelRecords& records);

// Returns the transaction that replaces the stored session with session. Fails if it is too large
// for the store, or if session has a child SA and the stored SA set is unreadable.
[[nodiscard]] Expected<Transaction> create_session_write(
    const TunnelContext& context, const ike::Session& session, std::uint64_t state_id,
    bool has_new_handshake, Revision policy_revision, const std::string& frontend_group);

}  // namespace ipsecgw
