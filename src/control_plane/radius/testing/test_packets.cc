#include "control_plane/radius/testing/test_packets.h"

namespace ipsecgw::radius {

Packet make_acceptance(const Packet& request, ByteSpan master_session_key, ByteSpan secret) {
  Packet response{.code = Code::access_accept};
  response.add_bytes(AttributeType::eap_message, Bytes{3, 2, 0, 4});
  const std::size_t size = master_session_key.size() / 2;
  for (const auto& [type, key] : {std::pair(std::uint8_t{17}, master_session_key.first(size)),
                                  std::pair(std::uint8_t{16}, master_session_key.last(size))}) {
    Bytes plaintext{static_cast<std::uint8_t>(size)};
    plaintext.insert(plaintext.end(), key.begin(), key.end());
    plaintext.resize((size / 16 + 1) * 16);
    const Bytes salt{0x80, type};
    Bytes value{0, 0, 1, 0x37, type, static_cast<std::uint8_t>(plaintext.size() + 4), 0x80, type};
    std::ranges::copy(
        apply_key_cipher(CipherDirection::encrypt, plaintext, salt, request.authenticator, secret),
        std::back_inserter(value));
    response.add_bytes(AttributeType::vendor_specific, value);
  }
  return response;
}

}  // namespace ipsecgw::radius
