// The state of a child SA that moves with its tunnel.
#pragma once

#include "data_plane/esp/esp_header.h"
#include "shared/common/address.h"
#include "shared/packet/replay_window.h"

namespace ipsecgw {
namespace proto {
class ReleasedCounters;
}  // namespace proto

struct LedgerRecord;

// Every merge is idempotent and commutative in the counters, and never lowers one.
struct SaCounters {
  esp::SequenceNumber next_outbound_number = 1;
  std::uint64_t inbound_byte_count = 0;  // Of whole ESP packets.
  std::uint64_t outbound_byte_count = 0;
  // The source of the packet with the highest number. Port 0 means the endpoint that IKE uses.
  Endpoint observed_peer;
  ReplayWindow window;
  // False after a failover, because the ledger has no byte counts.
  bool are_byte_counts_exact = true;

  [[nodiscard]] proto::ReleasedCounters export_counters(SaId sa_id) const;
  void merge_counters(const SaCounters& other);
  void merge_release(const proto::ReleasedCounters& released);
  // A failed owner may have delivered every number up to its mark and sent every number below its
  // limit, so all of them count as used.
  void merge_sealed_entry(const LedgerRecord& entry);
  // Counts every number of both directions as used, so that the SA carries nothing and is replaced.
  void exhaust_numbers();
};

}  // namespace ipsecgw
