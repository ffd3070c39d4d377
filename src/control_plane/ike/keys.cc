#include "control_plane/ike/keys.h"

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

SecretBytes compute_prf(Prf prf, ByteSpan key, std::initializer_list<ByteSpan> parts) {
  return crypto::compute_hmac(get_properties(prf).hash, key, parts);
}

// prf+ of section 2.13.
SecretBytes expand_key(Prf prf, ByteSpan key, ByteSpan seed, std::size_t size) {
  SecretBytes output;
  SecretBytes block;
  for (std::uint8_t counter = 1; output.size() < size; ++counter) {
    block = compute_prf(prf, key, {block, seed, ByteSpan(&counter, 1)});
    output.insert(output.end(), block.begin(), block.end());
  }
  output.resize(size);
  return output;
}

SecretBytes concatenate_parts(std::initializer_list<ByteSpan> parts) {
  SecretBytes output;
  for (const ByteSpan part : parts) output.insert(output.end(), part.begin(), part.end());
  return output;
}

struct KeySizes {
  std::size_t prf;
  std::size_t integrity;
  std::size_t encryption;
};

std::size_t get_material_size(Cipher cipher) {
  return get_properties(cipher).key_size + get_properties(cipher).salt_size;
}

std::size_t get_material_size(Integrity integrity) {
  return integrity == Integrity::none ? 0 : crypto::get_digest_size(get_properties(integrity).hash);
}

KeySizes get_key_sizes(const IkeSuite& suite) {
  return {.prf = crypto::get_digest_size(get_properties(suite.prf).hash),
          .integrity = get_material_size(suite.integrity),
          .encryption = get_material_size(suite.cipher)};
}

// Selects from the pair of keys at offset, of which the initiator's is first.
ByteSpan select_key(ByteSpan material, std::size_t offset, std::size_t key_size, Role sender) {
  return material.subspan(sender == Role::initiator ? offset : offset + key_size, key_size);
}

}  // namespace

void IkeSaKeys::derive_material(ByteSpan shared_secret, const Nonces& nonces,
                                const IkeSaKeys* predecessor, ByteSpan kem_secret) {
  const SecretBytes both_nonces = concatenate_parts({nonces.initiator, nonces.responder});
  // A rekey exchange belongs to the old IKE SA, so SKEYSEED uses the old PRF (section 2.18).
  const SecretBytes skeyseed =
      predecessor == nullptr
          ? compute_prf(suite.prf, both_nonces, {shared_secret})
          : compute_prf(predecessor->suite.prf, predecessor->get_derivation_key(),
                        {shared_secret, both_nonces, kem_secret});
  has_ppk = predecessor != nullptr && predecessor->has_ppk;
  WireWriter seed;
  seed.write_bytes(both_nonces);
  seed.write_integer<IkeSpi>(initiator_spi);
  seed.write_integer<IkeSpi>(responder_spi);
  const KeySizes sizes = get_key_sizes(suite);
  const std::size_t material_size = 3 * sizes.prf + 2 * sizes.integrity + 2 * sizes.encryption;
  const Bytes seed_bytes = seed.take_output();
  material = expand_key(suite.prf, skeyseed, seed_bytes, material_size);
  if (predecessor != nullptr && predecessor->suite.prf != suite.prf) {
    alternative_material = expand_key(predecessor->suite.prf, skeyseed, seed_bytes, material_size);
  }
}

void IkeSaKeys::mix_ppk(ByteSpan ppk) {
  const std::size_t key_size = get_key_sizes(suite).prf;
  for (const std::size_t offset :
       {std::size_t{0}, material.size() - 2 * key_size, material.size() - key_size}) {
    const MutableByteSpan key = MutableByteSpan(material).subspan(offset, key_size);
    std::ranges::copy(expand_key(suite.prf, ppk, key, key_size), key.begin());
  }
  has_ppk = true;
}

ByteSpan IkeSaKeys::get_derivation_key() const {
  return ByteSpan(material).first(get_key_sizes(suite).prf);
}

ByteSpan IkeSaKeys::get_integrity_key(Role sender) const {
  const KeySizes sizes = get_key_sizes(suite);
  return select_key(material, sizes.prf, sizes.integrity, sender);
}

ByteSpan IkeSaKeys::get_encryption_key(Role sender) const {
  const KeySizes sizes = get_key_sizes(suite);
  return select_key(material, sizes.prf + 2 * sizes.integrity, sizes.encryption, sender);
}

ByteSpan IkeSaKeys::get_authentication_key(Role sender) const {
  const KeySizes sizes = get_key_sizes(suite);
  return select_key(material, material.size() - 2 * sizes.prf, sizes.prf, sender);
}

ChildKeys derive_child_keys(const IkeSaKeys& keys, Role local_role, const EspSuite& suite,
                            ByteSpan shared_secret, const Nonces& nonces, ByteSpan kem_secret) {
  const std::size_t key_size = get_material_size(suite.cipher) + get_material_size(suite.integrity);
  const SecretBytes material =
      expand_key(keys.suite.prf, keys.get_derivation_key(),
                 concatenate_parts({shared_secret, nonces.initiator, nonces.responder, kem_secret}),
                 2 * key_size);
  return {.inbound = copy_to_secret(select_key(material, 0, key_size, invert_role(local_role))),
          .outbound = copy_to_secret(select_key(material, 0, key_size, local_role))};
}

SaId derive_child_id(const ChildKeys& keys, Role local_role) {
  // Every suite takes at least these bytes from the start of the keying material.
  constexpr std::size_t min_key_size = 16;
  const ByteSpan first_key = local_role == Role::initiator ? keys.outbound : keys.inbound;
  const SecretBytes digest =
      crypto::compute_hmac(crypto::HashAlgorithm::sha256, first_key.first(min_key_size),
                           {as_byte_span("ipsecgw SA ID")});
  return std::max<SaId>(read_big_endian<SaId>(digest.data()), 1);
}

SecretBytes compute_intermediate_auth(const IkeSaKeys& keys, Role sender,
                                      ByteSpan unprotected_message) {
  return compute_prf(keys.suite.prf, keys.get_authentication_key(sender), {unprotected_message});
}

SecretBytes compute_signed_octets(const IkeSaKeys& keys, const Transcript& transcript, Role signer,
                                  ByteSpan id_body) {
  const bool is_initiator = signer == Role::initiator;
  return concatenate_parts(
      {is_initiator ? transcript.request : transcript.response,
       is_initiator ? transcript.nonces.responder : transcript.nonces.initiator,
       compute_prf(keys.suite.prf, keys.get_authentication_key(signer), {id_body}),
       transcript.intermediate_auth});
}

SecretBytes compute_psk_auth(const IkeSaKeys& keys, const Transcript& transcript, Role signer,
                             ByteSpan id_body, ByteSpan psk) {
  constexpr std::array<std::uint8_t, 4> shared_key_method{2, 0, 0, 0};
  const Prf prf = keys.suite.prf;
  const SecretBytes code =
      compute_prf(prf, compute_prf(prf, psk, {as_byte_span("Key Pad for IKEv2")}),
                  {compute_signed_octets(keys, transcript, signer, id_body)});
  return concatenate_parts({shared_key_method, code});
}

}  // namespace ipsecgw::ike
