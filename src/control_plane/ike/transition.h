// One step of a Session in progress: its state, inputs and effects, and the operations that all
// exchanges share. Internal to the ike module.
#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/session_state.h"
#include "control_plane/ike/step.h"

namespace ipsecgw::ike {

struct Transition {
  Transition(SessionState& state, const StepContext& context);

  void report_event(EventKind kind, Side initiator, std::string reason, SaId child_id = 0);
  void report_failure(Side initiator, const Failure& failure);

  // Each makes a request pending on sa, which has none, and transmits it.
  void send_request(IkeSa& sa, PendingRequest request);
  void send_encrypted_request(IkeSa& sa, ExchangeType exchange_type, const Payloads& payloads,
                              Task task, unsigned retry_count = 0);
  // Transmits the pending request of sa and sets its timeout.
  void transmit_request(IkeSa& sa);
  void transmit_request_on_path(const IkeSa& sa, const Path& path);

  // Answers the peer's request with message_id, and keeps the response for retransmission.
  void send_response(IkeSa& sa, ExchangeType exchange_type, MessageId message_id,
                     const Payloads& payloads, const Path& path);
  void store_response(IkeSa& sa, ExchangeType exchange_type, MessageId message_id,
                      const Payloads& payloads) const;
  void transmit_last_response(const IkeSa& sa, const Path& path);
  // Clears sa.last_response_child_id, whose child ends, and deletes the child that it replaced.
  void release_last_response_child(IkeSa& sa);

  // Adds an established IKE SA, after the others of its chain.
  IkeSa& add_ike_sa(ChainId chain_id, IkeSaKeys keys, const Path& path, bool uses_encapsulation);
  void restart_liveness_timer(IkeSa& sa) const;

  // Returns the lifecycle of an SA that is established now.
  [[nodiscard]] Lifecycle start_lifecycle(std::optional<Duration> lifetime) const;
  void mark_replaced(Lifecycle& lifecycle) const;
  void mark_lingering(Lifecycle& lifecycle, Duration linger_time) const;
  [[nodiscard]] WallTime choose_retry_time(const Failure& failure) const;
  // Schedules the next attempt after a failed rekey, or returns false if the SA has expired.
  [[nodiscard]] bool reschedule_rekey(Lifecycle& lifecycle, const Failure& failure) const;

  // Lets child carry outbound packets.
  void confirm_child(ChildSa& child);
  // Each reports the deletion if the SA is established, and makes its DELETE due.
  void begin_deletion(IkeSa& sa, std::string reason);
  void begin_deletion(ChildSa& child, std::string reason);
  // Reports failure and deletes sa.
  void reject_malformed_response(IkeSa& sa, const Failure& failure);

  SessionState& state;
  const StepContext& context;
  const Policy& policy;
  Effects effects;
};

}  // namespace ipsecgw::ike
