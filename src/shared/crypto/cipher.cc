#include "shared/crypto/cipher.h"

#include <openssl/evp.h>

#include <array>

#include "shared/common/error.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {
namespace {

// One mode of AES in its three key sizes. Fetching by name takes a global lock, so it is done once.
class AesMode {
 public:
  explicit AesMode(std::string_view mode_name) {
    for (std::size_t index = 0; index < ciphers_.size(); ++index) {
      const std::string name = fmt::format("AES-{}-{}", 128 + 64 * index, mode_name);
      ciphers_[index].reset(check_openssl_object(EVP_CIPHER_fetch(nullptr, name.c_str(), nullptr),
                                                 "EVP_CIPHER_fetch"));
    }
  }

  [[nodiscard]] const EVP_CIPHER* get_cipher(std::size_t key_size) const {
    IPSECGW_CHECK(key_size == 16 || key_size == 24 || key_size == 32,
                  "key_size={} is not 16, 24 or 32", key_size);
    return ciphers_[(key_size - 16) / 8].get();
  }

 private:
  std::array<OpenSslPointer<EVP_CIPHER, EVP_CIPHER_free>, 3> ciphers_;
};

const AesMode& get_gcm_mode() {
  static const AesMode mode("GCM");
  return mode;
}

const AesMode& get_cbc_mode() {
  static const AesMode mode("CBC");
  return mode;
}

enum class Direction { decrypt = 0, encrypt = 1 };

class CipherOperation {
 public:
  CipherOperation(const AesMode& mode, Direction direction, ByteSpan key, ByteSpan iv)
      : context_(check_openssl_object(EVP_CIPHER_CTX_new(), "EVP_CIPHER_CTX_new")) {
    check_openssl_status(EVP_CipherInit_ex2(context_.get(), mode.get_cipher(key.size()), key.data(),
                                            iv.data(), static_cast<int>(direction), nullptr),
                         "EVP_CipherInit_ex2");
    EVP_CIPHER_CTX_set_padding(context_.get(), 0);
  }

  void add_associated_data(ByteSpan data) { process_input(data, nullptr); }
  void transform_text(MutableByteSpan text) { process_input(text, text.data()); }

  // Returns false if the tag does not match.
  [[nodiscard]] bool finish_operation() {
    std::array<std::uint8_t, aes_block_size> final_block{};  // Stays unused without padding.
    int output_size = 0;
    return EVP_CipherFinal_ex(context_.get(), final_block.data(), &output_size) == 1;
  }

  // command is EVP_CTRL_AEAD_GET_TAG or EVP_CTRL_AEAD_SET_TAG.
  void transfer_tag(int command, std::span<std::uint8_t, gcm_tag_size> tag) {
    check_openssl_status(EVP_CIPHER_CTX_ctrl(context_.get(), command, gcm_tag_size, tag.data()),
                         "EVP_CIPHER_CTX_ctrl");
  }

 private:
  void process_input(ByteSpan input, std::uint8_t* output) {
    if (input.empty()) return;
    int output_size = 0;
    check_openssl_status(EVP_CipherUpdate(context_.get(), output, &output_size, input.data(),
                                          static_cast<int>(input.size())),
                         "EVP_CipherUpdate");
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
};

void run_aes_cbc(Direction direction, ByteSpan key, CbcIv iv, MutableByteSpan text) {
  CipherOperation operation(get_cbc_mode(), direction, key, iv);
  operation.transform_text(text);
  check_openssl_call(operation.finish_operation(), "EVP_CipherFinal_ex");
}

}  // namespace

void encrypt_aes_gcm(ByteSpan key, GcmNonce nonce, ByteSpan associated_data, MutableByteSpan text,
                     std::span<std::uint8_t, gcm_tag_size> tag) {
  CipherOperation operation(get_gcm_mode(), Direction::encrypt, key, nonce);
  operation.add_associated_data(associated_data);
  operation.transform_text(text);
  check_openssl_call(operation.finish_operation(), "EVP_CipherFinal_ex");
  operation.transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag);
}

bool decrypt_aes_gcm(ByteSpan key, GcmNonce nonce, ByteSpan associated_data, MutableByteSpan text,
                     std::span<const std::uint8_t, gcm_tag_size> tag) {
  CipherOperation operation(get_gcm_mode(), Direction::decrypt, key, nonce);
  operation.add_associated_data(associated_data);
  operation.transform_text(text);
  std::array<std::uint8_t, gcm_tag_size> expected_tag{};
  std::copy(tag.begin(), tag.end(), expected_tag.begin());
  operation.transfer_tag(EVP_CTRL_AEAD_SET_TAG, expected_tag);
  return operation.finish_operation();
}

void encrypt_aes_cbc(ByteSpan key, CbcIv iv, MutableByteSpan text) {
  run_aes_cbc(Direction::encrypt, key, iv, text);
}

void decrypt_aes_cbc(ByteSpan key, CbcIv iv, MutableByteSpan text) {
  run_aes_cbc(Direction::decrypt, key, iv, text);
}

}  // namespace ipsecgw::crypto
