// IPv4 and IPv6 addresses, prefixes and endpoints, and Ethernet addresses.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstring>
#include <string>
#include <string_view>

#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw {

enum class AddressFamily : std::uint8_t { ipv4 = 4, ipv6 = 6 };

// The default value is 0.0.0.0. Addresses are ordered by family, then numerically.
class IpAddress {
 public:
  static constexpr std::size_t ipv4_size = 4;
  static constexpr std::size_t ipv6_size = 16;

  // Each reads an address in network byte order. The caller checks the bounds.
  [[nodiscard]] static IpAddress read_ipv4(const std::uint8_t* source) {
    IpAddress address;
    std::copy_n(source, ipv4_size, address.bytes_.begin());
    return address;
  }
  [[nodiscard]] static IpAddress read_ipv6(const std::uint8_t* source) {
    IpAddress address;
    address.family_ = AddressFamily::ipv6;
    std::copy_n(source, ipv6_size, address.bytes_.begin());
    return address;
  }

  // Fails unless bytes has ipv4_size or ipv6_size elements.
  [[nodiscard]] static Expected<IpAddress> from_bytes(ByteSpan bytes);
  [[nodiscard]] static Expected<IpAddress> parse(std::string_view text);

  [[nodiscard]] AddressFamily get_family() const { return family_; }
  [[nodiscard]] bool is_ipv4() const { return family_ == AddressFamily::ipv4; }
  [[nodiscard]] unsigned get_bit_count() const { return is_ipv4() ? 32 : 128; }
  // The result aliases this object and is in network byte order.
  [[nodiscard]] ByteSpan get_bytes() const {
    return {bytes_.data(), is_ipv4() ? ipv4_size : ipv6_size};
  }
  // Returns this address with every bit after the first prefix_length set to bit_value.
  [[nodiscard]] IpAddress fill_host_bits(unsigned prefix_length, bool bit_value) const;
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const IpAddress&) const = default;
  // The compiler inlines this memcmp, but not that of the defaulted operator.
  bool operator==(const IpAddress& other) const {
    return family_ == other.family_ &&
           std::memcmp(bytes_.data(), other.bytes_.data(), ipv6_size) == 0;
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const IpAddress& address) {
    return Hash::combine(std::move(hash), address.family_, address.bytes_);
  }

 private:
  AddressFamily family_ = AddressFamily::ipv4;
  std::array<std::uint8_t, ipv6_size> bytes_{};  // Zero after the first 4 bytes for IPv4.
};

struct IpPrefix {
  IpAddress address;  // Its host bits are zero.
  std::uint8_t length = 0;

  // Accepts "address/length", or an address alone as a host prefix. Rejects nonzero host bits.
  [[nodiscard]] static Expected<IpPrefix> parse(std::string_view text);

  [[nodiscard]] IpAddress get_last_address() const { return address.fill_host_bits(length, true); }
  [[nodiscard]] bool contains(const IpAddress& other) const {
    return other.fill_host_bits(length, false) == address;
  }
  [[nodiscard]] bool overlaps(const IpPrefix& other) const {
    return contains(other.address) || other.contains(address);
  }
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const IpPrefix&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const IpPrefix& prefix) {
    return Hash::combine(std::move(hash), prefix.address, prefix.length);
  }
};

struct Endpoint {
  IpAddress address;
  std::uint16_t port = 0;

  // Accepts "192.0.2.1:500" and "[2001:db8::1]:500".
  [[nodiscard]] static Expected<Endpoint> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Endpoint&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Endpoint& endpoint) {
    return Hash::combine(std::move(hash), endpoint.address, endpoint.port);
  }
};

struct MacAddress {
  std::array<std::uint8_t, 6> bytes{};

  // Accepts "02:00:00:00:00:0a", "02-00-00-00-00-0A" and "0200.0000.000a".
  [[nodiscard]] static Expected<MacAddress> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const MacAddress&) const = default;
};

}  // namespace ipsecgw
