#include "control_plane/ike/intermediate.h"

#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/message.h"

namespace ipsecgw::ike {

void complete_intermediate_exchange(const PayloadChain& request, const PayloadChain& response,
                                    ByteSpan kem_secret, IkeSaKeys& keys, Transcript& transcript) {
  WireWriter writer;
  for (const Role sender : {Role::initiator, Role::responder}) {
    const bool is_response = sender == Role::responder;
    Header header =
        make_header(keys, ExchangeType::ike_intermediate, intermediate_message_id, is_response);
    header.is_from_initiator = !is_response;
    writer.write_bytes(compute_intermediate_auth(
        keys, sender, encode_unprotected_message(header, is_response ? response : request)));
  }
  writer.write_integer<MessageId>(keys.get_auth_message_id());
  transcript.intermediate_auth = writer.take_output();
  const IkeSaKeys previous_keys = keys;
  keys.derive_material(kem_secret, transcript.nonces, &previous_keys);
}

}  // namespace ipsecgw::ike
