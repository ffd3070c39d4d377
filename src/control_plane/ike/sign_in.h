// The responder's IKE_AUTH exchanges with a remote user, up to the last response (RFC 7296,
// sections 2.16 and 2.19). The user has no tunnel yet, so they run beside the half-open SA.
#pragma once

#include "control_plane/ike/eap_authenticator.h"
#include "control_plane/ike/half_open_sa.h"
#include "control_plane/ike/step.h"
#include "proto/ike.pb.h"

namespace ipsecgw::ike {

// After each call, send get_response(). Once is_authenticated(), either call refuse_request(), or
// pass get_result() and the latest request to Session::accept_sign_in().
class SignIn {
 public:
  // first_request is half_open_sa.read_auth_request(first_message).
  SignIn(HalfOpenSa half_open_sa, AuthRequest first_request, ByteSpan first_message,
         Bytes eap_challenge, RandomSource& random);

  [[nodiscard]] const HalfOpenSa& get_half_open_sa() const { return half_open_sa_; }
  [[nodiscard]] const AuthRequest& get_first_request() const { return first_request_; }
  [[nodiscard]] bool uses_eap() const { return first_request_.payloads.auth_body.empty(); }

  // One of these two continues from the first request. local_authentication is the output of
  // add_local_authentication().
  void start_eap(Payloads local_authentication);
  void accept_certificate(const Payloads& local_authentication, proto::CertificatePath path);

  // selector gets the EAP identity. If it returns true, the caller answers every EAP response, from
  // that one on: get_relayed_packet() has it until answer_relayed_packet() or refuse_request().
  void set_relay_selector(std::function<bool(const std::string& identity)> selector) {
    relay_selector_ = std::move(selector);
  }
  [[nodiscard]] const Bytes& get_relayed_packet() const { return relayed_packet_; }
  // master_session_key is empty unless eap_packet is EAP Success.
  void answer_relayed_packet(Bytes eap_packet, SecretBytes master_session_key);

  // Returns false if message is neither the latest request again nor the next one. After an error,
  // the response is the refusal.
  [[nodiscard]] Expected<bool, SignInFailure> handle_request(ByteSpan message,
                                                             const PasswordLookup& find_password,
                                                             const CookieRule& cookie_rule);
  // Answers the latest request with AUTHENTICATION_FAILED, after cause if that differs. A relayed
  // packet gets EAP Failure instead.
  void refuse_request(NotifyType cause);

  // The datagrams that answer the latest request. Empty while it has no answer.
  [[nodiscard]] const std::vector<Bytes>& get_response() const { return response_; }
  [[nodiscard]] bool is_running_eap() const { return stage_ == Stage::eap; }
  [[nodiscard]] MessageId get_message_id() const { return message_id_; }
  [[nodiscard]] bool is_authenticated() const { return stage_ == Stage::authenticated; }
  [[nodiscard]] bool is_refused() const { return stage_ == Stage::refused; }
  [[nodiscard]] const proto::ike::CompletedSignIn& get_result() const { return result_; }

 private:
  enum class Stage : std::uint8_t { first_request, eap, authenticated, refused };

  [[nodiscard]] Expected<void, SignInFailure> continue_eap(const Payloads& request,
                                                           const PasswordLookup& find_password,
                                                           const CookieRule& cookie_rule);
  [[nodiscard]] Expected<void, SignInFailure> hold_relayed_packet(const Bytes& packet);
  [[nodiscard]] bool verify_eap_auth(ByteSpan auth_body, const CookieRule& cookie_rule) const;
  [[nodiscard]] SecretBytes compute_eap_auth(const Transcript& transcript, Role signer,
                                             ByteSpan id_body) const;
  void set_response(const Payloads& payloads);
  void set_authenticated(const Payloads& last_response);

  HalfOpenSa half_open_sa_;
  AuthRequest first_request_;
  RandomSource& random_;
  IvAllocator iv_allocator_{random_};

  Stage stage_ = Stage::first_request;
  MessageId message_id_;  // Of the latest request.
  std::vector<Bytes> response_;
  EapAuthenticator eap_;
  std::function<bool(const std::string&)> relay_selector_;
  bool is_relayed_ = false;
  Bytes relayed_packet_;
  SecretBytes master_session_key_;  // Empty until EAP has succeeded.
  Bytes responder_id_body_;
  proto::ike::CompletedSignIn result_;
};

}  // namespace ipsecgw::ike
