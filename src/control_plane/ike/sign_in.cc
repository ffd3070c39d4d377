#include "control_plane/ike/sign_in.h"

#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/fragmentation.h"
#include "control_plane/ike/ppk.h"

namespace ipsecgw::ike {

SignIn::SignIn(HalfOpenSa half_open_sa, AuthRequest first_request, ByteSpan first_message,
               Bytes eap_challenge, RandomSource& random)
    : half_open_sa_(std::move(half_open_sa)),
      first_request_(std::move(first_request)),
      random_(random),
      message_id_(half_open_sa_.get_keys().get_auth_message_id()),
      eap_(std::move(eap_challenge)) {
  select_auth_without_ppk(first_request_.payloads);  // An endpoint has no PPK.
  result_.set_first_request(copy_to_string(first_message));
}

void SignIn::start_eap(Payloads local_authentication) {
  stage_ = Stage::eap;
  responder_id_body_ = local_authentication.responder_id_body;
  // Native clients put their own address in IDi, so it cannot serve as the EAP identity.
  local_authentication.eap_body = eap_.make_identity_request();
  set_response(local_authentication);
}

void SignIn::accept_certificate(const Payloads& local_authentication, proto::CertificatePath path) {
  *result_.mutable_peer_certificates() = std::move(path);
  set_authenticated(local_authentication);
}

Expected<bool, SignInFailure> SignIn::handle_request(ByteSpan message,
                                                     const PasswordLookup& find_password,
                                                     const CookieRule& cookie_rule) {
  const Expected<Header> header = parse_header(message);
  if (!header || header->exchange_type != ExchangeType::ike_auth || header->is_response) {
    return false;
  }
  const Expected<PayloadChain> chain = decrypt_message(half_open_sa_.get_keys(), message);
  if (!chain) return false;
  if (header->message_id == message_id_) return true;
  if (header->message_id != message_id_ + 1 || stage_ != Stage::eap || !relayed_packet_.empty()) {
    return false;
  }
  ++message_id_;
  Negotiated<Payloads> request = parse_payloads(*chain);
  if (!request) {
    stage_ = Stage::refused;
    set_response({.notifies = {request.error().notify}});
    return make_unexpected(SignInFailure{"eap_failed", request.error().to_string()});
  }
  select_auth_without_ppk(*request);
  RETURN_IF_ERROR(continue_eap(*request, find_password, cookie_rule));
  return true;
}

void SignIn::refuse_request(NotifyType cause) {
  Payloads response{.notifies = {{cause}}};
  if (cause != NotifyType::authentication_failed) {
    response.notifies.push_back({NotifyType::authentication_failed});
  }
  if (!relayed_packet_.empty()) {
    response = {.eap_body = make_eap_failure_packet(std::exchange(relayed_packet_, {}))};
  }
  stage_ = Stage::refused;
  set_response(response);
}

void SignIn::answer_relayed_packet(Bytes eap_packet, SecretBytes master_session_key) {
  relayed_packet_.clear();
  master_session_key_ = std::move(master_session_key);
  set_response({.eap_body = std::move(eap_packet)});
}

Expected<void, SignInFailure> SignIn::continue_eap(const Payloads& request,
                                                   const PasswordLookup& find_password,
                                                   const CookieRule& cookie_rule) {
  if (master_session_key_.empty()) {
    if (!is_relayed_ && relay_selector_) {
      const std::optional<std::string> identity = eap_.read_identity(request.eap_body);
      is_relayed_ = identity && relay_selector_(*identity);
    }
    if (is_relayed_) return hold_relayed_packet(request.eap_body);
    const auto packet = eap_.handle_response(request.eap_body, find_password);
    if (eap_.has_succeeded()) master_session_key_ = eap_.get_master_session_key();
    set_response({.eap_body = packet ? *packet : eap_.make_failure_packet()});
    if (packet) return {};
    stage_ = Stage::refused;
    return make_unexpected(packet.error());
  }
  if (!verify_eap_auth(request.auth_body, cookie_rule)) {
    refuse_request(NotifyType::authentication_failed);
    if (const auto use = check_ppk_use(/*has_ppk=*/false, request); !use) {
      return make_unexpected(SignInFailure{use.error().event_kind, use.error().message});
    }
    return make_unexpected(
        SignInFailure{"eap_failed", "the client's AUTH payload does not match the key from EAP"});
  }
  set_authenticated({.auth_body = copy_to_bytes(compute_eap_auth(
                         half_open_sa_.get_transcript(), Role::responder, responder_id_body_))});
  return {};
}

Expected<void, SignInFailure> SignIn::hold_relayed_packet(const Bytes& packet) {
  if (!is_eap_response(packet)) {
    refuse_request(NotifyType::authentication_failed);
    return make_unexpected(SignInFailure{"eap_failed", "the client sent no whole EAP Response"});
  }
  relayed_packet_ = packet;
  response_.clear();
  return {};
}

bool SignIn::verify_eap_auth(ByteSpan auth_body, const CookieRule& cookie_rule) const {
  Transcript transcript = half_open_sa_.get_transcript();
  const auto is_signed = [&](const Bytes& request) {
    transcript.request = request;
    return crypto::are_equal_in_constant_time(
        auth_body,
        compute_eap_auth(transcript, Role::initiator, first_request_.payloads.initiator_id_body));
  };
  return is_signed(half_open_sa_.get_transcript().request) ||
         std::ranges::any_of(half_open_sa_.list_alternative_requests(cookie_rule), is_signed);
}

SecretBytes SignIn::compute_eap_auth(const Transcript& transcript, Role signer,
                                     ByteSpan id_body) const {
  return compute_psk_auth(half_open_sa_.get_keys(), transcript, signer, id_body,
                          master_session_key_);
}

void SignIn::set_response(const Payloads& payloads) {
  const IkeSaKeys& keys = half_open_sa_.get_keys();
  const Header header =
      make_header(keys, ExchangeType::ike_auth, message_id_, /*is_response=*/true);
  response_ = encrypt_fragments(keys, header, payloads, half_open_sa_.get_max_message_size(),
                                iv_allocator_, random_)
                  .take_datagrams();
}

void SignIn::set_authenticated(const Payloads& last_response) {
  const PayloadChain chain = encode_payloads(last_response, ExchangeType::ike_auth);
  result_.set_first_response_payload_type(static_cast<std::uint32_t>(chain.first_type));
  result_.set_response_payloads(copy_to_string(chain.bytes));
  stage_ = Stage::authenticated;
  response_.clear();
}

}  // namespace ipsecgw::ike
