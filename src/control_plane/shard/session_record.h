// Converts between an IKE session and its record. Secrets are bound to the tunnel's uid.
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

// encrypted is the encrypted_record of an SaSet.
[[nodiscard]] Expected<proto::SessionRecord> decrypt_session_record(const MasterKey& master_key,
                                                                    const TunnelRecords& records,
                                                                    std::string_view encrypted);

struct OfferedSaSet {
  proto::SaSet sa_set;
  bool is_readable = true;  // Otherwise sa_set has no child SA.
};

// Returns record as a node gets it, without a parent and without the child SAs of a lost lineage.
[[nodiscard]] OfferedSaSet create_offered_sa_set(const TunnelContext& context,
                                                 const proto::SessionRecord& record);

// Returns the time of the stored session's next timeout, or no_deadline.
[[nodiscard]] TimePoint get_stored_deadline(const TunnelContext& context);

// Returns a revision by which the stored session had its latest handshake, or zero without one.
[[nodiscard]] Revision get_handshake_revision(const TunnelRecords& records);

// Returns the latest spec revision that the stored session is known to reflect.
[[nodiscard]] Revision get_policy_revision(const TunnelRecords& records);

// The fields of a SessionRecord that do not follow from the IKE session.
struct SessionMetadata {
  std::uint64_t record_id = 0;
  const proto::BgpRecord* bgp = nullptr;  // The default is the mirror's.
  std::uint64_t min_version = 0;
  Revision handshake_revision = 0;
  Revision policy_revision = 0;
  std::string frontend_group;
  TenureId lineage = 0;
  std::uint64_t reset_count = 0;
};

struct SessionUpdate {
  proto::SessionRecord record;
  proto::SaSet sa_set;  // As a node gets it, without a parent.
};

// Returns the successor of the mirror's record that holds session. Fails if it is too large for the
// store, or if session has a child SA and the mirror's SA set is unreadable.
[[nodiscard]] Expected<SessionUpdate> create_session_update(const TunnelContext& context,
                                                            const ike::Session& session,
                                                            const SessionMetadata& metadata);

}  // namespace ipsecgw
