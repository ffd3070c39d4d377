// The fragments of a peer that has completed IKE_SA_INIT.
#include "control_plane/ike/testing/session_pair.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {

// The two halves of a selector are the fragment's number and count.
std::vector<Bytes> make_seeds() { return {encode_steps({{0x22, Bytes(40)}, {0x12, Bytes(600)}})}; }

void run_input(ByteSpan input) {
  static ike::SessionPair pair;
  if (pair.gateway.half_open_sas.empty()) pair.connect_peer();
  ike::HalfOpenSa sa = pair.gateway.half_open_sas.at(0);
  ike::IkeSaKeys peer_keys = sa.get_keys();
  peer_keys.local_role = ike::Role::initiator;
  const ike::Header header = make_header(peer_keys, ike::ExchangeType::ike_auth, 1, false);
  ike::HandshakeReassembler reassembler;
  SeededRandom random(0);
  for (const Step& step : decode_steps(input)) {
    IPSECGW_CHECK(!reassembler.add_fragment(sa, step.payload, TimePoint(), random),
                  "accepted a forgery");
    const ike::FragmentPosition position{static_cast<std::uint16_t>(step.selector / 16),
                                         static_cast<std::uint16_t>(step.selector % 16)};
    const Bytes fragment = encrypt_message(
        peer_keys, header, {ike::PayloadType::initiator_id, step.payload}, 1, random, position);
    const auto request =
        reassembler.add_fragment(sa, fragment, TimePoint(), random).value_or(std::nullopt);
    if (!request) continue;
    IPSECGW_CHECK(decrypt_message(sa.get_keys(), *request), "the whole request does not decrypt");
    std::ignore = sa.read_auth_request(*request);
    std::ignore = sa.find_request_error({{}, *request});
  }
}

}  // namespace ipsecgw::fuzz
