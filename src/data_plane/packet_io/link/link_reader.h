#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "data_plane/packet_io/link/duplicate_filter.h"
#include "data_plane/packet_io/link/link_format.h"
#include "data_plane/packet_io/link/record_assembler.h"
#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"
#include "shared/packet/replay_window.h"

namespace ipsecgw {

// The receiving half of a LinkPort, which states the contracts.
class LinkReader {
 public:
  LinkReader(LinkMemberId local_id, DropCounters& drops) : local_id_(local_id), drops_(drops) {}

  void add_member(LinkMemberId member, const Endpoint& endpoint);
  void remove_member(LinkMemberId member);

  [[nodiscard]] std::span<const ReceivedRecord> read_segments(
      std::span<const ReceivedDatagram> datagrams);
  [[nodiscard]] Expected<SteeredPacket, DropReason> read_steered_datagram(
      const ReceivedDatagram& datagram);

 private:
  struct Link {
    LinkMemberId sender{};
    Endpoint endpoint;
    RecordAssembler assembler;
    ReplayWindow seen_counters;
    DuplicateFilter steered_filter;
  };
  struct FinalCounters {
    std::uint64_t segment_counter = 0;
    std::optional<std::uint32_t> steered_counter;
  };

  // Returns null unless link_id is that of a member whose endpoint is source.
  [[nodiscard]] Link* find_link(std::uint64_t link_id, const Endpoint& source);
  Expected<void, DropReason> read_segment(const ReceivedDatagram& datagram);
  // Each returns false if the bytes are malformed.
  bool add_fragment(Link& link, const RecordAssembler::Extent& extent, ByteSpan bytes);
  bool read_records(Link& link, std::uint64_t counter, MutableByteSpan stream);
  bool append_record(const Link& link, MutableByteSpan bytes);

  LinkMemberId local_id_;
  DropCounters& drops_;
  absl::flat_hash_map<std::uint64_t, Link> links_;  // By link ID.
  // Of former members. An entry is never dropped, because its member may be added again.
  absl::flat_hash_map<LinkMemberId, FinalCounters> final_counters_;
  std::vector<ReceivedRecord> records_;
  // Holds the elements of records_ that spanned segments. Buffers are exchanged with those of the
  // links and never freed, so reassembly stops allocating.
  std::vector<Bytes> assembled_records_;
  std::size_t assembled_count_ = 0;
};

}  // namespace ipsecgw
