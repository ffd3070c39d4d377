#include "control_plane/ike/testing/password_client.h"

#include "control_plane/ike/child_negotiation.h"
#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/nat_detection.h"
#include "control_plane/ike/state_codec.h"
#include "control_plane/ike/testing/session_pair.h"
#include "shared/common/testing/hex.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw::ike {
namespace {

constexpr Spi client_inbound_spi = 0x1234;

// The peer's challenge is all zeros.
crypto::MschapProofs compute_proofs(ByteSpan challenge_request, const std::string& user_name,
                                    const std::string& password) {
  constexpr std::size_t challenge_offset = 10;
  return crypto::compute_mschap_proofs(
      {challenge_request.subspan(challenge_offset, crypto::mschap_challenge_size),
       Bytes(crypto::mschap_challenge_size), user_name},
      crypto::compute_nt_password_hash(password).value());
}

}  // namespace

PasswordClient::PasswordClient(std::uint64_t seed, std::string user_name, std::string password)
    : random_(seed),
      user_name_(std::move(user_name)),
      password_(std::move(password)),
      key_share_(KeyShare::generate(DhGroup::x25519, random_)) {
  first_request.initiator_id_body = encode_identity(Identity::parse("192.168.1.2").value());
  first_request.configuration_body = decode_hex("0100000000010000");
  const std::vector<IpPrefix> any_address = parse_prefixes({"0.0.0.0/0"});
  add_child_offer({}, {client_inbound_spi, ChildSelectors::from_prefixes(any_address, any_address)},
                  std::nullopt, first_request);
  keys_.initiator_spi = random_.generate_integer<IkeSpi>();
}

Bytes PasswordClient::make_sa_init_request(const Path& path, const Bytes& cookie) {
  const Header header = make_header(keys_, ExchangeType::ike_sa_init, 0, /*is_response=*/false);
  Payloads request{.proposals = make_proposals(IkePolicy(), 0, key_share_.group),
                   .notifies = make_nat_notifies(header, path, /*forces_encapsulation=*/true)};
  if (!cookie.empty()) request.notifies.push_back({NotifyType::cookie, cookie});
  key_share_.add_to_payloads(request);
  return transcript_.request = encode_plain_message(header, request);
}

std::optional<Bytes> PasswordClient::handle_response(ByteSpan message) {
  constexpr std::uint8_t eap_request_code = 1;
  constexpr std::uint8_t eap_success_code = 3;
  if (keys_.responder_spi == 0) {
    const Payloads response = parse_plain_message(message).value();
    const KeyAgreement agreement = agree_on_keys(key_share_, Role::initiator, response).value();
    keys_.responder_spi = parse_header(message).value().responder_spi;
    keys_.suite = select_proposal(IkePolicy(), response.proposals, key_share_.group).value().suite;
    keys_.derive_material(agreement.shared_secret, agreement.nonces, nullptr);
    transcript_.nonces = agreement.nonces;
    return encrypt_request(first_request);
  }
  responses.push_back(parse_payloads(decrypt_message(keys_, message).value()).value());
  const Bytes& packet = responses.back().eap_body;
  if (packet.empty()) return std::nullopt;
  if (packet[0] == eap_request_code)
    return encrypt_request({.eap_body = make_eap_response(packet)});
  if (packet[0] != eap_success_code) return std::nullopt;
  const SecretBytes key =
      compute_proofs(responses[1].eap_body, user_name_, password_).master_session_key;
  return encrypt_request(
      {.auth_body = copy_to_bytes(compute_psk_auth(keys_, transcript_, Role::initiator,
                                                   first_request.initiator_id_body, key))});
}

std::optional<Bytes> PasswordClient::answer_request(ByteSpan message) {
  const Header request = parse_header(message).value();
  if (!is_established() || request.message_id > next_gateway_message_id_) return std::nullopt;
  const Expected<PayloadChain> chain = decrypt_message(keys_, message);
  if (!chain) return std::nullopt;
  next_gateway_message_id_ = std::max(next_gateway_message_id_, request.message_id + 1);
  if (parse_payloads(*chain).value().deletes_ike_sa) is_deleted = true;
  const Header header =
      make_header(keys_, request.exchange_type, request.message_id, /*is_response=*/true);
  return encrypt_message(keys_, header, encode_payloads({}, header.exchange_type),
                         random_.generate_integer<std::uint64_t>(), random_);
}

void PasswordClient::request_address(const IpAddress& address) {
  first_request.configuration_body = decode_hex("0100000000010004");
  std::ranges::copy(address.get_bytes(), std::back_inserter(first_request.configuration_body));
}

proto::ChildSaParameters PasswordClient::derive_child() const {
  const std::vector<Proposal>& proposals = responses.back().proposals;
  ChildSa child;
  child.suite = select_proposal(EspPolicy(), proposals, DhGroup::none).value().suite;
  child.keys = derive_child_keys(keys_, Role::initiator, child.suite, {}, transcript_.nonces);
  child.id = derive_child_id(child.keys, Role::initiator);
  child.inbound_spi = client_inbound_spi;
  child.outbound_spi = static_cast<Spi>(proposals.front().spi);
  proto::ChildSaParameters parameters;
  encode_child_parameters(child, {}, parameters);
  return parameters;
}

IpAddress PasswordClient::get_assigned_address() const {
  return responses.back().initiator_selectors.value().front().first_address;
}

Bytes PasswordClient::make_eap_response(ByteSpan request) const {
  WireWriter writer;
  const std::size_t offset = writer.begin_structure(2, request[1]);
  writer.write_integer<std::uint8_t>(request[4]);
  if (const bool is_identity_request = request[4] == 1; is_identity_request) {
    writer.write_bytes(as_byte_span(user_name_));
  } else if (const bool is_challenge = request[5] == 1; is_challenge) {
    const std::size_t data_offset = writer.begin_structure(2, request[6]);
    writer.write_integer<std::uint8_t>(49);
    writer.write_bytes(Bytes(crypto::mschap_challenge_size + 8));
    writer.write_bytes(compute_proofs(request, user_name_, password_).nt_response);
    writer.write_integer<std::uint8_t>(0);
    writer.write_bytes(as_byte_span(user_name_));
    writer.end_structure(data_offset);
  } else {
    writer.write_integer<std::uint8_t>(request[5]);
  }
  writer.end_structure(offset);
  return writer.take_output();
}

Bytes PasswordClient::encrypt_request(const Payloads& payloads, ExchangeType exchange_type) {
  const auto message_id = static_cast<MessageId>(keys_.get_auth_message_id() + responses.size());
  const Header header = make_header(keys_, exchange_type, message_id, /*is_response=*/false);
  return encrypt_message(keys_, header, encode_payloads(payloads, header.exchange_type), message_id,
                         random_);
}

}  // namespace ipsecgw::ike
