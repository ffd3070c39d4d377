#include "data_plane/packet_io/link/record_assembler.h"

#include <algorithm>

#include "data_plane/packet_io/link/link_format.h"

namespace ipsecgw {

bool RecordAssembler::add_piece(Extent extent, ByteSpan bytes, Bytes& record, DropCounters& drops) {
  Piece* piece = nullptr;
  Piece* successor = nullptr;
  for (Piece& candidate : pieces_) {
    if (candidate.bytes.empty()) continue;
    if (candidate.extent.precedes(extent)) piece = &candidate;
    if (extent.precedes(candidate.extent)) successor = &candidate;
  }
  if (piece != nullptr) {
    piece->append_bytes(extent, bytes);
  } else {
    piece = &allocate_piece(successor, drops);
    piece->extent = extent;
    piece->bytes.assign(bytes.begin(), bytes.end());
  }
  if (successor != nullptr) {
    piece->append_bytes(successor->extent, successor->bytes);
    successor->bytes.clear();
  }
  const bool is_complete = piece->extent.starts_record && find_record_end(piece->bytes);
  if (is_complete) record.swap(piece->bytes);
  // No record is larger, since its header has a 16-bit size.
  if (is_complete || piece->bytes.size() > UINT16_MAX) piece->bytes.clear();
  return is_complete;
}

void RecordAssembler::Piece::append_bytes(const Extent& next_extent, ByteSpan next_bytes) {
  extent.last_counter = next_extent.last_counter;
  extent.ends_segment = next_extent.ends_segment;
  bytes.insert(bytes.end(), next_bytes.begin(), next_bytes.end());
}

RecordAssembler::Piece& RecordAssembler::allocate_piece(const Piece* kept_piece,
                                                        DropCounters& drops) {
  const auto piece = std::ranges::min_element(pieces_, {}, [&](const Piece& candidate) {
    return std::tuple(!candidate.bytes.empty(), &candidate == kept_piece,
                      candidate.extent.last_counter);
  });
  if (piece != pieces_.end() && piece->bytes.empty()) return *piece;
  if (pieces_.size() < max_piece_count) {
    pieces_.reserve(max_piece_count);  // Keeps pointers to the elements valid.
    return pieces_.emplace_back();
  }
  drops.count_drop(DropReason::incomplete_record);
  return *piece;
}

}  // namespace ipsecgw
