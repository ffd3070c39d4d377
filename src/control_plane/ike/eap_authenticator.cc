#include "control_plane/ike/eap_authenticator.h"

#include <fmt/format.h>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/ike/encoding/wire.h"
#include "shared/common/text.h"
#include "shared/crypto/hash.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw::ike {
namespace {

enum class EapCode : std::uint8_t { request = 1, response = 2, success = 3, failure = 4 };
enum class EapType : std::uint8_t { identity = 1, nak = 3, mschapv2 = 26 };
enum class MschapOpcode : std::uint8_t { challenge = 1, response = 2, success = 3 };

constexpr std::size_t typed_header_size = 5;   // Code, identifier, length and type.
constexpr std::size_t mschap_header_size = 4;  // Opcode, identifier and length.

Bytes encode_packet(EapCode code, std::uint8_t identifier, ByteSpan data = {}) {
  WireWriter writer;
  const std::size_t offset = writer.begin_structure(static_cast<std::uint8_t>(code), identifier);
  writer.write_bytes(data);
  writer.end_structure(offset);
  return writer.take_output();
}

Bytes encode_mschap_data(MschapOpcode opcode, std::uint8_t identifier,
                         std::initializer_list<ByteSpan> fields) {
  WireWriter writer;
  writer.write_integer<std::uint8_t>(EapType::mschapv2);
  const std::size_t offset = writer.begin_structure(static_cast<std::uint8_t>(opcode), identifier);
  for (const ByteSpan field : fields) writer.write_bytes(field);
  writer.end_structure(offset);
  return writer.take_output();
}

tl::unexpected<SignInFailure> make_eap_failure(std::string message) {
  return make_unexpected(SignInFailure{"eap_failed", std::move(message)});
}

// Returns the bytes after the type, which alias packet.
Expected<ByteSpan, SignInFailure> parse_response(ByteSpan packet, std::uint8_t identifier,
                                                 EapType expected_type) {
  const auto response = WireReader(packet).read_structure("EAP packet", typed_header_size);
  if (!response) return make_eap_failure(response.error().to_string());
  const EapType type{(*response)[typed_header_size - 1]};
  if (type == EapType::nak) {
    return make_eap_failure("the client refused EAP-MSCHAPv2, which is the only EAP method");
  }
  if (EapCode{packet[0]} != EapCode::response || packet[1] != identifier || type != expected_type) {
    return make_eap_failure(fmt::format(
        "the EAP packet has code {}, identifier {} and type {}, expected 2, {} and {}", packet[0],
        packet[1], static_cast<int>(type), identifier, static_cast<int>(expected_type)));
  }
  return response->subspan(typed_header_size);
}

}  // namespace

Bytes make_eap_failure_packet(ByteSpan response) {
  return encode_packet(EapCode::failure, response.size() > 1 ? response[1] : 0);
}

bool is_eap_response(ByteSpan packet) {
  const auto response = WireReader(packet).read_structure("EAP packet", typed_header_size);
  return response && response->size() == packet.size() && EapCode{packet[0]} == EapCode::response;
}

std::optional<std::string> EapAuthenticator::read_identity(ByteSpan packet) const {
  if (stage_ != Stage::identity) return std::nullopt;
  const auto data = parse_response(packet, identifier_, EapType::identity);
  if (!data || data->size() > Identity::max_size) return std::nullopt;
  return copy_to_string(*data);
}

Bytes EapAuthenticator::make_identity_request() const {
  return encode_packet(EapCode::request, identifier_,
                       Bytes{static_cast<std::uint8_t>(EapType::identity)});
}

Expected<Bytes, SignInFailure> EapAuthenticator::handle_response(
    ByteSpan packet, const PasswordLookup& find_password) {
  const EapType type = stage_ == Stage::identity ? EapType::identity : EapType::mschapv2;
  ASSIGN_OR_RETURN(const ByteSpan data, parse_response(packet, identifier_, type));
  if (stage_ == Stage::identity) {
    if (data.size() > Identity::max_size) {
      return make_eap_failure(fmt::format("the EAP identity has {} bytes, above the limit of {}",
                                          data.size(), Identity::max_size));
    }
    if (const auto support = crypto::check_mschap_support(); !support) {
      return make_eap_failure(support.error().message);
    }
    identity_ = copy_to_string(data);
    return start_challenge();
  }
  if (stage_ == Stage::challenge) return verify_password(data, find_password);
  if (data.empty() || MschapOpcode{data[0]} != MschapOpcode::success) {
    return make_eap_failure("the client rejected the gateway's MS-CHAP-V2 authenticator response");
  }
  stage_ = Stage::succeeded;
  return encode_packet(EapCode::success, identifier_);
}

Bytes EapAuthenticator::make_failure_packet() const {
  return encode_packet(EapCode::failure, identifier_);
}

Bytes EapAuthenticator::start_challenge() {
  stage_ = Stage::challenge;
  ++identifier_;
  const Bytes value_size{crypto::mschap_challenge_size};
  return encode_packet(EapCode::request, identifier_,
                       encode_mschap_data(MschapOpcode::challenge, identifier_,
                                          {value_size, challenge_, as_byte_span("ipsecgw")}));
}

// RFC 2759, section 4.
Expected<Bytes, SignInFailure> EapAuthenticator::verify_password(
    ByteSpan data, const PasswordLookup& find_password) {
  constexpr std::size_t peer_challenge_offset = mschap_header_size + 1;
  constexpr std::size_t nt_response_offset =
      peer_challenge_offset + crypto::mschap_challenge_size + 8;
  constexpr std::size_t name_offset = nt_response_offset + crypto::nt_response_size + 1;
  if (data.size() < name_offset || MschapOpcode{data[0]} != MschapOpcode::response) {
    return make_eap_failure("the MS-CHAP-V2 response is malformed");
  }
  std::string_view user_name = as_string_view(data.subspan(name_offset));
  if (const std::size_t index = user_name.find('\\'); index != std::string_view::npos) {
    user_name.remove_prefix(index + 1);
  }
  ASSIGN_OR_RETURN(const SecretBytes password_hash, find_password(identity_));
  crypto::MschapProofs proofs = crypto::compute_mschap_proofs(
      {challenge_, data.subspan(peer_challenge_offset, crypto::mschap_challenge_size), user_name},
      password_hash);
  if (!crypto::are_equal_in_constant_time(
          data.subspan(nt_response_offset, crypto::nt_response_size), proofs.nt_response)) {
    return make_unexpected(SignInFailure{
        wrong_password_event, fmt::format("the password of {} is wrong", quote_text(identity_))});
  }
  master_session_key_ = std::move(proofs.master_session_key);
  stage_ = Stage::acknowledgement;
  const std::string message =
      fmt::format("S={:02X} M=Welcome", fmt::join(proofs.authenticator_response, ""));
  return encode_packet(EapCode::request, ++identifier_,
                       encode_mschap_data(MschapOpcode::success, data[1], {as_byte_span(message)}));
}

}  // namespace ipsecgw::ike
