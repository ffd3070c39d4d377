#include "data_plane/transfer/sa_counters.h"

#include "proto/release.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/ledger_message.h"

namespace ipsecgw {

void SaCounters::merge_counters(const SaCounters& other) {
  if (other.window.get_highest_number() > window.get_highest_number()) {
    observed_peer = other.observed_peer;
  } else if (other.window.get_highest_number() == window.get_highest_number() &&
             other.observed_peer.port == 0) {
    observed_peer = {};  // As in LedgerRecord::merge_counters().
  }
  window.merge_window(other.window);
  inbound_byte_count = std::max(inbound_byte_count, other.inbound_byte_count);
  outbound_byte_count = std::max(outbound_byte_count, other.outbound_byte_count);
  are_byte_counts_exact = are_byte_counts_exact && other.are_byte_counts_exact;
  next_outbound_number = std::max(next_outbound_number, other.next_outbound_number);
}

proto::ReleasedCounters SaCounters::export_counters(SaId sa_id) const {
  proto::ReleasedCounters released;
  released.set_sa_id(sa_id);
  released.set_next_outbound_number(next_outbound_number);
  released.set_highest_inbound_number(window.get_highest_number());
  for (const std::uint64_t word : window.export_bitmap()) released.add_replay_bitmap(word);
  if (observed_peer.port != 0) *released.mutable_observed_peer() = to_proto(observed_peer);
  released.set_inbound_byte_count(inbound_byte_count);
  released.set_outbound_byte_count(outbound_byte_count);
  released.set_are_byte_counts_exact(are_byte_counts_exact);
  return released;
}

void SaCounters::merge_release(const proto::ReleasedCounters& released) {
  const std::span bitmap(released.replay_bitmap().data(), released.replay_bitmap().size());
  merge_counters({.next_outbound_number = released.next_outbound_number(),
                  .inbound_byte_count = released.inbound_byte_count(),
                  .outbound_byte_count = released.outbound_byte_count(),
                  .observed_peer = to_endpoint(released.observed_peer()),
                  .window = ReplayWindow(released.highest_inbound_number(), bitmap),
                  .are_byte_counts_exact = released.are_byte_counts_exact()});
}

void SaCounters::merge_sealed_entry(const LedgerRecord& entry) {
  merge_counters({.next_outbound_number = entry.outbound_limit,
                  .observed_peer = entry.peer,
                  .window = ReplayWindow(entry.inbound_mark),
                  .are_byte_counts_exact = false});
}

void SaCounters::exhaust_numbers() {
  // Above what any peer reaches, and far enough from 2^64 that reservations do not overflow.
  constexpr esp::SequenceNumber unreachable_number = esp::SequenceNumber{1} << 63U;
  merge_counters(
      {.next_outbound_number = unreachable_number, .window = ReplayWindow(unreachable_number)});
}

}  // namespace ipsecgw
