#include "data_plane/esp/fragment_tracker.h"

namespace ipsecgw::esp {

void FragmentTracker::add_first_fragment(const IpPacketInfo& fragment) {
  if (!history_) history_ = std::make_unique<History>();
  history_->datagrams[history_->added_count++ % max_datagram_count] = get_datagram_id(fragment);
}

bool FragmentTracker::continues_datagram(const IpPacketInfo& fragment) const {
  if (!history_ || fragment.fragment_offset == 0) return false;
  const auto datagrams =
      std::span(history_->datagrams).first(std::min(history_->added_count, max_datagram_count));
  return std::ranges::count(datagrams, get_datagram_id(fragment)) != 0;
}

FragmentTracker::DatagramId FragmentTracker::get_datagram_id(const IpPacketInfo& fragment) {
  // IPv6 reassembly ignores the protocol (RFC 8200, section 4.5).
  return {fragment.source, fragment.destination,
          fragment.source.is_ipv4() ? fragment.protocol : std::uint8_t{0}, fragment.fragment_id};
}

}  // namespace ipsecgw::esp
