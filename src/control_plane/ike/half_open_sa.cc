#include "control_plane/ike/half_open_sa.h"

#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/fragmentation.h"
#include "control_plane/ike/intermediate.h"
#include "control_plane/ike/key_agreement.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/nat_detection.h"
#include "control_plane/ike/ppk.h"
#include "control_plane/ike/signature_auth.h"
#include "control_plane/ike/step.h"

namespace ipsecgw::ike {
namespace {

using Cause = SaInitRefusal::Cause;

constexpr Duration cookie_period = 1min;

Bytes compute_cookie(ByteSpan secret, WallTime wall_time, const SaInitRequest& request) {
  constexpr std::size_t cookie_size = 16;
  const IpAddress& address = request.datagram.path.remote.address;
  WireWriter writer;
  writer.write_integer<std::uint64_t>(wall_time.time_since_epoch() / cookie_period);
  writer.write_integer<IkeSpi>(request.initiator_spi);
  writer.write_integer<std::uint8_t>(address.get_family());
  const SecretBytes mac =
      crypto::compute_hmac(crypto::HashAlgorithm::sha256, secret,
                           {writer.take_output(), address.get_bytes(), request.payloads.nonce});
  return copy_to_bytes(ByteSpan(mac).first(cookie_size));
}

// The previous period's cookie is refused too. Its sender may already have been sent the current
// one, for a retransmission, and would then sign a later request than the one that was accepted.
Negotiated<void> check_cookie(const CookieRule& rule, const SaInitRequest& request) {
  Bytes cookie = compute_cookie(rule.secret, rule.wall_time, request);
  const Notify* received = request.payloads.find_notify(NotifyType::cookie);
  if (received != nullptr && crypto::are_equal_in_constant_time(received->data, cookie)) return {};
  return make_unexpected(
      Failure{{NotifyType::cookie, std::move(cookie)}, "the request has no valid cookie"});
}

Negotiated<SaInitRequest> check_sa_init(const Header& header, const Datagram& datagram,
                                        const IkePolicy& policy,
                                        const std::optional<CookieRule>& cookie_rule) {
  if (!header.is_sa_init_request() || !header.is_from_initiator || header.initiator_spi == 0 ||
      header.responder_spi != 0 || header.message_id != 0) {
    return make_failure(NotifyType::invalid_syntax,
                        "the header is not that of an IKE_SA_INIT request");
  }
  SaInitRequest request{.datagram = datagram,
                        .initiator_spi = header.initiator_spi,
                        .forces_encapsulation = policy.forces_encapsulation};
  ASSIGN_OR_RETURN(request.payloads, parse_plain_message(datagram.payload));
  const Payloads& payloads = request.payloads;
  if (payloads.proposals.empty() || payloads.nonce.empty() ||
      payloads.key_exchange.group == DhGroup::none) {
    return make_failure(NotifyType::invalid_syntax, "the SA, KE or nonce payload is missing");
  }
  if (cookie_rule) RETURN_IF_ERROR(check_cookie(*cookie_rule, request));
  ASSIGN_OR_RETURN(request.selection,
                   select_sa_init_proposal(policy, payloads, payloads.key_exchange.group));
  ASSIGN_OR_RETURN(
      request.uses_encapsulation,
      negotiate_encapsulation(header, datagram.path, payloads, policy.forces_encapsulation));
  return request;
}

Cause get_cause(NotifyType type) {
  switch (type) {
    case NotifyType::cookie:
      return Cause::cookie_required;
    case NotifyType::invalid_ke_payload:
      return Cause::other_group_required;
    case NotifyType::no_proposal_chosen:
      return Cause::no_proposal;
    default:
      return Cause::malformed;
  }
}

Bytes encode_sa_init_response(const SaInitRequest& request, const IkeSaKeys& keys,
                              const KeyShare& share) {
  const Header header = make_header(keys, ExchangeType::ike_sa_init, 0, /*is_response=*/true);
  Payloads response{.proposals = {request.selection.proposal}};
  response.proposals.front().spi = 0;
  share.add_to_payloads(response);
  if (has_nat_notifies(request.payloads)) {
    response.notifies =
        make_nat_notifies(header, request.datagram.path, request.forces_encapsulation);
  }
  if (negotiate_max_message_size(request.payloads) != 0) {
    response.notifies.push_back({NotifyType::fragmentation_supported});
  }
  if (request.payloads.find_notify(NotifyType::signature_hash_algorithms) != nullptr) {
    response.notifies.push_back(make_signature_hash_notify());
  }
  if (keys.suite.kem != Kem::none) {
    response.notifies.push_back({NotifyType::intermediate_exchange_supported});
  }
  // The tunnel is unknown. If it has no PPK, a peer for which that is optional sends NO_PPK_AUTH.
  if (request.payloads.find_notify(NotifyType::use_ppk) != nullptr) {
    response.notifies.push_back({NotifyType::use_ppk});
  }
  response.notifies.push_back({NotifyType::childless_ikev2_supported});
  // The tenant is unknown, so the request names no authority (RFC 4945, section 3.2.7.2).
  response.certificate_request.emplace();
  return encode_plain_message(header, response);
}

Expected<PayloadChain> decrypt_request(const IkeSaKeys& keys, ExchangeType exchange_type,
                                       MessageId message_id, ByteSpan message) {
  ASSIGN_OR_RETURN(const Header header, parse_header(message));
  if (header.exchange_type != exchange_type || header.is_response ||
      header.message_id != message_id) {
    return make_error(ErrorCode::invalid_argument, "the header is not that of an {} request",
                      exchange_type == ExchangeType::ike_auth ? "IKE_AUTH" : "IKE_INTERMEDIATE");
  }
  return decrypt_message(keys, message);
}

Negotiated<Payloads> parse_auth_payloads(const PayloadChain& chain) {
  Negotiated<Payloads> payloads = parse_payloads(chain);
  if (payloads && payloads->initiator_id_body.empty()) {
    return make_failure(NotifyType::invalid_syntax, "the IDi payload is missing");
  }
  return payloads;
}

}  // namespace

Expected<SaInitRequest, SaInitRefusal> screen_sa_init(
    const Datagram& datagram, const IkePolicy& policy,
    const std::optional<CookieRule>& cookie_rule) {
  const auto header = parse_header(datagram.payload);
  if (!header) {
    return make_unexpected(
        SaInitRefusal{Cause::malformed, std::nullopt, header.error().to_string()});
  }
  auto request = check_sa_init(*header, datagram, policy, cookie_rule);
  if (request) return std::move(*request);

  const Notify& notify = request.error().notify;
  SaInitRefusal refusal{get_cause(notify.type), std::nullopt, request.error().to_string()};
  // INVALID_SYNTAX may be sent only in an encrypted message (RFC 7296, section 3.10.1).
  if (notify.type != NotifyType::invalid_syntax) {
    const Header response_header{.initiator_spi = header->initiator_spi, .is_response = true};
    refusal.response = {datagram.path,
                        encode_plain_message(response_header, {.notifies = {notify}})};
  }
  return make_unexpected(std::move(refusal));
}

Expected<HalfOpenSa> HalfOpenSa::create(SaInitRequest request, Revision store_revision,
                                        RandomSource& random) {
  const KeyShare share = KeyShare::generate(request.selection.suite.group, random);
  auto agreement = agree_on_keys(share, Role::responder, request.payloads);
  if (!agreement) return make_error(ErrorCode::invalid_argument, "{}", agreement.error().reason);

  HalfOpenSa sa;
  sa.keys_ = {.local_role = Role::responder,
              .initiator_spi = request.initiator_spi,
              .responder_spi = generate_nonzero_id(random),
              .suite = request.selection.suite};
  sa.keys_.derive_material(agreement->shared_secret, agreement->nonces, nullptr);
  sa.transcript_.response = encode_sa_init_response(request, sa.keys_, share);
  sa.transcript_.request = std::move(request.datagram.payload);
  sa.transcript_.nonces = std::move(agreement->nonces);
  sa.sa_init_path_ = request.datagram.path;
  sa.store_revision_ = store_revision;
  sa.uses_encapsulation_ = request.uses_encapsulation;
  sa.max_message_size_ = negotiate_max_message_size(request.payloads);
  return sa;
}

void HalfOpenSa::adapt_to_fragment(ByteSpan authenticated_fragment) {
  adapt_max_message_size(authenticated_fragment, max_message_size_);
}

std::vector<Bytes> HalfOpenSa::list_alternative_requests(const CookieRule& rule) const {
  constexpr std::size_t next_payload_offset = 16;
  constexpr std::size_t length_offset = 24;
  const Bytes& original = transcript_.request;
  const Header header = parse_header(original).value();
  const SaInitRequest request{.datagram = {sa_init_path_},
                              .initiator_spi = header.initiator_spi,
                              .payloads = parse_plain_message(original).value()};
  // A cookie comes first, and the other payloads are unchanged (RFC 7296, section 2.6).
  std::uint8_t first_type = original[next_payload_offset];
  ByteSpan other_payloads = ByteSpan(original).subspan(Header::size);
  if (request.payloads.find_notify(NotifyType::cookie) != nullptr) {
    first_type = other_payloads[0];
    other_payloads = other_payloads.subspan(read_big_endian<std::uint16_t>(&other_payloads[2]));
  }
  std::vector<Bytes> requests;
  for (const int period_offset : {0, -1, 1}) {
    const WallTime wall_time = rule.wall_time + period_offset * cookie_period;
    Bytes message = encode_plain_message(
        header,
        {.notifies = {{NotifyType::cookie, compute_cookie(rule.secret, wall_time, request)}}});
    message[Header::size] = first_type;
    std::ranges::copy(other_payloads, std::back_inserter(message));
    write_big_endian(&message[length_offset], static_cast<std::uint32_t>(message.size()));
    // The first payload of a request with a misplaced cookie may be one that it needs.
    const auto payloads = parse_plain_message(message);
    if (message != original && payloads && payloads->proposals == request.payloads.proposals) {
      requests.push_back(std::move(message));
    }
  }
  return requests;
}

bool HalfOpenSa::is_retransmitted_request(ByteSpan message) const {
  return std::ranges::equal(message, transcript_.request);
}

Expected<void> HalfOpenSa::answer_intermediate(ByteSpan message, RandomSource& random) {
  constexpr ExchangeType exchange_type = ExchangeType::ike_intermediate;
  ASSIGN_OR_RETURN(const PayloadChain request,
                   decrypt_request(keys_, exchange_type, intermediate_message_id, message));
  Payloads response;
  const auto secret = parse_payloads(request).and_then([&](const Payloads& payloads) {
    return answer_kem_exchange(keys_.suite.kem, payloads, random, response);
  });
  if (!secret) response.notifies = {secret.error().notify};
  IvAllocator iv_allocator(random);
  const Header header =
      make_header(keys_, exchange_type, intermediate_message_id, /*is_response=*/true);
  intermediate_response_ =
      encrypt_fragments(keys_, header, response, max_message_size_, iv_allocator, random)
          .take_datagrams();
  intermediate_material_ = keys_.material;
  if (!secret) return make_error(ErrorCode::invalid_argument, "{}", secret.error().to_string());
  complete_intermediate_exchange(request, encode_payloads(response, exchange_type), *secret, keys_,
                                 transcript_);
  return {};
}

bool HalfOpenSa::is_retransmitted_intermediate(ByteSpan message) const {
  const auto fragment = find_fragment_position(message);
  if (intermediate_response_.empty() || (fragment && fragment->number != 1)) return false;
  IkeSaKeys keys = keys_;
  keys.material = intermediate_material_;
  return decrypt_request(keys, ExchangeType::ike_intermediate, intermediate_message_id, message)
      .has_value();
}

Expected<PayloadChain> HalfOpenSa::decrypt_auth_request(ByteSpan message) const {
  if (keys_.suite.kem != Kem::none && transcript_.intermediate_auth.empty()) {
    return make_error(ErrorCode::failed_precondition, "the {} exchange has not taken place",
                      to_string(keys_.suite.kem));
  }
  return decrypt_request(keys_, ExchangeType::ike_auth, keys_.get_auth_message_id(), message);
}

std::optional<Failure> HalfOpenSa::find_request_error(const Datagram& request) const {
  const Expected<PayloadChain> chain = decrypt_auth_request(request.payload);
  if (!chain) return std::nullopt;
  const Negotiated<Payloads> payloads = parse_auth_payloads(*chain);
  if (!payloads) return payloads.error();
  if (!has_prohibited_nat(*payloads, request.path)) return std::nullopt;
  return Failure{{NotifyType::unexpected_nat_detected},
                 "the request's addresses and ports are not those of its NO_NATS_ALLOWED"};
}

Expected<AuthRequest> HalfOpenSa::read_auth_request(ByteSpan message) const {
  ASSIGN_OR_RETURN(const PayloadChain chain, decrypt_auth_request(message));
  auto payloads = parse_auth_payloads(chain);
  if (!payloads) return make_error(ErrorCode::invalid_argument, "{}", payloads.error().reason);
  AuthRequest request{.initiator_id = decode_identity(payloads->initiator_id_body)};
  if (!payloads->responder_id_body.empty()) {
    request.responder_id = decode_identity(payloads->responder_id_body);
  }
  request.payloads = std::move(*payloads);
  return request;
}

Negotiated<void> HalfOpenSa::check_policy(const IkePolicy& policy) const {
  return check_ike_suite(policy, keys_.suite,
                         parse_plain_message(transcript_.request).value().proposals);
}

bool HalfOpenSa::verify_psk(const AuthRequest& request, ByteSpan psk, ByteSpan ppk) const {
  IkeSaKeys keys = keys_;
  Payloads payloads{.auth_body = request.payloads.auth_body, .notifies = request.payloads.notifies};
  return apply_responder_ppk(ppk, keys, payloads) &&
         crypto::are_equal_in_constant_time(
             payloads.auth_body, compute_psk_auth(keys, transcript_, Role::initiator,
                                                  request.payloads.initiator_id_body, psk));
}

Bytes HalfOpenSa::make_auth_failure(RandomSource& random, const Notify& error) const {
  const Header header =
      make_header(keys_, ExchangeType::ike_auth, keys_.get_auth_message_id(), /*is_response=*/true);
  const Payloads response{.notifies = {error}};
  return encrypt_message(keys_, header, encode_payloads(response, header.exchange_type),
                         IvAllocator(random).allocate_iv(), random);
}

}  // namespace ipsecgw::ike
