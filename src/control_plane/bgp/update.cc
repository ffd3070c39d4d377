#include "control_plane/bgp/update.h"

#include <absl/functional/function_ref.h>

#include <bitset>

#include "control_plane/ike/encoding/wire.h"
#include "shared/common/packed_prefixes.h"

namespace ipsecgw::bgp {
namespace {

enum AttributeType : std::uint8_t {
  origin_attribute = 1,
  as_path_attribute = 2,
  next_hop_attribute = 3,
  med_attribute = 4,
  local_preference_attribute = 5,
  atomic_aggregate_attribute = 6,
  aggregator_attribute = 7,
  communities_attribute = 8,
  reach_attribute = 14,
  unreach_attribute = 15,
  extended_communities_attribute = 16,
  as4_path_attribute = 17,
  large_communities_attribute = 32,
};

constexpr std::uint8_t optional_flag = 0x80;
constexpr std::uint8_t transitive_flag = 0x40;
constexpr std::uint8_t optional_transitive_flags = optional_flag | transitive_flag;
constexpr std::uint8_t extended_length_flag = 0x10;
constexpr std::uint8_t as_set_segment = 1;
constexpr std::uint8_t as_sequence_segment = 2;
constexpr std::uint8_t max_origin = 2;

struct Attribute {
  std::uint8_t flags = 0;
  std::uint8_t type = 0;
  ByteSpan value;
};

// Returns nullopt if the first attribute exceeds bytes.
std::optional<Attribute> take_attribute(ByteSpan& bytes) {
  const std::size_t offset = (bytes[0] & extended_length_flag) != 0 ? 4 : 3;
  if (bytes.size() < offset) return std::nullopt;
  const std::size_t size = offset == 3 ? bytes[2] : read_big_endian<std::uint16_t>(&bytes[2]);
  if (bytes.size() < offset + size) return std::nullopt;
  const Attribute attribute{bytes[0], bytes[1], bytes.subspan(offset, size)};
  bytes = bytes.subspan(offset + size);
  return attribute;
}

// Returns nullopt if the path is malformed, or has AS 0 (RFC 7607) or a confederation's segment.
std::optional<std::vector<std::uint32_t>> parse_as_path(ByteSpan value, std::size_t as_size) {
  std::vector<std::uint32_t> as_path;
  while (!value.empty()) {
    if (value.size() < 2 || (value[0] != as_set_segment && value[0] != as_sequence_segment) ||
        value[1] == 0 || value.size() < 2 + value[1] * as_size) {
      return std::nullopt;
    }
    for (std::size_t index = 0; index < value[1]; ++index) {
      const std::uint8_t* field = &value[2 + index * as_size];
      const std::uint32_t as_number = as_size == 2 ? read_big_endian<std::uint16_t>(field)
                                                   : read_big_endian<std::uint32_t>(field);
      if (as_number == 0) return std::nullopt;
      if (index == 0 || value[0] == as_sequence_segment) as_path.push_back(as_number);
    }
    value = value.subspan(2 + value[1] * as_size);
  }
  return as_path;
}

Parsed<void> parse_prefixes(ByteSpan packed, AddressFamily family, Failure failure,
                            std::vector<IpPrefix>& prefixes) {
  if (unpack_prefixes(packed, family, prefixes)) return {};
  return make_failure(failure, "an UPDATE has a truncated or overlong IPv{} prefix",
                      static_cast<int>(family));
}

// Removes a field with a 2-byte length from body.
Parsed<ByteSpan> take_section(ByteSpan& body, std::string_view name) {
  if (body.size() < 2 || body.size() - 2 < read_big_endian<std::uint16_t>(body.data())) {
    return make_failure(Failure::malformed_attribute_list,
                        "the {} of an UPDATE exceed the remaining {} bytes", name, body.size());
  }
  const ByteSpan section = body.subspan(2, read_big_endian<std::uint16_t>(body.data()));
  body = body.subspan(2 + section.size());
  return section;
}

class UpdateParser {
 public:
  explicit UpdateParser(bool has_four_byte_as) : has_four_byte_as_(has_four_byte_as) {}

  Parsed<Update> parse_body(ByteSpan body) {
    ASSIGN_OR_RETURN(const ByteSpan withdrawn, take_section(body, "withdrawn routes"));
    ASSIGN_OR_RETURN(const ByteSpan attributes, take_section(body, "attributes"));
    RETURN_IF_ERROR(parse_prefixes(withdrawn, AddressFamily::ipv4, Failure::invalid_network_field,
                                   update_.withdrawn));
    RETURN_IF_ERROR(parse_prefixes(body, AddressFamily::ipv4, Failure::invalid_network_field,
                                   update_.announced));
    RETURN_IF_ERROR(parse_attributes(attributes));
    if (!withdrawn.empty() || !body.empty() || seen_types_.count() > 1) update_.end_of_rib.reset();
    if (withdrawn.empty() && attributes.empty() && body.empty()) {
      update_.end_of_rib = AddressFamily::ipv4;
    }

    if (!update_.announced.empty()) check_path(/*needs_next_hop=*/!body.empty());
    if (update_.defect.empty()) return std::move(update_);
    // The defect may hide the routes that it affects (RFC 7606, section 5.2).
    if (body.empty() && !seen_types_[reach_attribute]) {
      return make_failure(Failure::malformed_attribute_list, "in an UPDATE without routes, {}",
                          update_.defect);
    }
    update_.withdrawn.insert(update_.withdrawn.end(), update_.announced.begin(),
                             update_.announced.end());
    return Update{.withdrawn = std::move(update_.withdrawn), .defect = std::move(update_.defect)};
  }

 private:
  void set_defect(std::string defect) {
    if (update_.defect.empty()) update_.defect = std::move(defect);
  }

  void check_attribute(const Attribute& attribute, std::uint8_t expected_flags, bool is_valid) {
    if ((attribute.flags & optional_transitive_flags) != expected_flags) {
      set_defect(fmt::format("attribute {} has the flags {:#x}", attribute.type, attribute.flags));
    } else if (!is_valid) {
      set_defect(fmt::format("attribute {} is malformed", attribute.type));
    }
  }

  void check_list_attribute(const Attribute& attribute, std::size_t element_size) {
    check_attribute(attribute, optional_transitive_flags,
                    !attribute.value.empty() && attribute.value.size() % element_size == 0);
  }

  void check_path(bool needs_next_hop) {
    for (const AttributeType type : {origin_attribute, as_path_attribute, next_hop_attribute}) {
      if (!seen_types_[type] && (type != next_hop_attribute || needs_next_hop)) {
        set_defect(fmt::format("the mandatory attribute {} is missing", static_cast<int>(type)));
      }
    }
    std::vector<std::uint32_t>& as_path = update_.path.as_path;
    if (as4_path_.size() <= as_path.size()) std::ranges::copy_backward(as4_path_, as_path.end());
    if (as_path.size() > max_as_path_length) {
      set_defect(fmt::format("the AS path is longer than {}", max_as_path_length));
    }
  }

  Parsed<void> parse_attributes(ByteSpan bytes) {
    while (!bytes.empty()) {
      const std::optional<Attribute> attribute = take_attribute(bytes);
      if (!attribute) {
        set_defect("an attribute exceeds the length of all attributes");
        break;
      }
      const bool is_multiprotocol =
          attribute->type == reach_attribute || attribute->type == unreach_attribute;
      if (!seen_types_[attribute->type]) {
        seen_types_.set(attribute->type);
        RETURN_IF_ERROR(is_multiprotocol ? parse_multiprotocol_attribute(*attribute)
                                         : parse_path_attribute(*attribute));
      } else if (is_multiprotocol) {
        return make_failure(Failure::malformed_attribute_list, "an UPDATE repeats attribute {}",
                            attribute->type);
      }
    }
    return {};
  }

  Parsed<void> parse_path_attribute(const Attribute& attribute) {
    const ByteSpan value = attribute.value;
    switch (attribute.type) {
      case origin_attribute:
        check_attribute(attribute, transitive_flag, value.size() == 1 && value[0] <= max_origin);
        break;
      case as_path_attribute: {
        auto as_path = parse_as_path(value, has_four_byte_as_ ? 4 : 2);
        check_attribute(attribute, transitive_flag, as_path.has_value());
        if (as_path) update_.path.as_path = std::move(*as_path);
        break;
      }
      case next_hop_attribute:
        check_attribute(attribute, transitive_flag, value.size() == IpAddress::ipv4_size);
        break;
      case med_attribute:
        check_attribute(attribute, optional_flag, value.size() == 4);
        if (value.size() == 4) update_.path.med = read_big_endian<std::uint32_t>(value.data());
        break;
      case communities_attribute:
        check_list_attribute(attribute, 4);
        break;
      case extended_communities_attribute:
        check_list_attribute(attribute, 8);
        break;
      case large_communities_attribute:
        check_list_attribute(attribute, 12);
        break;
      case as4_path_attribute:
        if (auto as_path = parse_as_path(value, 4); as_path && !has_four_byte_as_) {
          as4_path_ = std::move(*as_path);
        }
        break;
      case local_preference_attribute:
      case atomic_aggregate_attribute:
      case aggregator_attribute:
        break;  // They are discarded, whether they are malformed or not.
      default:
        if ((attribute.flags & optional_flag) != 0) break;
        return make_failure(Failure::unrecognized_well_known_attribute,
                            "an UPDATE has the unknown well-known attribute {}", attribute.type);
    }
    return {};
  }

  Parsed<void> parse_multiprotocol_attribute(const Attribute& attribute) {
    const ByteSpan value = attribute.value;
    const bool is_reach = attribute.type == reach_attribute;
    if (value.size() < (is_reach ? 5 : 3) || (is_reach && value.size() - 5 < value[3])) {
      return make_failure(Failure::optional_attribute_error,
                          "attribute {} of an UPDATE is truncated at {} bytes", attribute.type,
                          value.size());
    }
    check_attribute(attribute, optional_flag, /*is_valid=*/true);
    const std::optional<AddressFamily> family = find_family(value.data(), value[2]);
    if (!family) return {};
    if (!is_reach) {
      if (value.size() == 3) update_.end_of_rib = family;
      return parse_prefixes(value.subspan(3), *family, Failure::optional_attribute_error,
                            update_.withdrawn);
    }
    const std::size_t next_hop_size = value[3];
    if (family == AddressFamily::ipv4 ? next_hop_size != 4
                                      : next_hop_size != 16 && next_hop_size != 32) {
      return make_failure(Failure::optional_attribute_error,
                          "an UPDATE has an IPv{} next hop of {} bytes", static_cast<int>(*family),
                          next_hop_size);
    }
    return parse_prefixes(value.subspan(5 + next_hop_size), *family,
                          Failure::optional_attribute_error, update_.announced);
  }

  const bool has_four_byte_as_;
  Update update_;
  std::bitset<256> seen_types_;
  std::vector<std::uint32_t> as4_path_;
};

void write_attribute(ike::WireWriter& writer, std::uint8_t flags, AttributeType type,
                     ByteSpan value) {
  const bool is_extended = value.size() > 0xff;
  writer.write_integer<std::uint8_t>(flags | (is_extended ? extended_length_flag : 0));
  writer.write_integer<std::uint8_t>(type);
  if (is_extended) writer.write_integer<std::uint8_t>(value.size() >> 8U);
  writer.write_integer<std::uint8_t>(value.size() & 0xffU);
  writer.write_bytes(value);
}

Bytes encode_as_path(const std::vector<std::uint32_t>& as_path, bool has_four_byte_as) {
  IPSECGW_CHECK(!as_path.empty() && as_path.size() <= 0xff, "{} AS numbers", as_path.size());
  ike::WireWriter writer;
  writer.write_integer<std::uint8_t>(as_sequence_segment);
  writer.write_integer<std::uint8_t>(as_path.size());
  for (const std::uint32_t as_number : as_path) {
    if (has_four_byte_as) {
      writer.write_integer<std::uint32_t>(as_number);
    } else {
      writer.write_integer<std::uint16_t>(as_number > 0xffff ? as_trans : as_number);
    }
  }
  return writer.take_output();
}

Bytes encode_path_attributes(const Path& path, const IpAddress& next_hop, bool has_four_byte_as) {
  ike::WireWriter writer;
  write_attribute(writer, transitive_flag, origin_attribute, Bytes{0});
  write_attribute(writer, transitive_flag, as_path_attribute,
                  encode_as_path(path.as_path, has_four_byte_as));
  if (next_hop.is_ipv4()) {
    write_attribute(writer, transitive_flag, next_hop_attribute, next_hop.get_bytes());
  }
  if (path.med != 0) {
    std::array<std::uint8_t, 4> value{};
    write_big_endian(value.data(), path.med);
    write_attribute(writer, optional_flag, med_attribute, value);
  }
  if (!has_four_byte_as && std::ranges::max(path.as_path) > 0xffff) {
    write_attribute(writer, optional_transitive_flags, as4_path_attribute,
                    encode_as_path(path.as_path, /*has_four_byte_as=*/true));
  }
  return writer.take_output();
}

Bytes encode_update(ByteSpan withdrawn, ByteSpan attributes, ByteSpan announced) {
  ike::WireWriter writer;
  for (const ByteSpan section : {withdrawn, attributes}) {
    writer.write_integer<std::uint16_t>(section.size());
    writer.write_bytes(section);
  }
  writer.write_bytes(announced);
  return encode_message(MessageType::update, writer.take_output());
}

// next_hop is null for a withdrawal. The multiprotocol attribute is first (RFC 7606, section 5.1).
Bytes encode_ipv6_update(ByteSpan packed, const IpAddress* next_hop, ByteSpan path_attributes) {
  ike::WireWriter value;
  value.write_integer<std::uint16_t>(get_family_bit(AddressFamily::ipv6));
  value.write_integer<std::uint8_t>(unicast_safi);
  if (next_hop != nullptr) {
    value.write_integer<std::uint8_t>(IpAddress::ipv6_size);
    value.write_bytes(next_hop->get_bytes());
    value.write_integer<std::uint8_t>(0);
  }
  value.write_bytes(packed);
  ike::WireWriter attributes;
  write_attribute(attributes, optional_flag,
                  next_hop != nullptr ? reach_attribute : unreach_attribute, value.take_output());
  attributes.write_bytes(path_attributes);
  return encode_update({}, attributes.take_output(), {});
}

void append_updates(Bytes& output, std::span<const IpPrefix> prefixes, std::size_t attributes_size,
                    absl::FunctionRef<Bytes(ByteSpan packed)> encode_prefixes) {
  constexpr std::size_t max_overhead =
      header_size + 32;  // With a multiprotocol attribute's fields.
  while (!prefixes.empty()) {
    std::string packed;
    while (!prefixes.empty() &&
           max_overhead + attributes_size + packed.size() + get_packed_size(prefixes[0]) <=
               max_message_size) {
      append_packed_prefix(packed, prefixes[0]);
      prefixes = prefixes.subspan(1);
    }
    const Bytes message = encode_prefixes(as_byte_span(packed));
    output.insert(output.end(), message.begin(), message.end());
  }
}

}  // namespace

Parsed<Update> parse_update(ByteSpan body, bool has_four_byte_as) {
  return UpdateParser(has_four_byte_as).parse_body(body);
}

void append_announcements(Bytes& output, std::span<const IpPrefix> prefixes, const Path& path,
                          const IpAddress& next_hop, bool has_four_byte_as) {
  const Bytes attributes = encode_path_attributes(path, next_hop, has_four_byte_as);
  append_updates(output, prefixes, attributes.size(), [&](ByteSpan packed) {
    return next_hop.is_ipv4() ? encode_update({}, attributes, packed)
                              : encode_ipv6_update(packed, &next_hop, attributes);
  });
}

void append_withdrawals(Bytes& output, std::span<const IpPrefix> prefixes) {
  append_updates(output, prefixes, 0, [&](ByteSpan packed) {
    return prefixes[0].address.is_ipv4() ? encode_update(packed, {}, {})
                                         : encode_ipv6_update(packed, nullptr, {});
  });
}

Bytes encode_end_of_rib(AddressFamily family) {
  return family == AddressFamily::ipv4 ? encode_update({}, {}, {})
                                       : encode_ipv6_update({}, nullptr, {});
}

}  // namespace ipsecgw::bgp
