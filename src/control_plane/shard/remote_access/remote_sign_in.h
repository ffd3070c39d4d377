// Takes a remote user from the first IKE_AUTH request to its admission, on the controller that
// runs the handshake. Nothing is stored until the user is authenticated.
#pragma once

#include "control_plane/ike/authentication.h"
#include "control_plane/ike/sign_in.h"
#include "control_plane/radius/service.h"
#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/shard/handshake_claims.h"
#include "control_plane/shard/handshake_replication.h"
#include "control_plane/shard/limited_pool.h"
#include "control_plane/shard/remote_access/eap_relay.h"
#include "control_plane/shard/remote_access/stored_password_throttle.h"
#include "control_plane/shard/remote_access/user_directory.h"
#include "control_plane/shard/shard_telemetry.h"

namespace ipsecgw {

// Shared by all the sign-ins of one controller.
struct SignInServices {
  // An established tunnel's key exchange waits on the pool behind at most this many signatures.
  static constexpr std::size_t max_running_signature_count = 8;

  // request does not name a tunnel as the responder.
  [[nodiscard]] bool is_sign_in(const ike::AuthRequest& request) const;
  void handle_password_failure(const proto::PasswordFailure& failure);
  // Submits request, and passes its handshake to the shard of the session that admits it.
  // handle_failure gets any other outcome.
  void submit_sign_in(const proto::AdminRequest& request,
                      std::function<void(const Error&)> handle_failure);

  ControllerContext& context;
  ShardTelemetry& telemetry;
  HandshakeReplicator& replicator;
  HandshakeClaims& claims;
  AdminSubmitter submit_request;
  // Sends a message to the shard of the tunnel that it names.
  std::function<void(proto::ShardMessage)> send_to_shard;
  std::function<ike::CookieRule()> get_cookie_rule;
  UserDirectory directory{context.state};
  GatewayCredentials credentials{context};
  LimitedPool signature_pool{context.loop, max_running_signature_count};
  StoredPasswordThrottle throttle{context};
  radius::Service radius{
      context, submit_request, [this](const auto& endpoint, auto kind, auto message) {
        telemetry.get_endpoint_event_log().record_event(endpoint.vni(), endpoint.uid(), kind,
                                                        message,
                                                        /*is_authenticated=*/true);
      }};
  CallbackScope scope;
};

class RemoteSignIn {
 public:
  // datagram arrived at frontend_group. It is a valid first request, unless handshake has that.
  // handshake must outlive this object.
  RemoteSignIn(SignInServices& services, ReplicatedHandshake& handshake,
               const proto::IkeDatagram& datagram, std::string frontend_group);

  // For each whole IKE_AUTH request, the first included.
  void handle_request(const proto::IkeDatagram& datagram);
  [[nodiscard]] bool is_authenticated() const { return exchange_.is_authenticated(); }
  [[nodiscard]] bool is_refused() const { return exchange_.is_refused(); }

 private:
  using Failure = ike::SignInFailure;
  // A retransmission repeats an operation that is idle because the store did not answer.
  enum class Progress : std::uint8_t { idle, running, finished };

  struct FirstRound {
    ike::CertificateVerdict verdict;
    ike::Payloads local_authentication;
  };

  void continue_sign_in();
  [[nodiscard]] Expected<void, Failure> replay_requests();

  void synchronize_mirror();
  [[nodiscard]] Expected<void, Failure> start_first_round();
  [[nodiscard]] Expected<void, Failure> finish_first_round(FirstRound round);

  [[nodiscard]] Expected<void, Failure> select_endpoint(const proto::RemoteEndpointRecord* endpoint,
                                                        std::string_view claimed_name);
  [[nodiscard]] Expected<void, Failure> select_user(const proto::UserRecord* user,
                                                    std::string_view claimed_name);
  [[nodiscard]] Expected<SecretBytes, Failure> find_password(const std::string& identity);
  [[nodiscard]] Expected<void, Failure> check_throttle(const std::string& identity,
                                                       std::uint64_t user_uid);
  void report_password_failure();

  // Returns whether the EAP conversation goes to the endpoint's RADIUS server.
  [[nodiscard]] bool start_relay(const std::string& identity);
  [[nodiscard]] Expected<void, Failure> send_radius_request();
  void handle_radius_reply(const Expected<radius::Reply>& reply);
  [[nodiscard]] Expected<void, Failure> apply_radius_reply(const radius::Reply& reply);

  [[nodiscard]] Expected<void, Failure> request_session();
  void handle_refusal(const Error& error);

  void report_failure(const Failure& failure);
  // Refuses the sign-in if status is an error.
  void refuse_on_failure(const Expected<void, Failure>& status);
  // The backup gets each request that the client will not repeat before the response leaves.
  void replicate_and_respond();
  void send_response();

  SignInServices& services_;
  ReplicatedHandshake& handshake_;
  bool needs_replay_;  // handshake_ has requests that only its origin has processed.
  ike::SignIn exchange_;
  const std::string frontend_group_;
  // It received the IKE_SA_INIT response, so unlike the source of a later request it is not forged.
  const IpAddress source_address_;
  proto::IkeDatagram latest_request_;
  Progress synchronization_ = Progress::idle;

  std::optional<proto::RemoteEndpointRecord> endpoint_;
  std::optional<PasswordAttempt> password_attempt_;  // Set once the throttle has allowed it.
  std::optional<EapRelay> relay_;
  bool awaits_radius_reply_ = false;
  proto::AdminRequest admission_request_;  // Completed as the sign-in proceeds.
  CallbackScope scope_;
};

}  // namespace ipsecgw
