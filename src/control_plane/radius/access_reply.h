// What the answer to an Access-Request with EAP means (RFC 3579).
#pragma once

#include <string>

#include "control_plane/radius/packet.h"

namespace ipsecgw::radius {

struct AccessReply {
  static constexpr std::size_t max_group_count = 64;
  static constexpr std::size_t max_class_byte_count = 1'024;

  Code code{};  // access_challenge, access_accept or access_reject.
  // A Request in a challenge, Success in an acceptance, and empty in a rejection.
  Bytes eap_packet;
  Bytes state;
  std::string message;  // The Reply-Message. It may have any bytes.

  // The rest is set only in an acceptance. A number that the server has not sent is zero.
  SecretBytes master_session_key;
  std::string user_name;  // It may have any bytes.
  std::vector<std::string> classes;
  std::vector<std::string> groups;  // Each Class and Filter-Id that is a group name. Sorted.
  std::uint32_t session_timeout_seconds = 0;
  std::uint32_t accounting_interval_seconds = 0;
  std::uint32_t session_limit = 0;
};

// response must have passed verify_response().
[[nodiscard]] Expected<AccessReply> read_access_reply(const Packet& response,
                                                      const Authenticator& request_authenticator,
                                                      ByteSpan secret);

enum class CipherDirection : std::uint8_t { encrypt, decrypt };

// The cipher of MS-MPPE-Send-Key and MS-MPPE-Recv-Key (RFC 2548, section 2.4.2). The size of input
// is a multiple of 16.
[[nodiscard]] SecretBytes apply_key_cipher(CipherDirection direction, ByteSpan input, ByteSpan salt,
                                           const Authenticator& request_authenticator,
                                           ByteSpan secret);

}  // namespace ipsecgw::radius
