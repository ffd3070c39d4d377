#include "shared/crypto/mschapv2.h"

#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <boost/locale/encoding_utf.hpp>

#include "shared/crypto/der.h"
#include "shared/crypto/hash.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {
namespace {

constexpr std::size_t md4_size = 16;
constexpr std::size_t des_block_size = 8;
constexpr std::size_t des_key_size = 7;  // Without parity bits.
constexpr std::size_t session_key_size = 16;

// MD4 and DES have a library context of their own, so that TLS and X.509 cannot select them.
struct LegacyAlgorithms {
  OpenSslPointer<OSSL_LIB_CTX, OSSL_LIB_CTX_free> context{
      check_openssl_object(OSSL_LIB_CTX_new(), "OSSL_LIB_CTX_new")};
  OpenSslPointer<OSSL_PROVIDER, OSSL_PROVIDER_unload> provider{
      OSSL_PROVIDER_load(context.get(), "legacy")};
  // Both are null without the provider.
  OpenSslPointer<EVP_MD, EVP_MD_free> md4{EVP_MD_fetch(context.get(), "MD4", nullptr)};
  OpenSslPointer<EVP_CIPHER, EVP_CIPHER_free> des{
      EVP_CIPHER_fetch(context.get(), "DES-ECB", nullptr)};
};

const LegacyAlgorithms& get_legacy_algorithms() {
  static const LegacyAlgorithms algorithms;
  return algorithms;
}

SecretBytes compute_md4(ByteSpan input) {
  SecretBytes digest(md4_size);
  check_openssl_status(EVP_Digest(input.data(), input.size(), digest.data(), nullptr,
                                  get_legacy_algorithms().md4.get(), nullptr),
                       "EVP_Digest");
  return digest;
}

// Each byte of a DES key has 7 key bits and a parity bit, which the cipher ignores.
SecretBytes insert_parity_bits(ByteSpan key) {
  SecretBytes expanded(des_block_size);
  for (std::size_t index = 0; index < des_key_size; ++index) {
    expanded[index] |= static_cast<std::uint8_t>(key[index] >> index);
    expanded[index + 1] = static_cast<std::uint8_t>(key[index] << (des_key_size - index));
  }
  return expanded;
}

// RFC 2759, section 8.5.
Bytes encrypt_challenge(ByteSpan challenge_hash, ByteSpan password_hash) {
  constexpr std::size_t block_count = nt_response_size / des_block_size;
  SecretBytes keys = copy_to_secret(password_hash);
  keys.resize(block_count * des_key_size);
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(
      check_openssl_object(EVP_CIPHER_CTX_new(), "EVP_CIPHER_CTX_new"));
  Bytes response(nt_response_size);
  for (std::size_t index = 0; index < block_count; ++index) {
    const SecretBytes key = insert_parity_bits(ByteSpan(keys).subspan(index * des_key_size));
    check_openssl_status(EVP_EncryptInit_ex2(context.get(), get_legacy_algorithms().des.get(),
                                             key.data(), nullptr, nullptr),
                         "EVP_EncryptInit_ex2");
    int output_size = 0;
    check_openssl_status(EVP_EncryptUpdate(context.get(), &response[index * des_block_size],
                                           &output_size, challenge_hash.data(), des_block_size),
                         "EVP_EncryptUpdate");
  }
  return response;
}

SecretBytes compute_session_key(std::initializer_list<ByteSpan> parts) {
  Bytes digest = compute_digest(HashAlgorithm::sha1, parts);
  SecretBytes key = copy_to_secret(ByteSpan(digest).first(session_key_size));
  wipe_bytes(digest);
  return key;
}

// The authenticator's receive and send keys (RFC 3079, section 3.4), padded with zeros to the
// 64 bytes that EAP requires.
SecretBytes derive_master_session_key(ByteSpan password_hash_hash, ByteSpan nt_response) {
  constexpr std::size_t master_session_key_size = 64;
  constexpr std::size_t pad_size = 40;
  const SecretBytes master_key = compute_session_key(
      {password_hash_hash, nt_response, as_byte_span("This is the MPPE Master Key")});
  SecretBytes result;
  for (const std::string_view label :
       {"On the client side, this is the send key; on the server side, it is the receive key.",
        "On the client side, this is the receive key; on the server side, it is the send key."}) {
    const SecretBytes key = compute_session_key(
        {master_key, Bytes(pad_size, 0x00), as_byte_span(label), Bytes(pad_size, 0xf2)});
    result.insert(result.end(), key.begin(), key.end());
  }
  result.resize(master_session_key_size);
  return result;
}

}  // namespace

Expected<void> check_mschap_support() {
  const OpenSslErrorScope error_scope;
  if (get_legacy_algorithms().md4 && get_legacy_algorithms().des) return {};
  return make_error(ErrorCode::failed_precondition,
                    "passwords need OpenSSL's legacy provider, which the controller cannot load");
}

Expected<SecretBytes> compute_nt_password_hash(std::string_view password) {
  RETURN_IF_ERROR(check_mschap_support());
  constexpr std::size_t max_unit_count = 256;
  namespace conversion = boost::locale::conv;
  std::u16string units;
  try {
    units = conversion::utf_to_utf<char16_t>(password.begin(), password.end(), conversion::stop);
  } catch (const conversion::conversion_error&) {
    return make_error(ErrorCode::invalid_argument, "expected UTF-8 text");
  }
  if (units.empty() || units.size() > max_unit_count) {
    return make_error(ErrorCode::invalid_argument, "expected 1 to {} characters, got {}",
                      max_unit_count, units.size());
  }
  SecretBytes encoded(units.size() * sizeof(char16_t));
  for (std::size_t index = 0; index < units.size(); ++index) {
    boost::endian::store_little_u16(&encoded[index * sizeof(char16_t)], units[index]);
  }
  return compute_md4(encoded);
}

MschapProofs compute_mschap_proofs(const MschapChallenge& challenge, ByteSpan password_hash) {
  Bytes challenge_hash = compute_digest(
      HashAlgorithm::sha1, {challenge.peer_challenge, challenge.authenticator_challenge,
                            as_byte_span(challenge.user_name)});
  challenge_hash.resize(des_block_size);
  const SecretBytes password_hash_hash = compute_md4(password_hash);

  MschapProofs proofs{.nt_response = encrypt_challenge(challenge_hash, password_hash)};
  // RFC 2759, section 8.7.
  const Bytes inner_digest = compute_digest(
      HashAlgorithm::sha1, {password_hash_hash, proofs.nt_response,
                            as_byte_span("Magic server to client signing constant")});
  proofs.authenticator_response = compute_digest(
      HashAlgorithm::sha1,
      {inner_digest, challenge_hash, as_byte_span("Pad to make it do more than one iteration")});
  proofs.master_session_key = derive_master_session_key(password_hash_hash, proofs.nt_response);
  return proofs;
}

}  // namespace ipsecgw::crypto
