// A response to IKEv1 amplifies nothing, and gets no response itself.
#include "control_plane/ike/ikev1_message.h"
#include "fuzz/fuzz_target.h"
#include "shared/common/text.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  // Aggressive Mode, with a nonce and an identity.
  return make_text_seeds({parse_hex_digits("01020304050607080000000000000000"
                                           "0a1004000000000000000030"
                                           "0500000801020304"
                                           "0000000c01000000c0000201")
                              .value()});
}

void run_input(ByteSpan input) {
  const auto message = ike::parse_ikev1_message(input);
  if (!message || !message->response) return;
  IPSECGW_CHECK(message->response->size() <= input.size(),
                "a response has {} bytes, its request {}", message->response->size(), input.size());
  IPSECGW_CHECK(!ike::parse_ikev1_message(*message->response).value().response,
                "the response to a request of {} bytes gets a response", input.size());
  if (message->identity) std::ignore = message->identity->get_lookup_key();
}

}  // namespace ipsecgw::fuzz
