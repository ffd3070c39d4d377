#include "shared/crypto/aes_gcm_key.h"

#include <cstring>
#include <mutex>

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

// Set by the first key's constructor, so that a packet needs no test for that.
std::array<GcmFunctions, 2> selected_functions;

const GcmFunctions& get_functions(bool is_aes_256) {
  return selected_functions[is_aes_256 ? 1 : 0];
}

// It takes constant time.
bool are_tags_equal(const std::uint8_t* first, const std::uint8_t* second) {
  std::array<std::uint64_t, 4> words{};
  std::memcpy(words.data(), first, AesGcmKey::tag_size);
  std::memcpy(&words[2], second, AesGcmKey::tag_size);
  std::uint64_t difference = (words[0] ^ words[2]) | (words[1] ^ words[3]);
  asm("" : "+r"(difference));  // The compiler must not test the halves one by one.
  return difference == 0;
}

const gcm_key_data* as_key_data(const std::uint8_t* bytes) {
  return reinterpret_cast<const gcm_key_data*>(bytes);
}

}  // namespace

AesGcmKey::AesGcmKey(ByteSpan key) : is_aes_256_(key.size() == IMB_GCM_256_KEY_LEN) {
  static std::once_flag selection_flag;
  std::call_once(selection_flag, [] { selected_functions = select_functions(); });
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
  return are_tags_equal(expected_tag.data(), message.data() + ciphertext_size);
}

}  // namespace ipsecgw
