#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "data_plane/packet_io/link/link_format.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {

// The sending half of a LinkPort, which states the contracts.
class LinkWriter {
 public:
  LinkWriter(LinkMemberId local_id, std::size_t mtu, DatagramOutput& output)
      : local_id_(local_id), mtu_(mtu), output_(output) {}

  void add_member(LinkMemberId member, const Endpoint& endpoint);
  void remove_member(LinkMemberId member) { links_.erase(member); }
  [[nodiscard]] bool has_member(LinkMemberId member) const { return links_.contains(member); }

  [[nodiscard]] MutableByteSpan reserve_record(LinkMemberId recipient, const LinkRecord& record,
                                               std::size_t payload_size);
  void flush_segments();

 private:
  struct Path {
    Endpoint endpoint;
    std::uint64_t link_id = 0;
    std::size_t body_size = 0;  // Stream bytes per segment.
  };

  // Whole records for one link that fit into one GSO message. Keeping the segment headers apart
  // from the stream leaves each payload contiguous.
  struct Burst {
    Path path;
    MutableByteSpan free_space;  // Part of stream.
    std::array<std::array<std::uint8_t, segment_header_size>, max_gso_segment_count> headers;
    std::array<std::uint8_t, max_udp_payload_size> stream;
  };

  struct Link {
    Path path;
    Burst* burst = nullptr;  // Open only while flush_count equals flush_count_.
    std::uint64_t flush_count = 0;
  };

  void open_burst(Link& link);
  void append_segments(Burst& burst);

  LinkMemberId local_id_;
  std::size_t mtu_;
  DatagramOutput& output_;
  absl::flat_hash_map<LinkMemberId, Link> links_;
  // Shared by all links, so removing a member and adding it again cannot repeat a counter.
  std::uint64_t segment_count_ = 0;
  std::uint64_t flush_count_ = 1;
  std::vector<std::unique_ptr<Burst>> bursts_;
  std::size_t used_burst_count_ = 0;
  std::vector<OutgoingDatagram> segments_;
};

}  // namespace ipsecgw
