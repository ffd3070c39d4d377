// Whole IKE messages: the header (RFC 7296, section 3.1) and the Encrypted payload (section 3.14
// and RFC 5282). Each parameter named message must have passed parse_header().
#pragma once

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/keys.h"

namespace ipsecgw::ike {

// Accepts any message. Returns nullopt unless its major version is above 2.
[[nodiscard]] std::optional<Header> parse_later_version_header(ByteSpan message);

[[nodiscard]] Bytes encode_plain_message(const Header& header, const Payloads& payloads);
[[nodiscard]] Negotiated<Payloads> parse_plain_message(ByteSpan message);

// Returns the header of a message that the local end of keys sends.
[[nodiscard]] Header make_header(const IkeSaKeys& keys, ExchangeType exchange_type,
                                 MessageId message_id, bool is_response);

// Returns a message as if its Encrypted payload had no IV, padding, ICV or encryption. This is
// IntAuth_A | IntAuth_P of RFC 9242, section 3.3.2.
[[nodiscard]] Bytes encode_unprotected_message(const Header& header, const PayloadChain& chain);

// The fields of an Encrypted Fragment payload (RFC 7383, section 2.5).
struct FragmentPosition {
  std::uint16_t number = 0;  // From 1.
  std::uint16_t count = 0;
};

// Returns nullopt if message is not a fragment.
[[nodiscard]] std::optional<FragmentPosition> find_fragment_position(ByteSpan message);

// Returns the most that encrypt_message() adds to the content of a fragment.
[[nodiscard]] std::size_t get_max_fragment_overhead(const IkeSaKeys& keys);

// An AEAD uses aead_iv, which must not repeat under keys. CBC draws its IV from random.
[[nodiscard]] Bytes encrypt_message(const IkeSaKeys& keys, const Header& header,
                                    const PayloadChain& chain, std::uint64_t aead_iv,
                                    RandomSource& random,
                                    std::optional<FragmentPosition> fragment = std::nullopt);

// Fails unless the peer of keys sent message. That authenticates the header too. For a fragment,
// the result is only that fragment's part of the payloads.
[[nodiscard]] Expected<PayloadChain> decrypt_message(const IkeSaKeys& keys, ByteSpan message);

}  // namespace ipsecgw::ike
