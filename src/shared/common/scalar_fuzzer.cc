// Addresses and quantities: what a parser accepts, it also accepts after formatting.
#include "fuzz/fuzz_target.h"
#include "shared/common/address.h"
#include "shared/common/field_reader.h"
#include "shared/common/units.h"

namespace ipsecgw::fuzz {
namespace {

template <typename Address>
void check_address(std::string_view text) {
  const Expected<Address> address = Address::parse(text);
  if (!address) return;
  IPSECGW_CHECK(Address::parse(address->to_string()) == *address, "{} does not round-trip",
                address->to_string());
}

void check_quantity(std::string_view text, auto parse_value, auto format_value) {
  const auto value = parse_value(text);
  if (!value) return;
  const std::string formatted = format_value(*value);
  IPSECGW_CHECK(parse_value(formatted).has_value(), "the formatted value {} is refused", formatted);
}

}  // namespace

std::vector<Bytes> make_seeds() {
  return make_text_seeds({"192.0.2.1", "10.1.0.0/16", "2001:db8::/32", "[2001:db8::1]:500",
                          "192.0.2.1:4500", "02-00-00-00-00-0A", "0200.0000.000a", "100_000", "1e6",
                          "1.5 Gbit/s", "20mbit", "5 kpps", "1h30m", "2 days", "25%", "Yes"});
}

void run_input(ByteSpan input) {
  const std::string_view text = as_string_view(input);
  check_address<IpAddress>(text);
  check_address<IpPrefix>(text);
  check_address<Endpoint>(text);
  check_address<MacAddress>(text);
  check_quantity(text, parse_bit_rate, format_bit_rate);
  check_quantity(text, parse_packet_rate, format_packet_rate);
  check_quantity(text, parse_duration, format_duration);
  const auto format_value = [](auto value) { return fmt::format("{}", value); };
  check_quantity(text, parse_count, format_value);
  check_quantity(text, parse_number, format_value);
  check_quantity(text, parse_boolean, format_value);
  const double ratio = parse_ratio(text).value_or(0);
  IPSECGW_CHECK(ratio >= 0 && ratio <= 1, "ratio={} is out of range", ratio);
}

}  // namespace ipsecgw::fuzz
