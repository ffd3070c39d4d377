#pragma once

#include <absl/container/inlined_vector.h>

#include "proto/types.pb.h"
#include "shared/packet/address_range.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw::esp {

// Checks inner packets against the traffic selectors of one child SA (RFC 4301, sections 4.4.1.1
// and 5.2). With one selector on each side it owns no heap memory.
class SelectorMatcher {
 public:
  // Matches nothing.
  SelectorMatcher() = default;
  explicit SelectorMatcher(const proto::ChildSaParameters& parameters);

  // From a remote selector to a local selector.
  [[nodiscard]] bool matches_inbound(const IpPacketInfo& packet) const {
    return matches_packet(remote_selectors_, local_selectors_, packet);
  }
  // From a local selector to a remote selector.
  [[nodiscard]] bool matches_outbound(const IpPacketInfo& packet) const {
    return matches_packet(local_selectors_, remote_selectors_, packet);
  }
  // Of several child SAs that match an outbound packet, the one with the highest value carries it.
  // For a fragment without ports, the selectors' ports do not count.
  [[nodiscard]] std::uint64_t get_outbound_preference(const IpPacketInfo& packet) const;
  // Each returns addresses that match with every protocol and port, but not all such addresses.
  [[nodiscard]] Ipv4Range find_local_ipv4_range() const {
    return find_ipv4_range(local_selectors_);
  }
  [[nodiscard]] Ipv4Range find_remote_ipv4_range() const {
    return find_ipv4_range(remote_selectors_);
  }

 private:
  struct Selector {
    explicit Selector(const proto::TrafficSelector& selector);
    [[nodiscard]] bool matches_endpoint(const IpPacketInfo& packet, const IpAddress& address,
                                        std::uint16_t port, bool is_destination) const;

    NumericAddressRange addresses;
    std::uint8_t ip_protocol;
    std::uint16_t first_port;
    std::uint16_t last_port;
    std::uint32_t specificity;
  };
  using Selectors = absl::InlinedVector<Selector, 1>;

  static Ipv4Range find_ipv4_range(const Selectors& selectors);
  static bool matches_packet(const Selectors& sources, const Selectors& destinations,
                             const IpPacketInfo& packet);

  Selectors local_selectors_;
  Selectors remote_selectors_;
  std::uint32_t outbound_rank_ = 0;
};

}  // namespace ipsecgw::esp
