// The payloads of one IKE message (RFC 7296, sections 3.2 to 3.13).
#pragma once

#include <optional>
#include <vector>

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/ike/encoding/notify.h"
#include "control_plane/ike/encoding/proposal.h"
#include "control_plane/ike/encoding/traffic_selector.h"

namespace ipsecgw::ike {

enum class PayloadType : std::uint8_t {
  none = 0,
  security_association = 33,
  key_exchange = 34,
  initiator_id = 35,
  responder_id = 36,
  certificate = 37,
  certificate_request = 38,
  authentication = 39,
  nonce = 40,
  notify = 41,
  deletion = 42,
  initiator_selectors = 44,
  responder_selectors = 45,
  encrypted = 46,
  configuration = 47,
  eap = 48,
  encrypted_fragment = 53,
};

inline constexpr std::size_t payload_header_size = 4;

struct KeyExchange {
  DhGroup group = DhGroup::none;
  Bytes public_value;
};

// A member that has its default value stands for an absent payload.
struct Payloads {
  Bytes initiator_id_body;
  Bytes responder_id_body;
  Bytes auth_body;  // The parser zeroes its reserved bytes.
  std::vector<Proposal> proposals;
  KeyExchange key_exchange;
  Bytes nonce;
  std::optional<SelectorList> initiator_selectors;  // Without selectors of unknown types.
  std::optional<SelectorList> responder_selectors;
  std::vector<Notify> notifies;
  bool deletes_ike_sa = false;
  std::vector<Spi> deleted_spis;    // The sender's inbound SPIs.
  std::vector<Bytes> certificates;  // X.509 in DER. The first has the key of the AUTH payload.
  // The concatenated key hashes of the sender's authorities. It is never parsed, because the local
  // end sends its certificate in any case.
  std::optional<Bytes> certificate_request;
  Bytes configuration_body;
  Bytes eap_body;

  // Each returns the first match, or null.
  [[nodiscard]] const Notify* find_notify(NotifyType type) const;
  [[nodiscard]] const Notify* find_error() const;
};

// Encoded payloads. The header before them holds the type of the first.
struct PayloadChain {
  PayloadType first_type = PayloadType::none;
  Bytes bytes;
};

// Skips payloads that it has no use for. Fails with INVALID_SYNTAX or, for an unknown payload that
// is marked critical, UNSUPPORTED_CRITICAL_PAYLOAD.
[[nodiscard]] Negotiated<Payloads> parse_payloads(const PayloadChain& chain);
[[nodiscard]] PayloadChain encode_payloads(const Payloads& payloads, ExchangeType exchange_type);

// id_body is a present ID payload from parse_payloads().
[[nodiscard]] Identity decode_identity(ByteSpan id_body);
[[nodiscard]] Bytes encode_identity(const Identity& identity);

}  // namespace ipsecgw::ike
