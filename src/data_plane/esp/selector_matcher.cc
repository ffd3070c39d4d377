#include "data_plane/esp/selector_matcher.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw::esp {
namespace {

constexpr std::uint16_t max_port = 65535;

bool matches_opaque_port(const IpPacketInfo& packet, bool is_destination) {
  // A fragment must not overlap the first 16 bytes of a transport header (RFC 4301, section 7.2).
  if (!packet.has_ports) return packet.fragment_offset != fragment_offset_unit;
  // A message type belongs to its sender's selector (RFC 4301, section 4.4.1.3).
  return is_destination &&
         (packet.protocol == ip_protocol_icmp || packet.protocol == ip_protocol_icmpv6 ||
          packet.protocol == ip_protocol_mobility);
}

}  // namespace

SelectorMatcher::Selector::Selector(const proto::TrafficSelector& selector)
    : addresses(to_ip_address(selector.first_address()), to_ip_address(selector.last_address())),
      ip_protocol(static_cast<std::uint8_t>(selector.ip_protocol())),
      first_port(static_cast<std::uint16_t>(selector.first_port())),
      last_port(static_cast<std::uint16_t>(selector.last_port())),
      specificity(selector.specificity()) {}

inline bool SelectorMatcher::Selector::matches_endpoint(const IpPacketInfo& packet,
                                                        const IpAddress& address,
                                                        std::uint16_t port,
                                                        bool is_destination) const {
  if (!addresses.contains(address)) return false;
  if (ip_protocol != 0 && ip_protocol != packet.protocol) return false;
  // RFC 7296, section 3.13.1: ANY is 0-65535 and includes OPAQUE, which is 65535-0.
  if (first_port == 0 && last_port == max_port) return true;
  if (first_port == max_port && last_port == 0) return matches_opaque_port(packet, is_destination);
  return packet.has_ports && first_port <= port && port <= last_port;
}

SelectorMatcher::SelectorMatcher(const proto::ChildSaParameters& parameters)
    : local_selectors_(parameters.local_selectors().begin(), parameters.local_selectors().end()),
      remote_selectors_(parameters.remote_selectors().begin(), parameters.remote_selectors().end()),
      outbound_rank_(parameters.outbound_rank()) {}

std::uint64_t SelectorMatcher::get_outbound_preference(const IpPacketInfo& packet) const {
  const auto find_specificity = [&](const Selectors& selectors, const IpAddress& address,
                                    std::uint16_t port, bool is_destination) {
    std::uint32_t specificity = 0;
    for (const Selector& selector : selectors) {
      if (packet.is_fragment && !packet.has_ports
              ? selector.addresses.contains(address)
              : selector.matches_endpoint(packet, address, port, is_destination)) {
        specificity = std::max(specificity, selector.specificity);
      }
    }
    return specificity;
  };
  return (std::uint64_t{outbound_rank_} << 32U) +
         find_specificity(local_selectors_, packet.source, packet.source_port,
                          /*is_destination=*/false) +
         find_specificity(remote_selectors_, packet.destination, packet.destination_port,
                          /*is_destination=*/true);
}

Ipv4Range SelectorMatcher::find_ipv4_range(const Selectors& selectors) {
  for (const Selector& selector : selectors) {
    const Ipv4Range range = selector.addresses.to_ipv4();
    if (range.first <= range.last && selector.ip_protocol == 0 && selector.first_port == 0 &&
        selector.last_port == max_port) {
      return range;
    }
  }
  return {};
}

bool SelectorMatcher::matches_packet(const Selectors& sources, const Selectors& destinations,
                                     const IpPacketInfo& packet) {
  const auto matches_source = [&](const Selector& selector) {
    return selector.matches_endpoint(packet, packet.source, packet.source_port,
                                     /*is_destination=*/false);
  };
  const auto matches_destination = [&](const Selector& selector) {
    return selector.matches_endpoint(packet, packet.destination, packet.destination_port,
                                     /*is_destination=*/true);
  };
  return std::any_of(sources.begin(), sources.end(), matches_source) &&
         std::any_of(destinations.begin(), destinations.end(), matches_destination);
}

}  // namespace ipsecgw::esp
