#pragma once

#include "data_plane/esp/aead_batch.h"
#include "data_plane/node/installed_sa.h"
#include "data_plane/node/packet_path/packet.h"

namespace ipsecgw {

// The fast path makes each pass over at most this many packets.
inline constexpr std::size_t max_vector_size = esp::AeadBatch::max_job_count;

// The packets of one direction, in the order of their arrival.
struct VectorEntry {
  Packet* packet;
  InstalledSa* newest_sa;  // Of its tunnel, or null.
};
using PacketVector = std::span<VectorEntry>;

// Whether a packet probably belongs to a GSO run, which is cheaper to send as datagrams than as
// frames. The last packet of a run may be shorter.
[[nodiscard]] inline bool is_in_run(PacketVector entries, std::size_t index) {
  const auto matches_next = [entries](std::size_t first_index) {
    const VectorEntry& first = entries[first_index];
    const VectorEntry& second = entries[first_index + 1];
    return first.packet->bytes.size() == second.packet->bytes.size() &&
           first.newest_sa == second.newest_sa;
  };
  if (index + 1 < entries.size() && matches_next(index)) return true;
  if (index == 0 || entries[index - 1].newest_sa != entries[index].newest_sa) return false;
  return matches_next(index - 1) || (index > 1 && matches_next(index - 2));
}

// Requires packet.buffer_handle.
[[nodiscard]] inline std::uint8_t* get_writable_bytes(const Packet& packet) {
  return const_cast<std::uint8_t*>(packet.bytes.data());
}

}  // namespace ipsecgw
