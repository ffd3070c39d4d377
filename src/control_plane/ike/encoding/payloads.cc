#include "control_plane/ike/encoding/payloads.h"

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

// The fixed fields at the start of KE, ID, AUTH, Notify, Delete and TS bodies.
constexpr std::size_t body_header_size = 4;
constexpr std::size_t selector_header_size = 8;
constexpr std::uint8_t ipv4_range_selector = 7;
constexpr std::uint8_t ipv6_range_selector = 8;
constexpr std::uint8_t critical_mask = 0x80;
constexpr std::uint8_t x509_signature_encoding = 4;

Expected<void> parse_opaque_body(std::string_view field, ByteSpan body, Bytes& output) {
  RETURN_IF_ERROR(WireReader(body).read_bytes(field, body_header_size));
  output = copy_to_bytes(body);
  return {};
}

Expected<void> parse_auth(ByteSpan body, Payloads& payloads) {
  RETURN_IF_ERROR(parse_opaque_body("AUTH payload", body, payloads.auth_body));
  std::fill_n(payloads.auth_body.begin() + 1, body_header_size - 1, 0);
  return {};
}

Expected<void> parse_key_exchange(ByteSpan body, Payloads& payloads) {
  WireReader reader(body);
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("KE payload", body_header_size));
  payloads.key_exchange = {DhGroup{read_big_endian<std::uint16_t>(header.data())},
                           copy_to_bytes(reader.get_remaining())};
  return {};
}

Expected<void> parse_nonce(ByteSpan body, Payloads& payloads) {
  constexpr std::size_t min_size = 16;
  constexpr std::size_t max_size = 256;
  if (body.size() < min_size || body.size() > max_size) {
    return make_field_error(ErrorCode::invalid_argument, "nonce", "has {} bytes, expected {} to {}",
                            body.size(), min_size, max_size);
  }
  payloads.nonce = copy_to_bytes(body);
  return {};
}

Expected<void> parse_notify(ByteSpan body, Payloads& payloads) {
  WireReader reader(body);
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("Notify payload", body_header_size));
  ASSIGN_OR_RETURN(const ByteSpan spi, reader.read_bytes("Notify SPI", header[1]));
  const bool has_esp_spi = Protocol{header[0]} == Protocol::esp && spi.size() == sizeof(Spi);
  payloads.notifies.push_back({.type = NotifyType{read_big_endian<std::uint16_t>(&header[2])},
                               .data = copy_to_bytes(reader.get_remaining()),
                               .esp_spi = has_esp_spi ? read_big_endian<Spi>(spi.data()) : 0});
  return {};
}

Expected<void> parse_deletion(ByteSpan body, Payloads& payloads) {
  WireReader reader(body);
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("Delete payload", body_header_size));
  if (Protocol{header[0]} == Protocol::ike) payloads.deletes_ike_sa = true;
  if (Protocol{header[0]} != Protocol::esp) return {};
  const unsigned spi_count = read_big_endian<std::uint16_t>(&header[2]);
  for (unsigned index = 0; index < spi_count; ++index) {
    ASSIGN_OR_RETURN(const ByteSpan spi, reader.read_bytes("Delete SPI", sizeof(Spi)));
    payloads.deleted_spis.push_back(read_big_endian<Spi>(spi.data()));
  }
  return reader.check_end("Delete payload");
}

Expected<TrafficSelector> parse_selector(ByteSpan structure) {
  const bool is_ipv4 = structure[0] == ipv4_range_selector;
  const std::size_t address_size = is_ipv4 ? IpAddress::ipv4_size : IpAddress::ipv6_size;
  const auto read_address = is_ipv4 ? IpAddress::read_ipv4 : IpAddress::read_ipv6;
  WireReader reader(structure);
  RETURN_IF_ERROR(reader.read_bytes("traffic selector", selector_header_size));
  ASSIGN_OR_RETURN(const ByteSpan range, reader.read_bytes("address range", 2 * address_size));
  RETURN_IF_ERROR(reader.check_end("traffic selector"));
  return TrafficSelector{.first_address = read_address(&range[0]),
                         .last_address = read_address(&range[address_size]),
                         .ip_protocol = structure[1],
                         .first_port = read_big_endian<std::uint16_t>(&structure[4]),
                         .last_port = read_big_endian<std::uint16_t>(&structure[6])};
}

Expected<void> parse_selectors(ByteSpan body, SelectorList& selectors) {
  WireReader reader(body);
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("TS payload", body_header_size));
  const unsigned selector_count = header[0];
  for (unsigned index = 0; index < selector_count; ++index) {
    ASSIGN_OR_RETURN(const ByteSpan structure,
                     reader.read_structure("traffic selector", body_header_size));
    if (structure[0] != ipv4_range_selector && structure[0] != ipv6_range_selector) continue;
    ASSIGN_OR_RETURN(selectors.emplace_back(), parse_selector(structure));
  }
  return reader.check_end("TS payload");
}

Expected<void> parse_body(PayloadType type, ByteSpan body, Payloads& payloads) {
  switch (type) {
    case PayloadType::security_association: {
      ASSIGN_OR_RETURN(payloads.proposals, parse_proposals(body));
      return {};
    }
    case PayloadType::key_exchange:
      return parse_key_exchange(body, payloads);
    case PayloadType::initiator_id:
      return parse_opaque_body("IDi payload", body, payloads.initiator_id_body);
    case PayloadType::responder_id:
      return parse_opaque_body("IDr payload", body, payloads.responder_id_body);
    case PayloadType::certificate:
      if (!body.empty() && body.front() == x509_signature_encoding) {
        payloads.certificates.push_back(copy_to_bytes(body.subspan(1)));
      }
      return {};
    case PayloadType::authentication:
      return parse_auth(body, payloads);
    case PayloadType::configuration:
      return parse_opaque_body("CP payload", body, payloads.configuration_body);
    case PayloadType::eap:
      return parse_opaque_body("EAP payload", body, payloads.eap_body);
    case PayloadType::nonce:
      return parse_nonce(body, payloads);
    case PayloadType::notify:
      return parse_notify(body, payloads);
    case PayloadType::deletion:
      return parse_deletion(body, payloads);
    case PayloadType::initiator_selectors:
      return parse_selectors(body, payloads.initiator_selectors.emplace());
    case PayloadType::responder_selectors:
      return parse_selectors(body, payloads.responder_selectors.emplace());
    default:
      return {};
  }
}

Failure convert_to_syntax_failure(const Error& error) {
  return {{NotifyType::invalid_syntax}, error.to_string()};
}

Bytes encode_key_exchange(const KeyExchange& key_exchange) {
  if (key_exchange.group == DhGroup::none) return {};
  WireWriter writer;
  writer.write_integer<std::uint16_t>(key_exchange.group);
  writer.write_integer<std::uint16_t>(0);
  writer.write_bytes(key_exchange.public_value);
  return writer.take_output();
}

// For CERT and CERTREQ.
Bytes encode_certificate_body(ByteSpan data) {
  WireWriter writer;
  writer.write_integer<std::uint8_t>(x509_signature_encoding);
  writer.write_bytes(data);
  return writer.take_output();
}

Bytes encode_notify(const Notify& notify) {
  const bool has_spi = notify.esp_spi != 0;
  WireWriter writer;
  writer.write_integer<std::uint8_t>(has_spi ? Protocol::esp : Protocol::none);
  writer.write_integer<std::uint8_t>(has_spi ? sizeof(Spi) : 0);
  writer.write_integer<std::uint16_t>(notify.type);
  if (has_spi) writer.write_integer<Spi>(notify.esp_spi);
  writer.write_bytes(notify.data);
  return writer.take_output();
}

Bytes encode_deletion(const Payloads& payloads) {
  if (!payloads.deletes_ike_sa && payloads.deleted_spis.empty()) return {};
  WireWriter writer;
  writer.write_integer<std::uint8_t>(payloads.deletes_ike_sa ? Protocol::ike : Protocol::esp);
  writer.write_integer<std::uint8_t>(payloads.deletes_ike_sa ? 0 : sizeof(Spi));
  writer.write_integer<std::uint16_t>(payloads.deleted_spis.size());
  for (const Spi spi : payloads.deleted_spis) writer.write_integer<Spi>(spi);
  return writer.take_output();
}

Bytes encode_selectors(const std::optional<SelectorList>& selectors) {
  if (!selectors) return {};
  IPSECGW_CHECK(selectors->size() <= ChildSelectors::max_list_size,
                "selectors has {} elements, expected at most {}", selectors->size(),
                ChildSelectors::max_list_size);
  WireWriter writer;
  writer.write_integer<std::uint32_t>(selectors->size() << 24U);
  for (const TrafficSelector& selector : *selectors) {
    const std::size_t offset = writer.begin_structure(
        selector.first_address.is_ipv4() ? ipv4_range_selector : ipv6_range_selector,
        selector.ip_protocol);
    writer.write_integer<std::uint16_t>(selector.first_port);
    writer.write_integer<std::uint16_t>(selector.last_port);
    writer.write_bytes(selector.first_address.get_bytes());
    writer.write_bytes(selector.last_address.get_bytes());
    writer.end_structure(offset);
  }
  return writer.take_output();
}

class ChainWriter {
 public:
  // Does nothing if body is empty.
  void add_payload(PayloadType type, ByteSpan body) {
    if (body.empty()) return;
    if (first_type_ == PayloadType::none) {
      first_type_ = type;
    } else {
      writer_.patch_integer<std::uint8_t>(last_offset_, type);
    }
    last_offset_ = writer_.begin_structure(0);
    writer_.write_bytes(body);
    writer_.end_structure(last_offset_);
  }

  [[nodiscard]] PayloadChain take_chain() { return {first_type_, writer_.take_output()}; }

 private:
  WireWriter writer_;
  PayloadType first_type_ = PayloadType::none;
  std::size_t last_offset_ = 0;
};

void add_certificate_request(const Payloads& payloads, ChainWriter& writer) {
  if (!payloads.certificate_request) return;
  writer.add_payload(PayloadType::certificate_request,
                     encode_certificate_body(*payloads.certificate_request));
}

// IDr follows the certificates of the initiator, and precedes those of the responder.
void add_identity_payloads(const Payloads& payloads, ChainWriter& writer) {
  const bool is_request = !payloads.initiator_id_body.empty();
  writer.add_payload(PayloadType::initiator_id, payloads.initiator_id_body);
  if (!is_request) writer.add_payload(PayloadType::responder_id, payloads.responder_id_body);
  for (const Bytes& certificate : payloads.certificates) {
    writer.add_payload(PayloadType::certificate, encode_certificate_body(certificate));
  }
  if (is_request) add_certificate_request(payloads, writer);
  if (is_request) writer.add_payload(PayloadType::responder_id, payloads.responder_id_body);
}

bool precedes_other_payloads(const Notify& notify) {
  return notify.type == NotifyType::cookie || notify.type == NotifyType::rekey_sa;
}

}  // namespace

const Notify* Payloads::find_notify(NotifyType type) const {
  const auto found = std::ranges::find(notifies, type, &Notify::type);
  return found == notifies.end() ? nullptr : &*found;
}

const Notify* Payloads::find_error() const {
  const auto found = std::ranges::find_if(notifies, &Notify::is_error);
  return found == notifies.end() ? nullptr : &*found;
}

Negotiated<Payloads> parse_payloads(const PayloadChain& chain) {
  Payloads payloads;
  WireReader reader(chain.bytes);
  for (PayloadType type = chain.first_type; type != PayloadType::none;) {
    ASSIGN_OR_RETURN(
        const ByteSpan payload,
        reader.read_structure("payload", payload_header_size).map_error(convert_to_syntax_failure));
    // The critical bit is ignored on the types that RFC 7296 defines (section 3.2).
    const bool is_known = type >= PayloadType::security_association && type <= PayloadType::eap;
    if (!is_known && (payload[1] & critical_mask) != 0) {
      const auto number = static_cast<std::uint8_t>(type);
      return make_unexpected(Failure{{NotifyType::unsupported_critical_payload, {number}},
                                     fmt::format("payload type {} is unknown", number)});
    }
    RETURN_IF_ERROR(parse_body(type, payload.subspan(payload_header_size), payloads)
                        .map_error(convert_to_syntax_failure));
    type = PayloadType{payload[0]};
  }
  RETURN_IF_ERROR(reader.check_end("message").map_error(convert_to_syntax_failure));
  return payloads;
}

// The order is that of the figures in sections 1.2 and 1.3, and of section 2.23.
PayloadChain encode_payloads(const Payloads& payloads, ExchangeType exchange_type) {
  const bool is_nonce_first = exchange_type == ExchangeType::create_child_sa;
  ChainWriter writer;
  for (const Notify& notify : payloads.notifies) {
    if (precedes_other_payloads(notify)) {
      writer.add_payload(PayloadType::notify, encode_notify(notify));
    }
  }
  add_identity_payloads(payloads, writer);
  writer.add_payload(PayloadType::authentication, payloads.auth_body);
  writer.add_payload(PayloadType::eap, payloads.eap_body);
  writer.add_payload(PayloadType::configuration, payloads.configuration_body);
  writer.add_payload(PayloadType::security_association, encode_proposals(payloads.proposals));
  if (is_nonce_first) writer.add_payload(PayloadType::nonce, payloads.nonce);
  writer.add_payload(PayloadType::key_exchange, encode_key_exchange(payloads.key_exchange));
  if (!is_nonce_first) writer.add_payload(PayloadType::nonce, payloads.nonce);
  writer.add_payload(PayloadType::initiator_selectors,
                     encode_selectors(payloads.initiator_selectors));
  writer.add_payload(PayloadType::responder_selectors,
                     encode_selectors(payloads.responder_selectors));
  for (const Notify& notify : payloads.notifies) {
    if (!precedes_other_payloads(notify)) {
      writer.add_payload(PayloadType::notify, encode_notify(notify));
    }
  }
  if (exchange_type == ExchangeType::ike_sa_init) add_certificate_request(payloads, writer);
  writer.add_payload(PayloadType::deletion, encode_deletion(payloads));
  return writer.take_chain();
}

Identity decode_identity(ByteSpan id_body) {
  return {IdentityType{id_body[0]}, copy_to_bytes(id_body.subspan(body_header_size))};
}

Bytes encode_identity(const Identity& identity) {
  WireWriter writer;
  writer.write_integer<std::uint32_t>(static_cast<std::uint32_t>(identity.type) << 24U);
  writer.write_bytes(identity.data);
  return writer.take_output();
}

}  // namespace ipsecgw::ike
