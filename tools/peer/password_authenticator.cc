#include "peer/password_authenticator.h"

#include <fmt/format.h>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::peer {
namespace {

// RFC 3748, sections 4 and 5, and RFC 2759.
constexpr std::uint8_t eap_request_code = 1;
constexpr std::uint8_t eap_response_code = 2;
constexpr std::uint8_t eap_success_code = 3;
constexpr std::uint8_t eap_identity_type = 1;
constexpr std::uint8_t mschap_challenge_opcode = 1;
constexpr std::uint8_t mschap_response_opcode = 2;
constexpr std::uint8_t mschap_success_opcode = 3;
constexpr std::size_t mschap_reserved_size = 8;

// A CFG_REQUEST with an empty INTERNAL_IP4_ADDRESS (RFC 7296, section 3.15).
constexpr std::array<std::uint8_t, 8> address_request{1, 0, 0, 0, 0, 1, 0, 0};

}  // namespace

PasswordAuthenticator::PasswordAuthenticator(std::string user_name, std::string_view password,
                                             RandomSource& random)
    : user_name_(std::move(user_name)),
      password_hash_(crypto::compute_nt_password_hash(password).value()),
      random_(random) {}

void PasswordAuthenticator::start_authentication(ike::Payloads& request) {
  stage_ = Stage::nothing;
  proofs_ = {};
  initiator_id_body_ = request.initiator_id_body;
  request.configuration_body = ike::copy_to_bytes(address_request);
}

Expected<std::optional<ike::Payloads>> PasswordAuthenticator::handle_response(
    const ike::IkeSaKeys& keys, const ike::Transcript& transcript, const ike::Payloads& response) {
  if (const ike::Notify* error = response.find_error()) {
    return make_error(ErrorCode::unauthenticated, "the gateway answered IKE_AUTH with {}",
                      to_string(error->type));
  }
  if (stage_ == Stage::eap_success) {
    RETURN_IF_ERROR(accept_last_response(keys, transcript, response));
    return std::nullopt;
  }
  if (!response.responder_id_body.empty()) responder_id_body_ = response.responder_id_body;
  const std::uint8_t code = response.eap_body.empty() ? 0 : response.eap_body.front();
  if (code == eap_request_code) {
    ASSIGN_OR_RETURN(Bytes packet, answer_eap_request(response.eap_body));
    return ike::Payloads{.eap_body = std::move(packet)};
  }
  if (code != eap_success_code || stage_ != Stage::password) {
    return make_error(ErrorCode::unauthenticated, "EAP ended with the code {}", code);
  }
  stage_ = Stage::eap_success;
  return ike::Payloads{
      .auth_body = ike::copy_to_bytes(ike::compute_psk_auth(
          keys, transcript, ike::Role::initiator, initiator_id_body_, proofs_.master_session_key))};
}

Expected<Bytes> PasswordAuthenticator::answer_eap_request(ByteSpan request) {
  ike::WireReader reader(request);
  // Code, identifier, length and type.
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("EAP header", 5));
  ike::WireWriter writer;
  const std::size_t packet_offset = writer.begin_structure(eap_response_code, header[1]);
  writer.write_integer<std::uint8_t>(header[4]);
  if (header[4] == eap_identity_type) {
    writer.write_bytes(as_byte_span(user_name_));
    writer.end_structure(packet_offset);
    return writer.take_output();
  }
  // Opcode, identifier and length.
  ASSIGN_OR_RETURN(const ByteSpan mschap_header, reader.read_bytes("MS-CHAP-V2 header", 4));
  if (mschap_header[0] == mschap_challenge_opcode) {
    ASSIGN_OR_RETURN(const ByteSpan sized_challenge,
                     reader.read_bytes("challenge", 1 + crypto::mschap_challenge_size));
    Bytes peer_challenge(crypto::mschap_challenge_size);
    random_.fill_bytes(peer_challenge);
    proofs_ = crypto::compute_mschap_proofs(
        {sized_challenge.subspan(1), peer_challenge, user_name_}, password_hash_);
    const std::size_t data_offset =
        writer.begin_structure(mschap_response_opcode, mschap_header[1]);
    writer.write_integer<std::uint8_t>(crypto::mschap_challenge_size + mschap_reserved_size +
                                       crypto::nt_response_size + 1);
    writer.write_bytes(peer_challenge);
    writer.write_bytes(Bytes(mschap_reserved_size));
    writer.write_bytes(proofs_.nt_response);
    writer.write_integer<std::uint8_t>(0);  // Flags.
    writer.write_bytes(as_byte_span(user_name_));
    writer.end_structure(data_offset);
  } else if (mschap_header[0] == mschap_success_opcode && !proofs_.nt_response.empty() &&
             as_string_view(reader.get_remaining())
                 .starts_with(
                     fmt::format("S={:02X}", fmt::join(proofs_.authenticator_response, "")))) {
    stage_ = Stage::password;
    writer.write_integer<std::uint8_t>(mschap_success_opcode);
  } else {
    return make_error(ErrorCode::unauthenticated,
                      "the MS-CHAP-V2 packet with opcode {} does not prove the password",
                      mschap_header[0]);
  }
  writer.end_structure(packet_offset);
  return writer.take_output();
}

Expected<void> PasswordAuthenticator::accept_last_response(const ike::IkeSaKeys& keys,
                                                           const ike::Transcript& transcript,
                                                           const ike::Payloads& response) {
  if (!std::ranges::equal(response.auth_body,
                          ike::compute_psk_auth(keys, transcript, ike::Role::responder,
                                                responder_id_body_, proofs_.master_session_key))) {
    return make_error(ErrorCode::unauthenticated,
                      "the gateway's AUTH payload does not match the key from EAP");
  }
  const ike::SelectorList selectors = response.initiator_selectors.value_or(ike::SelectorList());
  if (selectors.size() != 1 || selectors.front().first_address != selectors.front().last_address) {
    return make_error(ErrorCode::unauthenticated, "TSi is not one assigned address");
  }
  assigned_address_ = selectors.front().first_address;
  return {};
}

}  // namespace ipsecgw::peer
