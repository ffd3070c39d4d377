#include "control_plane/ike/key_agreement.h"

namespace ipsecgw::ike {

KeyShare KeyShare::generate(DhGroup group, RandomSource& random) {
  constexpr std::size_t nonce_size = 32;  // Half the key of the largest PRF (RFC 7296, 2.10).
  KeyShare share{Bytes(nonce_size), group};
  random.fill_bytes(share.nonce);
  if (group != DhGroup::none) {
    share.key_pair = crypto::generate_key_pair(get_properties(group).method, random);
  }
  return share;
}

void KeyShare::add_to_payloads(Payloads& payloads) const {
  payloads.nonce = nonce;
  payloads.key_exchange = {group, key_pair.public_value};
}

Negotiated<KeyAgreement> agree_on_keys(const KeyShare& local_share, Role local_role,
                                       const Payloads& peer_payloads) {
  if (peer_payloads.nonce.empty()) {
    return make_failure(NotifyType::invalid_syntax, "the nonce payload is missing");
  }
  KeyAgreement agreement{local_role, local_role == Role::initiator
                                         ? Nonces{local_share.nonce, peer_payloads.nonce}
                                         : Nonces{peer_payloads.nonce, local_share.nonce}};
  if (local_share.group == DhGroup::none) return agreement;

  const KeyExchange& key_exchange = peer_payloads.key_exchange;
  if (key_exchange.group != local_share.group) {
    return make_failure(NotifyType::invalid_syntax, "the KE payload has group {}, expected {}",
                        to_string(key_exchange.group), to_string(local_share.group));
  }
  auto secret = crypto::compute_shared_secret(get_properties(local_share.group).method,
                                              local_share.key_pair, key_exchange.public_value);
  if (!secret) {
    return make_failure(NotifyType::invalid_syntax, "KE payload: {}", secret.error().message);
  }
  agreement.shared_secret = std::move(*secret);
  return agreement;
}

std::optional<DhGroup> find_requested_group(const Payloads& response,
                                            std::span<const DhGroup> allowed_groups) {
  const Notify* notify = response.find_notify(NotifyType::invalid_ke_payload);
  if (notify == nullptr || notify->data.size() != sizeof(std::uint16_t)) return std::nullopt;
  const DhGroup group{read_big_endian<std::uint16_t>(notify->data.data())};
  if (std::ranges::find(allowed_groups, group) == allowed_groups.end()) return std::nullopt;
  return group;
}

std::uint64_t generate_nonzero_id(RandomSource& random) {
  return std::max<std::uint64_t>(random.generate_integer<std::uint64_t>(), 1);
}

}  // namespace ipsecgw::ike
