// The wire format of a link. Integers are big-endian, and sizes are in bytes.
//
//   segment: version (2) | continuation_size (2) | link_id (8) | counter (6) | part of the stream
//   stream:  record | record | ...
//   record:  size (2) | type (1) | flags (1) | the fields of its type | payload
//   flags:   no DF | transit | has DSCP | from aggregate | ECN (2 bits) | IPv6 | forwarded
//
// With "has DSCP", the last field is one byte with the DS field. A reader ignores unknown flags.
//
// With IPv4, a 1,400-byte inner packet and its ESP overhead fit into one segment at MTU 1,500.
#pragma once

#include <optional>

#include "data_plane/packet_io/link/link_record.h"

namespace ipsecgw {

inline constexpr std::size_t segment_header_size = 18;

struct SegmentHeader {
  // The number of bytes after this header that continue a record of the previous segment.
  std::uint16_t continuation_size = 0;
  std::uint64_t link_id = 0;
  std::uint64_t counter = 0;  // From 1, below 2^48, and never repeated under one link_id.
};

// Names one direction between two ports. Only members of the cluster can compute it.
[[nodiscard]] std::uint64_t make_link_id(LinkMemberId sender, LinkMemberId recipient);

void write_segment_header(MutableByteSpan output, const SegmentHeader& header);
// Returns nullopt if segment has another version, or is shorter than its header states.
[[nodiscard]] std::optional<SegmentHeader> parse_segment_header(ByteSpan segment);

// Returns the number of bytes that precede the payload of record.
[[nodiscard]] std::size_t get_record_header_size(const LinkRecord& record);
// output spans the whole record.
void write_record_header(MutableByteSpan output, const LinkRecord& record);

// Returns the size that the first record in stream states, or nullopt if stream ends before that
// record does.
[[nodiscard]] std::optional<std::size_t> find_record_end(ByteSpan stream);
// Sets every field of record but sender from input, which spans one record and which the payload
// aliases. Returns false if the type is unknown or a size is out of bounds.
[[nodiscard]] bool parse_record(MutableByteSpan input, ReceivedRecord& record);

}  // namespace ipsecgw
