// The data of a Session. Only the ike module uses it. proto/ike.proto is its stored form.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "control_plane/ike/encoding/traffic_selector.h"
#include "control_plane/ike/eviction_history.h"
#include "control_plane/ike/fragmentation.h"
#include "control_plane/ike/key_agreement.h"
#include "shared/common/identifiers.h"
#include "shared/common/tenure.h"
#include "shared/common/time.h"

namespace ipsecgw::proto {
class CertificatePath;
}  // namespace ipsecgw::proto

namespace ipsecgw::ike {

// Names an authenticated IKE SA and all its successors by rekeying. Children belong to the chain
// rather than to one IKE SA, so neither a rekey nor a rekey collision has to move them.
using ChainId = std::uint64_t;

// A time that has passed, whatever the wall clock shows.
inline constexpr WallTime immediate_time{};

// The numeric values are stored, and ascend over the life of an SA.
enum class SaPhase : std::uint8_t {
  connecting = 0,  // IKE SAs only: the local end's handshake is in progress.
  established = 1,
  replaced = 2,   // It has a successor, and the peer is to delete it.
  deleting = 3,   // The local end's DELETE is due or in flight.
  lingering = 4,  // Deleted, but kept for packets in flight or a retransmitted DELETE.
  closed = 5,     // Erased at the end of the step.
};

struct Lifecycle {
  SaPhase phase = SaPhase::established;
  std::optional<WallTime> rekey_time;
  std::optional<WallTime> expiry_time;  // Takes effect only when the peer refuses a rekey.
  std::optional<WallTime> postponement_end_time;  // From then on, TEMPORARY_FAILURE is a refusal.
  WallTime phase_end_time;                        // For replaced, lingering and has_substitute().
  unsigned failed_rekey_count = 0;                // Not stored.

  [[nodiscard]] bool is_established() const { return phase == SaPhase::established; }
  // Whether neither end has begun to delete the SA.
  [[nodiscard]] bool is_usable() const { return is_established() || phase == SaPhase::replaced; }
};

struct ChildSa {
  // From the creation to phase_end_time. It covers strongSwan's first retransmission of a request
  // whose response was lost.
  static constexpr Duration confirmation_timeout = 10s;

  SaId id = 0;
  ChainId chain_id = 0;
  Lifecycle lifecycle;
  Spi inbound_spi = 0;
  Spi outbound_spi = 0;
  EspSuite suite;  // suite.group is the first choice for the next rekey.
  ChildKeys keys;
  ChildSelectors selectors;
  SaId successor_id = 0;  // Set when it becomes replaced.
  // The peer may not have received the response that created this child, and another child can
  // carry all or some of its traffic meanwhile.
  bool awaits_confirmation = false;
  bool has_reached_soft_limit = false;  // Not stored, because ESP repeats its report.
  SaOrigin origin;

  // A discarded child remains only so that it can be named in its rekey and its deletion.
  [[nodiscard]] bool is_discarded() const { return keys.inbound.empty(); }
  // For an established child: 30 s after its creation, which covers three such retransmissions.
  [[nodiscard]] WallTime get_response_deadline() const {
    return lifecycle.phase_end_time + 2 * confirmation_timeout;
  }
};

// The backoff of the requests for additional children. See child_requests.h.
struct ChildRequests {
  ChainId chain_id = 0;                // Of the IKE SA that sends them.
  std::optional<WallTime> start_time;  // Derived. nullopt if there is nothing to request.
  WallTime hold_end_time;              // Until then, the peer may request the children itself.

  // A round requests each missing address once. It ends when the peer has refused the rest.
  std::vector<ChildSelectors> refused_selectors;
  WallTime next_round_time;
  unsigned round_count = 0;         // Since the policy changed or the peer accepted a request.
  bool uses_single_pairs = false;   // The next request has one selector on each side.
  unsigned postponement_count = 0;  // Consecutive responses with TEMPORARY_FAILURE.

  // What requests have cost. See child_request_losses.h.
  WallTime response_time;          // Of the latest one. immediate_time after a lost IKE SA.
  unsigned lost_ike_sa_count = 0;  // Consecutive ones.
  SaId created_child_id = 0;       // Zero once a deletion is attributed to it.
  unsigned lost_child_count = 0;   // Since a created child last stayed without a loss.
  // Of the child that the peer has deleted for a created one. They are requested first.
  ChildSelectors replaced_selectors;
  // Until the policy changes, only an IKE SA without children sends a request.
  bool is_suspended = false;
  // If not zero, an IKE SA with this many children sends none, until all SAs are deleted on
  // command.
  std::size_t max_child_count = 0;
  bool omits_kem_proposal = false;  // A request has failed. See add_kem_proposal().

  // Until reopening_end_time, the peer may reopen this many children that the local end deleted.
  unsigned reopening_count = 0;
  WallTime reopening_end_time;

  // Of recent children that were narrower than the policy, oldest first. They only shape requests,
  // for a peer that accepts nothing but its exact subnets.
  std::vector<ChildSelectors> known_selectors;
};

// What an IKE_SA_INIT request offers. See kem_offers.h. The numeric values are stored.
enum class SaInitOffer : std::uint8_t {
  whole_policy = 0,
  only_kem = 1,            // The peer has selected no ML-KEM, but may only prefer that.
  kem_of_any_type = 2,     // It has refused the whole policy.
  whole_policy_again = 3,  // It has ignored only_kem. Any selection is final.
};

struct ChildOffer {
  Spi inbound_spi = 0;
  ChildSelectors selectors;
};

// One type for each kind of request: what is needed to process its response. If the peer rekeys the
// same SA meanwhile, collision_nonce is the lowest nonce of that exchange.
struct SaInitTask {
  KeyShare key_share;
  Bytes cookie;
  Path nat_t_path;
  SaInitOffer offer = SaInitOffer::whole_policy;
  // With only_kem: the former exchange, which continues if the peer refuses. It lacks the nonces,
  // and is empty if key_share has changed since.
  Transcript classical_exchange;
};
struct IntermediateTask {
  Transcript transcript;
  KemShare kem_share;
  PayloadChain request;
};
struct AuthTask {
  Transcript transcript;
  ChildOffer child_offer;
};
// A CREATE_CHILD_SA task has it while its IKE_FOLLOWUP_KE request is pending. See follow_up.h.
struct FollowUp {
  KemShare kem_share;
  Payloads first_response;  // That of CREATE_CHILD_SA, without notifications.
};
struct CreateChildTask {
  KeyShare key_share;
  ChildOffer child_offer;
  SaId rekeyed_child_id = 0;  // Zero for an additional child.
  Bytes collision_nonce;
  std::optional<FollowUp> follow_up;
  bool is_fallback = false;  // As in RekeyIkeTask.
};
struct RekeyIkeTask {
  KeyShare key_share;
  IkeSpi new_local_spi = 0;
  Bytes collision_nonce;
  std::optional<FollowUp> follow_up;
  // The peer has refused the proposals, so these have the whole policy, with ML-KEM in any type.
  bool is_fallback = false;
};
struct DeleteChildrenTask {
  std::vector<SaId> child_ids;
};
struct DeleteIkeTask {};
struct LivenessTask {
  Bytes cookie;  // The COOKIE2 of a path check, or empty.
};

using Task = std::variant<LivenessTask, SaInitTask, IntermediateTask, AuthTask, CreateChildTask,
                          RekeyIkeTask, DeleteChildrenTask, DeleteIkeTask>;

// What the local end has agreed to in its response to CREATE_CHILD_SA.
struct AcceptedChild {
  EspSuite suite;
  Spi inbound_spi = 0;
  Spi outbound_spi = 0;
  ChildSelectors selectors;
  SaId rekeyed_child_id = 0;  // Zero for an additional child.
};
struct AcceptedIkeRekey {
  IkeSuite suite;
  IkeSpi local_spi = 0;
  IkeSpi peer_spi = 0;
};

// An SA that the peer has requested, and whose keys lack the secret of its IKE_FOLLOWUP_KE.
struct IncompleteSa {
  std::variant<AcceptedChild, AcceptedIkeRekey> terms;
  KeyAgreement agreement;
  WallTime expiry_time;
};

// Where a request has gone since its IKE SA got its unverified_path. The numeric values are stored.
enum class RequestRoute : std::uint8_t {
  unrelated = 0,  // The request is older.
  unverified_path = 1,
  both_paths = 2,
};

// The next step of the check of an unverified_path. The numeric values are stored.
enum class PathCheckPhase : std::uint8_t {
  cookie = 0,
  rekey = 1,     // The peer has ignored the COOKIE2.
  response = 2,  // Any response from the path suffices.
};

struct PendingRequest {
  Task task;
  Bytes message;
  unsigned retry_count = 0;  // Earlier requests for the task that lacked a cookie or the group.
  std::vector<Bytes> later_fragments;  // If message is the first of several fragments.
  RequestRoute route = RequestRoute::unrelated;
  // The request under IkeSaKeys::alternative_material, for half of the transmissions.
  std::vector<Bytes> alternative_datagrams;
  // Not stored: a restored request is retransmitted at once and gets the full timeout.
  unsigned transmission_count = 0;
  unsigned prompted_transmission_count = 0;  // See repeat_ike_rekey().
  unsigned peer_request_count = 0;           // New ones since the third transmission.
  TimePoint timeout_time = TimePoint::min();
};

// The numeric values are stored.
enum class ReauthenticationPhase : std::uint8_t { scheduled = 0, requested = 1 };

// A successor by rekeying inherits it.
struct Reauthentication {
  ReauthenticationPhase phase = ReauthenticationPhase::scheduled;
  std::optional<WallTime> time;      // The end of the phase.
  std::optional<Duration> lifetime;  // The shortest one that has applied since the handshake.
  std::uint64_t lifetime_change_count = 0;  // Of the last Policy::FormerLifetime that was handled.
  std::optional<WallTime> notice_time;  // When to tell the peer the end of the phase `requested`.

  [[nodiscard]] bool is_requested() const { return phase == ReauthenticationPhase::requested; }
};

// See recovery.h. The numeric values are stored.
enum class RecoveryPhase : std::uint8_t {
  none = 0,
  unconfirmed = 1,
  unanswered = 2,
  answered = 3,  // Only the peer's message IDs are still in doubt.
};

struct IkeSa {
  ChainId chain_id = 0;
  Lifecycle lifecycle;
  IkeSaKeys keys;
  Path path;
  std::optional<Path> unverified_path;  // See path_check.h.
  PathCheckPhase path_check_phase = PathCheckPhase::cookie;
  std::optional<Path> announced_path;  // Of an UPDATE_SA_ADDRESSES that has not taken effect.
  unsigned announced_path_retry_count = 0;
  std::optional<Endpoint> followed_esp_source;  // Not stored. See follow_esp_source().
  bool uses_encapsulation = false;
  std::optional<WallTime> liveness_check_time;
  // The peer has answered no request yet, or leaves the pending one unanswered.
  bool is_liveness_unconfirmed = false;
  RecoveryPhase recovery_phase = RecoveryPhase::none;
  Reauthentication reauthentication;

  // The window is one request in each direction.
  MessageId next_local_message_id = 0;
  std::optional<PendingRequest> request;  // Its message ID is next_local_message_id - 1.
  MessageId next_peer_message_id = 0;
  Bytes last_response;  // Its message ID is next_peer_message_id - 1.
  std::vector<Bytes> later_response_fragments;
  bool is_last_response_for_liveness = false;
  SaId last_response_child_id = 0;  // The child that it created, which the peer may still lack.
  std::optional<IncompleteSa> incomplete_sa;

  // A rekey preserves these.
  bool uses_mobike = false;
  std::size_t max_message_size = 0;  // A larger message is fragmented. Zero means never.
  std::shared_ptr<const proto::CertificatePath> peer_certificates;  // Null without a certificate.

  SaOrigin requested_child_origin;  // Set with the nonce of each request that can create a child.

  FragmentBuffer request_fragments;
  FragmentBuffer response_fragments;

  // The end of the reauthentication's phase, or nullopt if the SA is not usable.
  [[nodiscard]] std::optional<WallTime> get_reauthentication_deadline() const {
    return lifecycle.is_usable() ? reauthentication.time : std::nullopt;
  }
  [[nodiscard]] bool awaits_recovery_answer() const {
    return recovery_phase == RecoveryPhase::unconfirmed ||
           recovery_phase == RecoveryPhase::unanswered;
  }
  // The inbound SPI of the child that the pending request creates, or zero.
  [[nodiscard]] Spi get_pending_inbound_spi() const;
  // Returns the terms of incomplete_sa if they have type T, or else null.
  template <typename T>
  [[nodiscard]] const T* find_incomplete_terms() const {
    return incomplete_sa ? std::get_if<T>(&incomplete_sa->terms) : nullptr;
  }
  // Returns the task of the pending request if it has type T, or else null.
  template <typename T>
  [[nodiscard]] T* find_task() {
    return request ? std::get_if<T>(&request->task) : nullptr;
  }
  template <typename T>
  [[nodiscard]] const T* find_task() const {
    return request ? std::get_if<T>(&request->task) : nullptr;
  }
};

// Recognizes every handshake that was ever accepted, in bounded space and without a clock. While
// the store's revision stands still, it recognizes the last 16, so that further ones can be
// accepted.
struct HandshakeHistory {
  struct Entry {
    Revision store_revision = 0;
    IkeSpi local_spi = 0;

    auto operator<=>(const Entry&) const = default;
  };

  std::vector<Entry> entries;
  Revision min_store_revision = 0;  // Above that of every evicted entry, unless it is the newest.

  [[nodiscard]] bool may_contain(const Entry& entry) const;
  void add_entry(const Entry& entry);
};

struct SessionState {
  // Each is in order of creation, but the IKE SAs of a chain are adjacent. Lists, because a step
  // adds SAs while it refers to others.
  std::list<IkeSa> ike_sas;
  std::list<ChildSa> children;
  ChildRequests child_requests;

  HandshakeHistory handshake_history;
  EvictionHistory eviction_history;  // Not stored, because a loop fills it again.
  ChildSelectors policy_selectors;   // At the latest step that changed the durable state.
  Spi last_inbound_spi = 0;
  WallTime last_step_time;

  [[nodiscard]] bool has_clock_jumped_back(WallTime wall_time) const;
  // Sets last_step_time. If the clock has jumped back, moves every timer back with it.
  void set_wall_time(WallTime wall_time);

  // Each returns null if there is no match.
  [[nodiscard]] IkeSa* find_ike_sa(IkeSpi local_spi);
  [[nodiscard]] IkeSa* find_established_ike_sa(ChainId chain_id);
  [[nodiscard]] const IkeSa* find_newest_usable_ike_sa() const;
  // Of the established ones, that of the latest handshake that answers, or else of the latest.
  [[nodiscard]] const IkeSa* find_active_ike_sa() const;
  [[nodiscard]] ChildSa* find_child(SaId child_id);
  // Finds a child by the SPI under which the peer names it. Skips deleted children.
  [[nodiscard]] ChildSa* find_child(ChainId chain_id, Spi outbound_spi);

  // Returns a PFS group of the chain's children that is not its IKE SA's, or none.
  [[nodiscard]] DhGroup find_child_group(ChainId chain_id) const;
  [[nodiscard]] std::size_t count_established_ike_sas() const;
  // Whether one more established IKE SA would delete the oldest.
  [[nodiscard]] bool is_at_ike_sa_limit() const;
  // Whether one established child of the chain contains selectors.
  [[nodiscard]] bool has_covering_child(ChainId chain_id, const ChildSelectors& selectors) const;
  // Whether a usable IKE SA of the chain awaits the response to its rekey.
  [[nodiscard]] bool has_pending_ike_rekey(ChainId chain_id) const;
};

}  // namespace ipsecgw::ike
