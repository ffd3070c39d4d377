#include "shared/common/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <bit>
#include <limits>

#include "shared/common/text.h"
#include "shared/common/unicode.h"

namespace ipsecgw {
namespace {

// Accepts a netmask, and the wildcard mask of an access list. Returns the prefix length.
Expected<unsigned> parse_mask(const IpAddress& address, std::string_view text) {
  const Expected<IpAddress> mask = IpAddress::parse(text);
  if (mask && mask->is_ipv4()) {
    const auto bits = read_big_endian<std::uint32_t>(mask->get_bytes().data());
    if (bits == ~0U && read_big_endian<std::uint32_t>(address.get_bytes().data()) == 0) {
      return make_error(ErrorCode::invalid_argument,
                        "0.0.0.0 with the mask 255.255.255.255 is ambiguous; write /0 or /32");
    }
    for (const std::uint32_t netmask : {bits, ~bits}) {
      if (std::countl_one(netmask) == std::popcount(netmask)) return std::popcount(netmask);
    }
  }
  return make_error(ErrorCode::invalid_argument, "{} is not a netmask such as 255.255.255.0",
                    quote_text(trim_whitespace(text)));
}

}  // namespace

Expected<IpAddress> IpAddress::from_bytes(ByteSpan bytes) {
  if (bytes.size() == ipv4_size) return read_ipv4(bytes.data());
  if (bytes.size() == ipv6_size) return read_ipv6(bytes.data());
  return make_error(ErrorCode::invalid_argument, "IP address has {} bytes, expected 4 or 16",
                    bytes.size());
}

Expected<IpAddress> IpAddress::parse(std::string_view text) {
  const std::string trimmed(trim_whitespace(replace_invisible_characters(text)));
  const bool is_ipv6 = trimmed.find(':') != std::string::npos;
  std::array<std::uint8_t, ipv6_size> bytes{};
  if (trimmed.find('\0') != std::string::npos ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, trimmed.c_str(), bytes.data()) != 1) {
    return make_error(ErrorCode::invalid_argument, "'{}' is not an IPv4 or IPv6 address", text);
  }
  return is_ipv6 ? read_ipv6(bytes.data()) : read_ipv4(bytes.data());
}

IpAddress IpAddress::fill_host_bits(unsigned prefix_length, bool bit_value) const {
  IpAddress result = *this;
  unsigned host_mask = 0xffU >> (prefix_length % 8);
  for (std::size_t index = prefix_length / 8; index < get_bytes().size(); ++index) {
    result.bytes_[index] = static_cast<std::uint8_t>(bit_value ? bytes_[index] | host_mask
                                                               : bytes_[index] & ~host_mask);
    host_mask = 0xffU;
  }
  return result;
}

std::string IpAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_ipv4() ? AF_INET : AF_INET6, bytes_.data(), text.data(), text.size());
}

Expected<IpPrefix> IpPrefix::parse(std::string_view text) {
  const std::string visible_text = replace_invisible_characters(text);
  text = trim_whitespace(visible_text);
  const std::size_t separator_index =
      text.find(text.find('/') == std::string_view::npos ? ' ' : '/');
  ASSIGN_OR_RETURN(const IpAddress address, IpAddress::parse(text.substr(0, separator_index)));
  unsigned length = address.get_bit_count();
  const std::string_view suffix = text.substr(std::min(separator_index, text.size() - 1) + 1);
  if (address.is_ipv4() && suffix.find('.') != std::string_view::npos) {
    ASSIGN_OR_RETURN(length, parse_mask(address, suffix));
  } else if (separator_index != std::string_view::npos &&
             (!absl::SimpleAtoi(std::string(suffix), &length) ||
              length > address.get_bit_count())) {
    return make_error(ErrorCode::invalid_argument, "prefix length of '{}' is not between 0 and {}",
                      text, address.get_bit_count());
  }
  const IpPrefix prefix{address.fill_host_bits(length, false), static_cast<std::uint8_t>(length)};
  if (prefix.address != address) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' has host bits set; the prefix that contains it is {}", text,
                      prefix.to_string());
  }
  return prefix;
}

std::string IpPrefix::to_string() const {
  return fmt::format("{}/{}", address.to_string(), length);
}

Expected<Endpoint> Endpoint::parse(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  const std::string host(trim_whitespace(text.substr(0, colon_index)));
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  const auto address = IpAddress::parse(has_brackets ? host.substr(1, host.size() - 2) : host);
  unsigned port = 0;
  if (colon_index == std::string_view::npos || !address || address->is_ipv4() == has_brackets ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) ||
      port > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is not an address and port such as 192.0.2.1:500 or [2001:db8::1]:500",
                      text);
  }
  return Endpoint{*address, static_cast<std::uint16_t>(port)};
}

std::string Endpoint::to_string() const {
  return address.is_ipv4() ? fmt::format("{}:{}", address.to_string(), port)
                           : fmt::format("[{}]:{}", address.to_string(), port);
}

Expected<MacAddress> MacAddress::parse(std::string_view text) {
  constexpr std::size_t digit_count = 12;
  const std::vector<std::string> groups =
      absl::StrSplit(std::string(trim_whitespace(text)), absl::ByAnyChar(":-."));
  const auto is_valid_group = [&](const std::string& group) {
    return group.size() * groups.size() == digit_count && group.size() % 2 == 0 &&
           std::all_of(group.begin(), group.end(), absl::ascii_isxdigit);
  };
  if (!std::all_of(groups.begin(), groups.end(), is_valid_group)) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is not a MAC address such as 02:00:00:00:00:01", text);
  }
  const std::string decoded = absl::HexStringToBytes(absl::StrJoin(groups, ""));
  MacAddress address;
  std::copy(decoded.begin(), decoded.end(), address.bytes.begin());
  return address;
}

std::string MacAddress::to_string() const { return fmt::format("{:02x}", fmt::join(bytes, ":")); }

}  // namespace ipsecgw
