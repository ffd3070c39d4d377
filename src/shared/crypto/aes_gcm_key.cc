#include "shared/crypto/aes_gcm_key.h"

#include <openssl/crypto.h>

#include "shared/common/error.h"
#include "shared/common/secret.h"
#include "shared/crypto/job_manager.h"

namespace ipsecgw {
namespace {

// ipsec-mb's direct API. Unlike its job API, it keeps no state in the manager that selected it.
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// Returns the functions for AES-128 and for AES-256.
std::array<GcmFunctions, 2> select_functions() {
  const IMB_MGR* manager = crypto::get_job_manager();
  return {{{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec},
           {manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec}}};
}

const GcmFunctions& get_functions(bool is_aes_256) {
  static const std::array<GcmFunctions, 2> functions = select_functions();
  return functions[is_aes_256 ? 1 : 0];
}

const gcm_key_data* as_key_data(const std::uint8_t* bytes) {
  return reinterpret_cast<const gcm_key_data*>(bytes);
}

}  // namespace

AesGcmKey::AesGcmKey(ByteSpan key) : is_aes_256_(key.size() == IMB_GCM_256_KEY_LEN) {
  static_assert(sizeof(gcm_key_data) <= key_data_size);
  IPSECGW_CHECK(is_aes_256_ || key.size() == IMB_GCM_128_KEY_LEN, "key.size()={}", key.size());
  get_functions(is_aes_256_)
      .expand_key(key.data(), reinterpret_cast<gcm_key_data*>(key_data_.data()));
}

AesGcmKey::~AesGcmKey() { wipe_bytes(key_data_); }

void AesGcmKey::encrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan plaintext,
                                std::uint8_t* output) const {
  gcm_context_data context;
  get_functions(is_aes_256_)
      .encrypt(as_key_data(key_data_.data()), &context, output, plaintext.data(), plaintext.size(),
               nonce.data(), associated_data.data(), associated_data.size(),
               output + plaintext.size(), tag_size);
}

bool AesGcmKey::decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan message,
                                std::uint8_t* output) const {
  if (message.size() < tag_size) return false;
  const std::size_t ciphertext_size = message.size() - tag_size;
  gcm_context_data context;
  std::array<std::uint8_t, tag_size> expected_tag;
  get_functions(is_aes_256_)
      .decrypt(as_key_data(key_data_.data()), &context, output, message.data(), ciphertext_size,
               nonce.data(), associated_data.data(), associated_data.size(), expected_tag.data(),
               tag_size);
  return CRYPTO_memcmp(expected_tag.data(), message.data() + ciphertext_size, tag_size) == 0;
}

}  // namespace ipsecgw
