// What anybody can send to port 500: the header, cleartext payloads and IKE_SA_INIT screening.
#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/session_pair.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {

// The messages of a handshake and a rekey, with the encrypted ones rewritten as cleartext.
std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  ike::SessionPair pair;
  const auto record_exchanges = [&] {
    while (!pair.peer.output_queue.empty()) {
      Bytes& message = seeds.emplace_back(pair.peer.output_queue.front().payload);
      const ike::Header header = ike::parse_header(message).value();
      if (!header.is_sa_init_request()) {
        const auto chain = decrypt_message(pair.gateway.half_open_sas.at(0).get_keys(), message);
        message = encode_plain_message(header, parse_payloads(chain.value()).value());
      }
      pair.deliver_from(pair.peer);
      pair.deliver_from(pair.gateway);
    }
  };
  pair.gateway.requires_cookie = true;
  pair.start_handshake(pair.peer);
  record_exchanges();
  pair.peer.start_child_rekey();
  record_exchanges();
  return seeds;
}

void run_input(ByteSpan input) {
  const ike::Datagram datagram{.payload = {input.begin(), input.end()}};
  std::ignore = screen_sa_init(datagram, {}, std::nullopt);
  std::ignore = screen_sa_init(datagram, {}, ike::CookieRule{as_byte_span("cookie secret")});

  // parse_header() would refuse each mutation that changes the size of the message.
  if (input.size() < ike::Header::size) return;
  const auto payloads = ike::parse_plain_message(input);
  if (!payloads) return;
  std::ignore = ike::format_proposals(payloads->proposals);
  if (!payloads->initiator_id_body.empty()) {
    std::ignore = ike::decode_identity(payloads->initiator_id_body).to_typed_string();
  }
}

}  // namespace ipsecgw::fuzz
