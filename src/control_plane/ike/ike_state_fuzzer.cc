// Serialized sessions and half-open SAs: what is restored can be serialized again.
#include "control_plane/ike/testing/session_pair.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

template <typename State>
void check_round_trip(const State& state) {
  const SecretBytes serialized = state.serialize_state();
  const Expected<State> restored = State::restore_state(serialized);
  IPSECGW_CHECK(restored && restored->serialize_state() == serialized,
                "a state of {} bytes does not round-trip", serialized.size());
}

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  ike::SessionPair pair;
  const auto record_state = [&](const auto& state) {
    const SecretBytes serialized = state.serialize_state();
    seeds.emplace_back(serialized.begin(), serialized.end());
  };
  const auto record_exchanges = [&] {
    while (!pair.peer.output_queue.empty()) {
      while (!pair.peer.output_queue.empty()) pair.deliver_from(pair.peer);
      record_state(pair.peer.session);
      record_state(pair.gateway.session);
      while (!pair.gateway.output_queue.empty()) pair.deliver_from(pair.gateway);
    }
  };
  pair.enable_kem(ike::Kem::ml_kem_768);  // Its states are a superset of the others.
  pair.start_handshake(pair.peer);
  record_exchanges();
  record_state(pair.gateway.half_open_sas.at(0));
  pair.peer.start_child_rekey();
  record_exchanges();
  pair.peer.start_ike_rekey();
  record_exchanges();
  return seeds;
}

void run_input(ByteSpan input) {
  if (const auto sa = ike::HalfOpenSa::restore_state(input)) check_round_trip(*sa);
  if (const auto session = ike::Session::restore_state(input)) check_round_trip(*session);
}

}  // namespace ipsecgw::fuzz
