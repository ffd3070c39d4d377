#include "control_plane/ike/key_agreement.h"

namespace ipsecgw::ike {
namespace {

// Both kinds of method share one registry, and one field of the KE payload.
DhGroup encode_method(Kem kem) { return DhGroup{static_cast<TransformCode>(kem)}; }

Negotiated<void> check_method(Kem expected_kem, const Payloads& payloads) {
  if (payloads.key_exchange.group == encode_method(expected_kem)) return {};
  return make_failure(NotifyType::invalid_syntax, "the KE payload has method {}, expected {}",
                      static_cast<TransformCode>(payloads.key_exchange.group),
                      to_string(expected_kem));
}

Failure describe_kem_error(const Error& error) {
  return {{NotifyType::invalid_syntax}, "KE payload: " + error.message};
}

}  // namespace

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

Negotiated<KemShare> start_kem_exchange(Kem kem, RandomSource& random, Payloads& request) {
  ASSIGN_OR_RETURN(crypto::KeyPair pair,
                   crypto::generate_ml_kem_key_pair(get_properties(kem).parameter_set, random)
                       .map_error(describe_kem_error));
  request.key_exchange = {encode_method(kem), std::move(pair.public_value)};
  return KemShare{kem, std::move(pair.private_key)};
}

Negotiated<SecretBytes> answer_kem_exchange(Kem kem, const Payloads& request, RandomSource& random,
                                            Payloads& response) {
  RETURN_IF_ERROR(check_method(kem, request));
  ASSIGN_OR_RETURN(crypto::Encapsulation encapsulation,
                   crypto::encapsulate_secret(get_properties(kem).parameter_set,
                                              request.key_exchange.public_value, random)
                       .map_error(describe_kem_error));
  response.key_exchange = {encode_method(kem), std::move(encapsulation.ciphertext)};
  return std::move(encapsulation.shared_secret);
}

Negotiated<SecretBytes> finish_kem_exchange(const KemShare& share, const Payloads& response) {
  if (const Notify* error = response.find_error()) {
    // The peer has discarded its state, so another attempt may succeed (RFC 9370, section 2.2.4).
    return make_failure(
        error->type == NotifyType::state_not_found ? NotifyType::temporary_failure : error->type,
        "the peer answered the {} exchange with {}", to_string(share.kem), to_string(error->type));
  }
  RETURN_IF_ERROR(check_method(share.kem, response));
  return crypto::decapsulate_secret(get_properties(share.kem).parameter_set, share.private_key,
                                    response.key_exchange.public_value)
      .map_error(describe_kem_error);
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
