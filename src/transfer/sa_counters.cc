#include "transfer/sa_counters.h"

#include "common/proto_conversion.h"
#include "proto/membership.pb.h"
#include "proto/release.pb.h"

namespace ipsecgw {
namespace {

void merge_counters(SaCounters& counters, const SaCounters& other) {
  if (other.window.get_highest_number() > counters.window.get_highest_number()) {
    counters.observed_peer = other.observed_peer;
  } else if (other.window.get_highest_number() == counters.window.get_highest_number() &&
             other.observed_peer.port == 0) {
    counters.observed_peer = {};  // As in LedgerRecord::merge_counters().
  }
  counters.window.merge_window(other.window);
  counters.next_outbound_number =
      std::max(counters.next_outbound_number, other.next_outbound_number);
}

}  // namespace

proto::ReleasedCounters SaCounters::export_counters(SaId sa_id) const {
  proto::ReleasedCounters released;
  released.set_sa_id(sa_id);
  released.set_next_outbound_number(next_outbound_number);
  released.set_highest_inbound_number(window.get_highest_number());
  for (const std::uint64_t word : window.export_bitmap()) released.add_replay_bitmap(word);
  if (observed_peer.port != 0) *released.mutable_observed_peer() = to_proto(observed_peer);
  return released;
}

void SaCounters::merge_release(const proto::ReleasedCounters& released) {
  const std::span bitmap(released.replay_bitmap().data(), released.replay_bitmap().size());
  merge_counters(*this, {.next_outbound_number = released.next_outbound_number(),
                         .observed_peer = to_endpoint(released.observed_peer()),
                         .window = ReplayWindow(released.highest_inbound_number(), bitmap)});
}

void SaCounters::merge_sealed_entry(const proto::LedgerEntry& entry) {
  merge_counters(*this, {.next_outbound_number = entry.outbound_limit(),
                         .observed_peer = to_endpoint(entry.peer()),
                         .window = ReplayWindow(entry.inbound_mark())});
}

}  // namespace ipsecgw
