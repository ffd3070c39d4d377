// A packet that parses is signed and verified unchanged, and only an acceptance has a key.
#include "control_plane/radius/testing/test_packets.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

const ByteSpan secret = as_byte_span("shared secret");
const radius::Packet request{.code = radius::Code::access_request};

}  // namespace

std::vector<Bytes> make_seeds() {
  using enum radius::AttributeType;
  radius::Packet acceptance = radius::make_acceptance(request, Bytes(64, 7), secret);
  acceptance.add_text(class_value, "OU=Staff;");
  acceptance.add_text(user_name, "alice");
  acceptance.add_integer(session_timeout, 3600);
  radius::Packet challenge{.code = radius::Code::access_challenge};
  challenge.add_bytes(eap_message, Bytes{1, 1, 0, 5, 26});
  challenge.add_text(state, "state");
  return {radius::encode_response(acceptance, request, secret).value(),
          radius::encode_response(challenge, request, secret).value()};
}

void run_input(ByteSpan input) {
  const Expected<radius::Packet> packet = radius::parse_packet(input);
  if (!packet) return;
  std::ignore = radius::verify_request(*packet, secret);
  std::ignore = radius::verify_response(*packet, request, secret);
  if (const auto reply = radius::read_access_reply(*packet, request.authenticator, secret)) {
    IPSECGW_CHECK(
        (reply->code == radius::Code::access_accept) == (reply->master_session_key.size() >= 32),
        "a reply with code {} has a key of {} bytes", static_cast<int>(reply->code),
        reply->master_session_key.size());
  }
  const Expected<Bytes> bytes = radius::encode_response(*packet, request, secret);
  if (!bytes || packet->code == radius::Code::access_request ||
      packet->code == radius::Code::accounting_request ||
      packet->code == radius::Code::accounting_response) {
    return;
  }
  IPSECGW_CHECK(
      radius::verify_response(radius::parse_packet(*bytes).value(), request, secret).has_value(),
      "a signed response of {} bytes is refused", bytes->size());
}

}  // namespace ipsecgw::fuzz
