#include "shared/crypto/aes_gcm_key.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <thread>

#include "shared/common/testing/seeded_random.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw {
namespace {

Bytes generate_bytes(RandomSource& random, std::size_t size) {
  Bytes bytes(size);
  random.fill_bytes(bytes);
  return bytes;
}

Bytes encrypt_with_openssl(const Bytes& key, const AesGcmKey::Nonce& nonce,
                           const Bytes& associated_data, const Bytes& plaintext) {
  const crypto::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  Bytes message(plaintext.size() + AesGcmKey::tag_size);
  int size = 0;
  EVP_EncryptInit(context.get(), key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm(),
                  key.data(), nonce.data());
  EVP_EncryptUpdate(context.get(), nullptr, &size, associated_data.data(),
                    static_cast<int>(associated_data.size()));
  EVP_EncryptUpdate(context.get(), message.data(), &size, plaintext.data(),
                    static_cast<int>(plaintext.size()));
  EVP_EncryptFinal(context.get(), message.data(), &size);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, AesGcmKey::tag_size,
                      &message[plaintext.size()]);
  return message;
}

TEST(AesGcmKeyTest, AgreesWithOpenSslAtEverySizeOnConcurrentThreads) {
  for (const std::size_t key_size : {16, 32}) {
    SeededRandom key_random(key_size);
    const Bytes key_bytes = generate_bytes(key_random, key_size);
    const AesGcmKey key(key_bytes);
    const auto compare_messages = [&](std::uint64_t seed) {
      SeededRandom random(seed);
      for (std::size_t size = 1; size <= 1600; ++size) {
        AesGcmKey::Nonce nonce;
        random.fill_bytes(nonce);
        const Bytes associated_data = generate_bytes(random, size % 37);
        const Bytes plaintext = generate_bytes(random, size);
        Bytes message(size + AesGcmKey::tag_size);
        key.encrypt_message(nonce, associated_data, plaintext, message.data());
        ASSERT_EQ(message, encrypt_with_openssl(key_bytes, nonce, associated_data, plaintext));

        Bytes decrypted(size);
        ASSERT_TRUE(key.decrypt_message(nonce, associated_data, message, decrypted.data()));
        ASSERT_EQ(decrypted, plaintext);
      }
    };
    const std::jthread first_thread(compare_messages, 1);
    const std::jthread second_thread(compare_messages, 2);
  }
}

TEST(AesGcmKeyTest, DestructorWipesKey) {
  const std::string key_text = "0123456789abcdef";
  alignas(AesGcmKey) std::array<std::uint8_t, sizeof(AesGcmKey)> storage{};
  const AesGcmKey* key = new (storage.data()) AesGcmKey(as_byte_span(key_text));
  ASSERT_TRUE(as_string_view(storage).starts_with(key_text));  // The first round key is the key.

  std::destroy_at(key);

  EXPECT_FALSE(as_string_view(storage).starts_with(key_text));
}

}  // namespace
}  // namespace ipsecgw
