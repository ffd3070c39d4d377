#include "control_plane/api/fields/routing_fields.h"

#include <absl/strings/numbers.h>

#include "shared/common/inside_address.h"

namespace ipsecgw {
namespace {

Expected<InsideAddress> parse_inside_address(std::string_view text) {
  const std::size_t slash_index = text.find('/');
  const auto address = IpAddress::parse(text.substr(0, slash_index));
  unsigned length = 0;
  if (!address || slash_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(slash_index + 1)), &length)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected ADDRESS/LENGTH, such as 169.254.10.1/30, got {}", quote_text(text));
  }
  const unsigned min_length = address->get_bit_count() / 2;
  const unsigned max_length = address->get_bit_count() - 1;
  if (length < min_length || length > max_length) {
    return make_error(ErrorCode::invalid_argument, "the prefix length is {}, expected {} to {}",
                      length, min_length, max_length);
  }
  const IpPrefix subnet{address->fill_host_bits(length, false), static_cast<std::uint8_t>(length)};
  // Both addresses of the longest subnet are usable (RFC 3021, RFC 6164).
  const bool is_reserved =
      length < max_length &&
      (*address == subnet.address || (address->is_ipv4() && *address == subnet.get_last_address()));
  const std::uint8_t first_byte = address->get_bytes()[0];
  if (is_reserved || first_byte == 0 || first_byte >= (address->is_ipv4() ? 224 : 255)) {
    return make_error(ErrorCode::invalid_argument, "{} is not a unicast host address of {}",
                      address->to_string(), subnet.to_string());
  }
  return InsideAddress{*address, subnet};
}

void set_transit(proto::NetworkRecord& network, bool allows_transit, FieldInput& /*input*/) {
  network.set_allows_transit(allows_transit);
}

void set_inside_addresses(proto::TunnelRecord& tunnel, const std::vector<InsideAddress>& addresses,
                          FieldInput& input) {
  if (addresses.size() == 2 && addresses[0].address.is_ipv4() == addresses[1].address.is_ipv4()) {
    input.body.reject_field("inside_addresses", "expected at most one address of each family");
  }
  for (const auto& [address, subnet] : addresses) {
    proto::InsideAddress& message = *tunnel.add_inside_addresses();
    message.set_address(to_proto(address));
    message.set_prefix_length(subnet.length);
  }
}

std::vector<std::string> format_inside_addresses(const proto::TunnelRecord& tunnel) {
  std::vector<std::string> texts;
  std::ranges::transform(list_inside_addresses(tunnel), std::back_inserter(texts),
                         &InsideAddress::to_string);
  return texts;
}

}  // namespace

void add_transit_field(FieldTable<proto::NetworkRecord>& fields) {
  fields.add_setting({"transit", FieldType::boolean, "Whether its tunnels reach each other",
                      FieldFlag::none, "", false},
                     "allows_transit", parse_boolean, set_transit,
                     &proto::NetworkRecord::allows_transit);
}

void add_inside_addresses_field(FieldTable<proto::TunnelRecord>& fields) {
  fields.add_list_setting({"inside_addresses", FieldType::text,
                           "The gateway's end of the tunnel, which answers pings from that subnet",
                           FieldFlag::none, "ADDRESS/LENGTH", nullptr, "--inside-address"},
                          "inside_addresses", {0, 2}, parse_inside_address, set_inside_addresses,
                          format_inside_addresses);
}

}  // namespace ipsecgw
