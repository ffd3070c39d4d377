// The inputs and outputs that all steps of a Session share.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/ike/policy.h"
#include "shared/common/identifiers.h"
#include "shared/common/random.h"
#include "shared/common/tenure.h"
#include "shared/common/time.h"

namespace ipsecgw::ike {

// Allocates the AEAD IVs of IKE messages, consecutively from a random 64-bit value. Nothing stored
// contributes to them, so no restart or rollback repeats one: two allocators that each give n IVs
// to one key overlap with a probability below n / 2^63. Thread-safe.
class IvAllocator {
 public:
  explicit IvAllocator(RandomSource& random) : next_iv_(random.generate_integer<std::uint64_t>()) {}

  [[nodiscard]] std::uint64_t allocate_iv() { return next_iv_++; }

 private:
  std::atomic<std::uint64_t> next_iv_;
};

struct StepContext {
  const Policy& policy;
  TimePoint current_time;
  WallTime wall_time;  // SAs age by it.
  RandomSource& random;
  IvAllocator& iv_allocator;
  WallTime system_time = wall_time;  // Certificates expire by it.
  // For each child whose local nonce this step chooses, or whose half-open SA it accepts.
  SaOrigin child_origin;
};

enum class Side : std::uint8_t { local, peer };

// A rekey is one event: the later deletion of the SA that it replaced is not reported.
enum class EventKind : std::uint8_t {
  ike_sa_established,
  ike_sa_rekeyed,
  ike_sa_deleted,
  child_created,
  child_rekeyed,
  child_deleted,
  peer_endpoint_changed,
  authentication_failed,
  authentication_expired,
  negotiation_failed,  // An exchange created no SA.
  rekey_postponed,     // TEMPORARY_FAILURE, which is normal when exchanges cross.
  peer_unresponsive,   // A request timed out, and its IKE SA is removed.
  message_dropped,     // Anybody can cause this one, so count it rather than log it.
};

[[nodiscard]] std::string_view to_string(EventKind kind);

struct Event {
  EventKind kind;
  Side initiator;          // The end that started the exchange.
  SaId child_id = 0;       // The child that was created or deleted, or zero.
  std::string reason;      // One line for the tunnel's administrator, without secrets.
  std::string_view cause;  // A string literal that is more specific than kind, or empty.
};

struct Effects {
  // They may leave only when this step and all earlier steps with must_store are stored.
  std::vector<Datagram> datagrams;
  std::vector<Event> events;
  // The durable state changed. If false, only get_next_deadline() can have a new result. It is
  // false for retransmissions in either direction and for the peer's liveness checks.
  bool must_store = false;
  // The datagrams make the peer start or stop using a child. They may leave only when ESP has
  // installed get_children() and get_pending_inbound_spis(). Also set for their retransmissions.
  bool must_install = false;
  // The device that gets all outbound packets has sent a request that is no retransmission.
  bool has_new_peer_request = false;
  std::optional<Endpoint> response_source;  // Set if the peer has answered a pending request.
};

}  // namespace ipsecgw::ike
