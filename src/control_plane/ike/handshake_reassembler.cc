#include "control_plane/ike/handshake_reassembler.h"

#include "control_plane/ike/step.h"

namespace ipsecgw::ike {

Expected<std::optional<Bytes>> HandshakeReassembler::add_fragment(HalfOpenSa& sa, ByteSpan fragment,
                                                                  TimePoint current_time,
                                                                  RandomSource& random) {
  ASSIGN_OR_RETURN(const Header header, parse_header(fragment));
  ASSIGN_OR_RETURN(PayloadChain content, decrypt_message(sa.get_keys(), fragment));
  sa.adapt_to_fragment(fragment);
  FragmentBuffer buffer = extract_buffer(sa.get_local_spi());
  ASSIGN_OR_RETURN(const auto whole,
                   buffer.add_datagram(fragment, std::move(content), current_time));
  if (whole) {
    IkeSaKeys peer_keys = sa.get_keys();
    peer_keys.local_role = Role::initiator;
    return encrypt_message(peer_keys, header, *whole, IvAllocator(random).allocate_iv(), random);
  }
  if (requests_.size() == max_request_count) std::ignore = extract_buffer(requests_.front().first);
  requests_by_spi_[sa.get_local_spi()] =
      requests_.emplace(requests_.end(), sa.get_local_spi(), std::move(buffer));
  return std::nullopt;
}

void HandshakeReassembler::discard_expired_requests(TimePoint current_time) {
  for (auto request = requests_.begin(); request != requests_.end();) {
    const auto& [local_spi, buffer] = *request++;
    if (buffer.get_expiry_time() <= current_time) std::ignore = extract_buffer(local_spi);
  }
}

FragmentBuffer HandshakeReassembler::extract_buffer(IkeSpi local_spi) {
  const auto entry = requests_by_spi_.extract(local_spi);
  if (entry.empty()) return {};
  FragmentBuffer buffer = std::move(entry.mapped()->second);
  requests_.erase(entry.mapped());
  return buffer;
}

}  // namespace ipsecgw::ike
