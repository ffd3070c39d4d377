// Takes a remote user from the first IKE_AUTH request to an admitted tunnel, on the controller that
// runs the handshake. Nothing is stored until the user is authenticated.
#pragma once

#include "control_plane/ike/authentication.h"
#include "control_plane/ike/sign_in.h"
#include "control_plane/shard/admin_submitter.h"
#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/shard/handshake_claims.h"
#include "control_plane/shard/handshake_replication.h"
#include "control_plane/shard/limited_pool.h"
#include "control_plane/shard/shard_telemetry.h"
#include "control_plane/shard/stored_password_throttle.h"
#include "control_plane/shard/user_directory.h"

namespace ipsecgw {

// Shared by all the sign-ins of one controller.
struct SignInServices {
  // An established tunnel's key exchange waits on the pool behind at most this many signatures.
  static constexpr std::size_t max_running_signature_count = 8;

  // request does not name a tunnel as the responder.
  [[nodiscard]] bool is_sign_in(const ike::AuthRequest& request) const;
  void handle_password_failure(const proto::PasswordFailure& failure);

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
};

class RemoteSignIn {
 public:
  // datagram arrived at frontend_group. It is a valid first request, unless handshake has that.
  // handshake must outlive this object.
  RemoteSignIn(SignInServices& services, ReplicatedHandshake& handshake,
               const proto::IkeDatagram& datagram, std::string frontend_group);

  // For each whole IKE_AUTH request, the first included.
  void handle_request(const proto::IkeDatagram& datagram);
  // Whether the client is authenticated, and the scheduler has left a request for it undecided.
  [[nodiscard]] bool has_admission_timed_out() const { return has_admission_timed_out_; }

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
  void report_password_failure();

  [[nodiscard]] Expected<void, Failure> request_tunnel();
  void handle_admission(const Expected<void>& outcome);
  [[nodiscard]] bool has_live_session() const;
  void refuse_if_session_ended();
  void hand_over_to_shard();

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
  Progress admission_ = Progress::idle;
  bool has_admission_timed_out_ = false;
  bool awaits_predecessor_ = false;
  bool renews_session_ = false;  // admission_request_ names a session that existed before.
  // The scheduler has created the session in time. Any other may end without a reason to refuse.
  bool has_new_session_ = false;

  std::optional<proto::RemoteEndpointRecord> endpoint_;
  std::optional<PasswordAttempt> password_attempt_;  // Set once the throttle has allowed it.
  proto::AdminRequest admission_request_;            // Completed as the sign-in proceeds.
  Timer predecessor_timer_{services_.context.loop};
  CallbackScope scope_;
};

}  // namespace ipsecgw
