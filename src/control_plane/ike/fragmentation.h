// IKE fragmentation (RFC 7383).
#pragma once

#include <map>

#include "control_plane/ike/message.h"
#include "shared/common/time.h"

namespace ipsecgw::ike {

// The IKE message sizes that fill an IPv6 packet of 1,280 bytes and an IPv4 packet of 576 bytes.
inline constexpr std::size_t default_max_message_size = 1228;
inline constexpr std::size_t min_max_message_size = 544;

// Returns the size above which the local end fragments a message, or zero if the peer's
// IKE_SA_INIT message does not allow it.
[[nodiscard]] std::size_t negotiate_max_message_size(const Payloads& peer_sa_init);

// Lowers max_message_size to that which the peer chose, if message is its first fragment.
void adapt_max_message_size(ByteSpan message, std::size_t& max_message_size);

// A whole message, or its fragments.
struct EncryptedMessage {
  Bytes first_datagram;
  std::vector<Bytes> later_fragments;

  [[nodiscard]] std::vector<Bytes> take_datagrams();
};

class IvAllocator;

[[nodiscard]] EncryptedMessage encrypt_fragments(const IkeSaKeys& keys, const Header& header,
                                                 const Payloads& payloads,
                                                 std::size_t max_message_size,
                                                 IvAllocator& iv_allocator, RandomSource& random);

// The fragments of one message. It is never stored: a sender retransmits all fragments.
class FragmentBuffer {
 public:
  static constexpr std::size_t max_fragment_count = 96;
  static constexpr std::size_t max_content_size = 32'768;
  // From the first fragment. It is the default timeout of a request (RFC 7383, section 2.6).
  static constexpr Duration reassembly_timeout = 143s;

  // content is decrypt_message() of datagram. Returns the content of the whole message if datagram
  // is not a fragment or was the last missing one. A fragment with a higher message ID or fragment
  // count replaces the buffered ones.
  [[nodiscard]] Expected<std::optional<PayloadChain>> add_datagram(ByteSpan datagram,
                                                                   PayloadChain content,
                                                                   TimePoint current_time);

  // TimePoint::max() if the buffer is empty.
  [[nodiscard]] TimePoint get_expiry_time() const { return expiry_time_; }
  void discard_expired_fragments(TimePoint current_time);

 private:
  std::pair<MessageId, std::uint16_t> message_id_and_count_;
  std::map<std::uint16_t, PayloadChain> fragments_;
  std::size_t content_size_ = 0;
  TimePoint expiry_time_ = TimePoint::max();
};

}  // namespace ipsecgw::ike
