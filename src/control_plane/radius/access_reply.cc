#include "control_plane/radius/access_reply.h"

#include <absl/strings/match.h>

#include <set>

#include "control_plane/store/remote_users.h"
#include "shared/crypto/hash.h"

namespace ipsecgw::radius {
namespace {

constexpr std::size_t cipher_block_size = 16;

Expected<Bytes> read_eap_packet(const Packet& response, std::uint8_t expected_code) {
  constexpr std::size_t eap_header_size = 4;
  Bytes packet;
  for (const ByteSpan part : response.list_values(AttributeType::eap_message)) {
    packet.insert(packet.end(), part.begin(), part.end());
  }
  if (packet.size() >= eap_header_size && packet[0] == expected_code &&
      read_big_endian<std::uint16_t>(&packet[2]) == packet.size()) {
    return packet;
  }
  return make_error(ErrorCode::invalid_argument,
                    "the reply with code {} has no whole EAP-Message with code {}",
                    static_cast<int>(response.code), expected_code);
}

// The result is empty if there is no such attribute.
Bytes find_microsoft_value(const Packet& response, std::uint8_t vendor_type) {
  constexpr std::uint32_t microsoft_vendor_id = 311;
  for (const ByteSpan value : response.list_values(AttributeType::vendor_specific)) {
    if (value.size() < sizeof(microsoft_vendor_id) ||
        read_big_endian<std::uint32_t>(value.data()) != microsoft_vendor_id) {
      continue;
    }
    const auto attributes = parse_attributes(value.subspan(sizeof(microsoft_vendor_id)));
    if (!attributes) continue;
    for (const Attribute& attribute : *attributes) {
      if (attribute.type == AttributeType{vendor_type}) return attribute.value;
    }
  }
  return {};
}

// Without a key, nothing would bind the user's credentials to the IKE SA (RFC 7296, section 2.16).
Expected<SecretBytes> read_master_session_key(const Packet& response,
                                              const Authenticator& request_authenticator,
                                              ByteSpan secret) {
  constexpr std::uint8_t receive_key_type = 17;
  constexpr std::uint8_t send_key_type = 16;
  constexpr std::size_t salt_size = 2;
  constexpr std::size_t min_key_size = 16;
  SecretBytes master_session_key;
  for (const std::uint8_t type : {receive_key_type, send_key_type}) {
    const Bytes value = find_microsoft_value(response, type);
    SecretBytes plaintext;
    if (value.size() % cipher_block_size == salt_size) {
      plaintext = apply_key_cipher(CipherDirection::decrypt, ByteSpan(value).subspan(salt_size),
                                   ByteSpan(value).first(salt_size), request_authenticator, secret);
    }
    if (plaintext.empty() || plaintext[0] < min_key_size || plaintext[0] >= plaintext.size()) {
      return make_error(ErrorCode::invalid_argument,
                        "the Access-Accept has no valid MS-MPPE-{}-Key, so its EAP method "
                        "provides no key",
                        type == send_key_type ? "Send" : "Recv");
    }
    std::copy_n(&plaintext[1], plaintext[0], std::back_inserter(master_session_key));
  }
  return master_session_key;
}

// Servers that also serve Cisco's gateways write a group as "OU=name;".
std::vector<std::string> list_groups(const Packet& response) {
  std::set<std::string> groups;
  for (const AttributeType type : {AttributeType::class_value, AttributeType::filter_id}) {
    for (const ByteSpan value : response.list_values(type)) {
      std::string_view text = as_string_view(value);
      if (absl::StartsWithIgnoreCase(std::string(text), "ou=")) {
        text.remove_prefix(3);
        if (text.ends_with(';')) text.remove_suffix(1);
      }
      if (Expected<std::string> group = parse_group_name(text)) groups.insert(std::move(*group));
    }
  }
  return {groups.begin(), groups.end()};
}

// A part of the groups or a malformed Session-Timeout could give more access than the server meant.
Expected<void> read_authorization(const Packet& response, AccessReply& reply) {
  reply.user_name =
      copy_to_string(response.find_value(AttributeType::user_name).value_or(ByteSpan()));
  std::size_t class_byte_count = 0;
  for (const ByteSpan value : response.list_values(AttributeType::class_value)) {
    class_byte_count += reply.classes.emplace_back(copy_to_string(value)).size() + 2;
  }
  reply.groups = list_groups(response);
  if (reply.groups.size() > AccessReply::max_group_count ||
      class_byte_count > AccessReply::max_class_byte_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the Access-Accept has {} groups and {} bytes of Class, and the limits are "
                      "{} and {}",
                      reply.groups.size(), class_byte_count, AccessReply::max_group_count,
                      AccessReply::max_class_byte_count);
  }
  const auto timeout_seconds = response.find_integer(AttributeType::session_timeout);
  if (!timeout_seconds && response.find_value(AttributeType::session_timeout)) {
    return make_error(ErrorCode::invalid_argument, "the Session-Timeout does not have 4 bytes");
  }
  reply.session_timeout_seconds = timeout_seconds.value_or(0);
  reply.accounting_interval_seconds =
      response.find_integer(AttributeType::acct_interim_interval).value_or(0);
  reply.session_limit = response.find_integer(AttributeType::port_limit).value_or(0);
  return {};
}

}  // namespace

Expected<AccessReply> read_access_reply(const Packet& response,
                                        const Authenticator& request_authenticator,
                                        ByteSpan secret) {
  constexpr std::uint8_t eap_request_code = 1;
  constexpr std::uint8_t eap_success_code = 3;
  AccessReply reply{.code = response.code};
  for (const ByteSpan part : response.list_values(AttributeType::reply_message)) {
    reply.message += as_string_view(part);
  }
  if (response.code == Code::access_reject) return reply;
  if (response.code == Code::access_challenge) {
    ASSIGN_OR_RETURN(reply.eap_packet, read_eap_packet(response, eap_request_code));
    const ByteSpan state = response.find_value(AttributeType::state).value_or(ByteSpan());
    reply.state.assign(state.begin(), state.end());
    return reply;
  }
  if (response.code != Code::access_accept) {
    return make_error(ErrorCode::invalid_argument, "the reply has code {}, expected 2, 3 or 11",
                      static_cast<int>(response.code));
  }
  ASSIGN_OR_RETURN(reply.eap_packet, read_eap_packet(response, eap_success_code));
  ASSIGN_OR_RETURN(reply.master_session_key,
                   read_master_session_key(response, request_authenticator, secret));
  RETURN_IF_ERROR(read_authorization(response, reply));
  return reply;
}

SecretBytes apply_key_cipher(CipherDirection direction, ByteSpan input, ByteSpan salt,
                             const Authenticator& request_authenticator, ByteSpan secret) {
  constexpr crypto::HashAlgorithm md5 = crypto::HashAlgorithm::md5;
  SecretBytes output = copy_to_secret(input);
  const ByteSpan ciphertext = direction == CipherDirection::decrypt ? input : ByteSpan(output);
  for (std::size_t offset = 0; offset < output.size(); offset += cipher_block_size) {
    Bytes mask = offset == 0 ? crypto::compute_digest(md5, {secret, request_authenticator, salt})
                             : crypto::compute_digest(
                                   md5, {secret, ciphertext.first(offset).last(cipher_block_size)});
    for (std::size_t index = 0; index < cipher_block_size; ++index) {
      output[offset + index] ^= mask[index];
    }
    wipe_bytes(mask);
  }
  return output;
}

}  // namespace ipsecgw::radius
