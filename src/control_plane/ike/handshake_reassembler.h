// Reassembles the fragmented requests of all half-open SAs of a process, in bounded memory.
#pragma once

#include <list>

#include "control_plane/ike/fragmentation.h"
#include "control_plane/ike/half_open_sa.h"

namespace ipsecgw::ike {

class HandshakeReassembler {
 public:
  // One more incomplete request evicts the one that has received no fragment for the longest time.
  static constexpr std::size_t max_request_count = 1'024;

  // Returns nullopt while fragments are missing, and then the request as the peer would have sent
  // it without fragmentation. Also adapts the size of the fragments that sa sends.
  [[nodiscard]] Expected<std::optional<Bytes>> add_fragment(HalfOpenSa& sa, ByteSpan fragment,
                                                            TimePoint current_time,
                                                            RandomSource& random);
  void discard_expired_requests(TimePoint current_time);

 private:
  using RequestList = std::list<std::pair<IkeSpi, FragmentBuffer>>;

  [[nodiscard]] FragmentBuffer extract_buffer(IkeSpi local_spi);

  RequestList requests_;  // By latest fragment, oldest first.
  std::map<IkeSpi, RequestList::iterator> requests_by_spi_;
};

}  // namespace ipsecgw::ike
