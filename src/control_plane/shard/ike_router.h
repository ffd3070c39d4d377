// Brings each IKE message from the controller that a front end chose to its tunnel's shard.
#pragma once

#include "control_plane/ike/handshake_reassembler.h"
#include "control_plane/ike/ikev1_message.h"
#include "control_plane/shard/half_open_table.h"
#include "control_plane/shard/remote_access/remote_sign_in.h"
#include "control_plane/shard/tunnel_directory.h"
#include "control_plane/shard/unknown_spi_responder.h"

namespace ipsecgw {

// Mirrors lag by different amounts, so a message can name an SPI, a tunnel or a shard that this
// controller does not know yet. It is then tried again for a short time, because a peer waits
// seconds before it retransmits.
class IkeRouter {
 public:
  static constexpr std::size_t max_deferred_count = 1'024;
  // The delay doubles with each attempt.
  static constexpr Duration min_retry_delay = 5ms;
  static constexpr Duration max_retry_delay = 320ms;

  // Gives the message to its tunnel. Returns false if that does not run on this controller.
  using LocalHandler = std::function<bool(const proto::ShardMessage&)>;

  IkeRouter(ControllerContext& context, ShardTelemetry& telemetry, LocalHandler local_handler,
            AdminSubmitter submit_request);

  void handle_datagram(const proto::IkeDatagram& datagram);
  // Never forwards the message again, so controllers that disagree on a shard cannot loop it.
  void handle_shard_message(const proto::ShardMessage& message);
  [[nodiscard]] radius::Service& get_radius() { return sign_in_services_.radius; }
  [[nodiscard]] std::size_t count_radius_sign_ins() const {
    return sign_in_services_.radius.count_access_requests();
  }

  [[nodiscard]] std::size_t get_half_open_count() const { return half_open_.get_entry_count(); }
  [[nodiscard]] std::size_t get_copy_count() const { return half_open_.get_copy_count(); }

 private:
  // The device has named no tunnel yet, so each records an event for those that may be its own.
  void refuse_ikev1_message(const proto::IkeDatagram& datagram, ike::Ikev1Message message);
  void record_unimplemented_proposal(const Endpoint& peer);
  void record_events(const CandidateTunnels& tunnels, std::string_view kind,
                     std::string_view message);

  // Does nothing unless this controller holds the unstored handshake of datagram.
  void continue_handshake(const proto::IkeDatagram& datagram);

  // Each returns false if a later revision of the mirror may give the datagram a destination.
  [[nodiscard]] bool route_datagram(ike::IkeSpi local_spi, const proto::IkeDatagram& datagram);
  [[nodiscard]] bool route_handshake_request(Handshake& handshake,
                                             const proto::IkeDatagram& datagram);
  [[nodiscard]] bool route_auth_request(Handshake& handshake, const proto::IkeDatagram& datagram);
  [[nodiscard]] bool forward_datagram(const TunnelReference& tunnel,
                                      const proto::IkeDatagram& datagram, Handshake* handshake);
  bool send_to_shard(proto::ShardMessage body);

  // Returns false, and sends nothing, if the request's credentials are to be checked.
  [[nodiscard]] bool refuse_invalid_request(Handshake& handshake,
                                            const proto::IkeDatagram& datagram);
  // Sets handshake.tunnel or handshake.failure_response, now or when the request is handled again.
  void authenticate_request(Handshake& handshake, const ike::AuthRequest& request,
                            const proto::IkeDatagram& datagram, const std::string& frontend_group);
  // Gives the transcript the next request that the peer may have signed. Returns false after the
  // last.
  [[nodiscard]] bool select_alternative_request(Handshake& handshake);
  void handle_intermediate_request(Handshake& handshake, const proto::IkeDatagram& datagram);
  void handle_fragment(Handshake& handshake, proto::IkeDatagram datagram);
  void handle_authentication_failure(Handshake& handshake, const proto::IkeDatagram& datagram,
                                     const std::string& message,
                                     const std::vector<AuthenticationFailure>& tenant_failures);
  void record_authentication_failure(Handshake& handshake, const proto::IkeDatagram& datagram,
                                     const std::string& message,
                                     const std::vector<AuthenticationFailure>& tenant_failures);
  // Whether a controller that may have confirmed a change is neither this one nor reports to it.
  [[nodiscard]] bool is_any_controller_absent() const;
  void defer_attempt(std::function<bool()> attempt, Duration delay);

  ControllerContext& context_;
  ShardTelemetry& telemetry_;
  LocalHandler local_handler_;
  TunnelDirectory directory_;
  HandshakeReplicator replicator_{context_};
  HandshakeClaims claims_{context_, telemetry_, replicator_};
  SignInServices sign_in_services_;
  HalfOpenTable half_open_;
  ike::HandshakeReassembler reassembler_;
  Timer reassembly_timer_{context_.loop};
  CredentialChecker credential_checker_{context_};
  UnknownSpiResponder unknown_spi_responder_{context_, directory_};
  std::size_t deferred_count_ = 0;
  CallbackScope scope_;
};

}  // namespace ipsecgw
