// One thread's end of its links: the packed, duplicate-free channels between front ends and
// workers.
#pragma once

#include <memory>

#include "data_plane/packet_io/link/link_record.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

class LinkReader;

[[nodiscard]] LinkMemberId make_link_member_id(const IncarnationId& frontend);
[[nodiscard]] LinkMemberId make_link_member_id(const WorkerId& worker);

inline constexpr std::size_t min_link_mtu = 576;
inline constexpr std::size_t default_link_mtu = 1500;
inline constexpr std::size_t max_link_mtu = 65'535;

// The records for one member form a byte stream that is cut into datagrams (segments) of exactly
// the MTU, so there is no padding and no IP fragment, and a burst is one GSO message. Records keep
// their order unless the network reorders segments. A record can be lost, but is never delivered
// twice, even if its sender is removed and added again. Sans-I/O, and not thread-safe.
class LinkPort {
 public:
  // mtu is that of the internal network, in [min_link_mtu, max_link_mtu]. The two ends of a link
  // need not agree on it. output and drops must outlive this port.
  LinkPort(LinkMemberId local_id, std::size_t mtu, DatagramOutput& output, DropCounters& drops);
  ~LinkPort();

  // Segments are accepted only from a member's endpoint, and only if they name both it and this
  // port. Both methods are idempotent. Records that are already written are still sent.
  void add_member(LinkMemberId member, const Endpoint& endpoint);
  void remove_member(LinkMemberId member);
  [[nodiscard]] bool has_member(LinkMemberId member) const;

  // Appends a record and returns its uninitialized payload, which is contiguous and which the
  // caller may write until flush_segments(). recipient must be a member, and payload_size at most
  // max_link_payload_size.
  [[nodiscard]] MutableByteSpan reserve_record(LinkMemberId recipient, const LinkRecord& record,
                                               std::size_t payload_size);
  // As reserve_record(), with a copy of payload.
  void write_record(LinkMemberId recipient, const LinkRecord& record, ByteSpan payload = {});

  // Sends every record written since the last call, as one batch. No other method sends.
  void flush_segments();

  // Returns the records that datagrams complete, in order, and counts what it drops. The result is
  // valid until the next call, and its payloads may alias those of datagrams.
  [[nodiscard]] std::span<const ReceivedRecord> read_segments(
      std::span<const ReceivedDatagram> datagrams);
  // For steered datagrams, which are read one by one.
  [[nodiscard]] LinkReader& get_reader();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ipsecgw
