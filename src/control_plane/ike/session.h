// IKEv2 (RFC 7296) for one tunnel, in either role: all its IKE SAs and child SAs.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "control_plane/ike/auth_verdict.h"
#include "control_plane/ike/half_open_sa.h"
#include "control_plane/ike/selector_coverage.h"
#include "control_plane/ike/session_state.h"
#include "control_plane/ike/step.h"
#include "proto/types.pb.h"

namespace ipsecgw::ike {

// A sans-I/O state machine and a plain value. A step is a call that returns Effects. It touches
// only the session and its arguments, so it may run on any thread. After each step the caller
//   1. stores serialize_state() if must_store,
//   2. gives get_children() and get_pending_inbound_spis() to ESP,
//   3. sends the datagrams, and
//   4. schedules handle_timeout() for get_next_deadline().
// To roll back a step whose datagrams have not left, assign an earlier copy or restore the stored
// state. Otherwise keep the object between steps, because retransmission timers are not stored.
//
// A key exchange runs only in start_handshake(), in handle_timeout(), and in handle_datagram() if
// Header::may_need_key_exchange(). Commands that need it only make the deadline due.
// Signatures are made and verified only while handling the messages of a handshake.
class Session {
 public:
  [[nodiscard]] SecretBytes serialize_state() const;
  [[nodiscard]] static Expected<Session> restore_state(ByteSpan serialized);
  // Returns an empty session that refuses every handshake which a state that was stored at
  // store_revision may have accepted.
  [[nodiscard]] static Session replace_lost_state(Revision store_revision);

  // Says that the peer may have seen a later state. See recovery.h. The next step acts on it.
  void mark_outdated();
  // As mark_outdated(), if the children still have their counters. Their rekeys then find those
  // that the peer has replaced.
  [[nodiscard]] Effects verify_children(const StepContext& context);

  // As initiator: sends IKE_SA_INIT on ike_path, continues on nat_t_path if ESP is encapsulated,
  // and creates the children of the policy. A handshake that fails is not repeated.
  [[nodiscard]] Effects start_handshake(const StepContext& context, const Path& ike_path,
                                        const Path& nat_t_path);

  // As responder: verifies auth_request against the policy's credentials and answers it.
  // A half_open_sa is accepted at most once in the life of the session, so its keys never get new
  // counters; keep the stored session even when it is empty. A repeated call acts as a
  // retransmission. One whose store revision precedes the last 16 accepted ones is dropped.
  [[nodiscard]] Effects accept_handshake(const StepContext& context, const HalfOpenSa& half_open_sa,
                                         const Datagram& auth_request);
  // As accept_handshake(), for an initiator that a SignIn has authenticated.
  [[nodiscard]] Effects accept_sign_in(const StepContext& context, const HalfOpenSa& half_open_sa,
                                       ByteSpan first_request, const Datagram& last_request,
                                       const AuthVerdict& verdict);

  // For a message whose Header::get_receiver_spi() is in get_local_ike_spis(). Drops any other.
  [[nodiscard]] Effects handle_datagram(const StepContext& context, const Datagram& datagram);
  // Harmless if early. Calling it late delays rekeys, which is how a caller paces them.
  [[nodiscard]] Effects handle_timeout(const StepContext& context);

  // Commands. Each ignores a child that is unknown or that it no longer applies to.
  [[nodiscard]] Effects rekey_child(const StepContext& context, SaId child_id);
  [[nodiscard]] Effects rekey_ike_sa(const StepContext& context);
  // Reports the children whose use is near a limit, and those of them that are past it. The former
  // are rekeyed, and the latter expire if the peer refuses that. A repetition hastens no retry.
  [[nodiscard]] Effects apply_usage_limits(const StepContext& context,
                                           std::span<const SaId> expiring_ids,
                                           std::span<const SaId> expired_ids);
  // Wipes the keys of the children at once, and replaces them over their IKE SA.
  [[nodiscard]] Effects discard_children(const StepContext& context,
                                         std::span<const SaId> child_ids);
  // Reports an authenticated ESP packet on the child, which proves that the peer holds it.
  // Optional: the peer's next request proves the same.
  [[nodiscard]] Effects confirm_child(const StepContext& context, SaId child_id);
  // Reports the source of the newest authenticated ESP packet of child_id, so that IKE follows a
  // NAT rebinding.
  [[nodiscard]] Effects set_peer_endpoint(const StepContext& context, const Endpoint& endpoint,
                                          SaId child_id);
  [[nodiscard]] Effects check_liveness(const StepContext& context);
  // See peer_probe.h. The answer sets Effects::response_source.
  [[nodiscard]] Effects probe_peer(const StepContext& context,
                                   std::span<const Endpoint> other_endpoints);
  [[nodiscard]] Effects drop_peer(const StepContext& context);
  // As drop_peer(), but the peer gets a DELETE if it returns.
  [[nodiscard]] Effects displace_peer(const StepContext& context);
  // Call it after a change of the policy. It abandons a handshake that has not reached
  // IKE_AUTH, deletes the children of removed prefixes and requests those of added ones.
  [[nodiscard]] Effects apply_policy(const StepContext& context);
  // Removes the children at once. The session is empty when the peer has answered or timed out.
  [[nodiscard]] Effects delete_all_sas(const StepContext& context);
  // As delete_all_sas(), for a session that takes no further step. The datagrams have each pending
  // request and then the DELETE, which a peer accepts in that order.
  [[nodiscard]] Effects abandon_all_sas(const StepContext& context);
  // As delete_all_sas(), for the IKE SAs whose certificates the policy's trust no longer accepts.
  [[nodiscard]] Effects delete_distrusted_sas(const StepContext& context);

  // The children that ESP must hold, with keys, oldest first. outbound_selection.h says which one
  // carries a packet. With a policy, the selectors are narrowed to its prefixes, which may have
  // changed since they were negotiated.
  [[nodiscard]] std::vector<proto::ChildSaParameters> get_children(
      const Policy* policy = nullptr) const;
  // The addresses of policy that no child can send to. While some IKE SA answers, the children of
  // those that do not answer count as absent.
  [[nodiscard]] MissingSelectors find_missing_selectors(const Policy& policy) const;
  // The SPIs of requested children, on which the peer may send before its response arrives.
  [[nodiscard]] std::vector<Spi> get_pending_inbound_spis() const;
  [[nodiscard]] std::vector<IkeSpi> get_local_ike_spis() const;
  // The SPIs of requested IKE SAs, on which the peer may likewise send.
  [[nodiscard]] std::vector<IkeSpi> get_proposed_ike_spis() const;
  // Of each IKE SA that a certificate authenticated and that is not being deleted.
  [[nodiscard]] std::vector<const proto::CertificatePath*> list_peer_certificates() const;
  // The path of the IKE SA of child_id, which its ESP uses too. By default, or if that IKE SA is
  // deleted, that of the child of highest rank, or else of the newest authenticated IKE SA.
  [[nodiscard]] std::optional<Path> get_path(SaId child_id = 0) const;
  // Whether ESP on that path is encapsulated in UDP. Always so with forces_encapsulation.
  [[nodiscard]] bool uses_encapsulation(SaId child_id = 0) const;
  // Those of the established IKE SA of the latest handshake that answers. Null without one.
  [[nodiscard]] const IkeSaKeys* find_active_keys() const;
  // Whether some child has is_outbound_enabled.
  [[nodiscard]] bool is_established() const;
  // Whether a handshake of the local end is in progress.
  [[nodiscard]] bool is_connecting() const;
  // Whether no handshake of the local end is in progress, and every established IKE SA awaits its
  // reauthentication or is unanswered since a recovery.
  [[nodiscard]] bool needs_handshake() const;
  // Whether there are usable IKE SAs, and each is unanswered since a recovery.
  [[nodiscard]] bool needs_reconnection() const;
  // Whether some IKE SA is established, and the peer is not known to answer on any of them.
  [[nodiscard]] bool is_liveness_unconfirmed() const;
  // Whether there is no SA and no handshake in progress.
  [[nodiscard]] bool is_empty() const;
  // Not before current_time. nullopt if only a datagram or a command can cause work.
  [[nodiscard]] std::optional<TimePoint> get_next_deadline(TimePoint current_time,
                                                           WallTime wall_time) const;

 private:
  SessionState state_;
};

}  // namespace ipsecgw::ike
