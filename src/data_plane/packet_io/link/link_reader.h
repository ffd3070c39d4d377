#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "data_plane/packet_io/direct/aggregate.h"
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
  // Accepts a datagram of a member's steering program on the same terms as a segment. The result
  // aliases its payload.
  [[nodiscard, gnu::always_inline]] Expected<SteeredPacket, DropReason> read_steered_datagram(
      const ReceivedDatagram& datagram) {
    const ByteSpan payload = datagram.payload;
    if (!has_steered_header(payload)) return make_unexpected(DropReason::malformed_segment);
    Link* link =
        find_link(read_big_endian<std::uint64_t>(&payload[offsetof(SteeredHeader, link_id)]),
                  datagram.source);
    if (link == nullptr) return make_unexpected(DropReason::unknown_link);
    const auto counter = read_big_endian<std::uint32_t>(&payload[offsetof(SteeredHeader, counter)]);
    const ByteSpan ip_packet = payload.subspan(sizeof(SteeredHeader));
    const bool is_esp = payload[0] == steered_kind_esp;
    const bool is_new = payload[0] == steered_kind_tenant_aggregate && datagram.segment_size == 0
                            ? link->steered_filter.accept_aggregate_part(counter, ip_packet)
                            : link->steered_filter.accept_counter(counter);
    // ESP with a seen counter may be a further part of an aggregate. Its SA rejects duplicates.
    if (!is_new && !is_esp) return make_unexpected(DropReason::duplicate_segment);
    return SteeredPacket{
        .sender = link->sender,
        .is_esp = is_esp,
        .tunnel_index = read_big_endian<std::uint32_t>(payload.data()) & max_tunnel_index,
        .network_uid = read_big_endian<NetworkUid>(&payload[offsetof(SteeredHeader, network_uid)]),
        .ip_packet = ip_packet,
        .segment_size = datagram.segment_size};
  }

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
  [[nodiscard]] Link* find_link(std::uint64_t link_id, const Endpoint& source) {
    if (cached_link_ == nullptr || link_id != cached_link_id_) cache_link(link_id);
    return cached_link_ != nullptr && cached_link_->endpoint == source ? cached_link_ : nullptr;
  }
  void cache_link(std::uint64_t link_id);
  Expected<void, DropReason> read_segment(const ReceivedDatagram& datagram);
  // Each returns false if the bytes are malformed.
  bool add_fragment(Link& link, const RecordAssembler::Extent& extent, ByteSpan bytes);
  bool read_records(Link& link, std::uint64_t counter, MutableByteSpan stream);
  bool append_record(const Link& link, MutableByteSpan bytes);

  LinkMemberId local_id_;
  DropCounters& drops_;
  absl::flat_hash_map<std::uint64_t, Link> links_;  // By link ID.
  std::uint64_t cached_link_id_ = 0;
  Link* cached_link_ = nullptr;  // The last one that was found, or null.
  // Of former members. An entry is never dropped, because its member may be added again.
  absl::flat_hash_map<LinkMemberId, FinalCounters> final_counters_;
  std::vector<ReceivedRecord> records_;
  // Holds the elements of records_ that spanned segments. Buffers are exchanged with those of the
  // links and never freed, so reassembly stops allocating.
  std::vector<Bytes> assembled_records_;
  std::size_t assembled_count_ = 0;
};

}  // namespace ipsecgw
