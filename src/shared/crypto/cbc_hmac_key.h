// AES-CBC with a truncated HMAC for the packet path, on ipsec-mb. CBC encryption and SHA-2 are
// serial within a message, so they are fast only if several messages share the vector lanes.
#pragma once

#include <array>

#include "shared/crypto/hash.h"

namespace ipsecgw {

// Expanded keys. It owns no heap memory, and the destructor wipes it. Any number of threads may
// call the const methods at once.
class CbcHmacKey {
 public:
  static constexpr std::size_t block_size = 16;
  static constexpr std::size_t max_icv_size = 32;
  using Block = std::array<std::uint8_t, block_size>;

  // Encrypts plaintext in place, and then writes the ICV of message.
  struct Job {
    const CbcHmacKey* key = nullptr;
    MutableByteSpan plaintext;  // Empty, or whole blocks that directly follow their IV.
    ByteSpan message;
    std::uint8_t* icv = nullptr;  // May overlap message.
  };

  // cipher_key has 16, 24 or 32 bytes, and hmac_key has the size of the hash's digest.
  CbcHmacKey(ByteSpan cipher_key, crypto::HashAlgorithm hash, ByteSpan hmac_key);
  CbcHmacKey(const CbcHmacKey&) = default;
  CbcHmacKey& operator=(const CbcHmacKey&) = default;
  ~CbcHmacKey();

  // The jobs may have different keys and algorithms.
  static void run_jobs(std::span<const Job> jobs);

  // ciphertext is one or more blocks. output is either ciphertext.data() or disjoint from it.
  void decrypt_blocks(Block iv, ByteSpan ciphertext, std::uint8_t* output) const;

  // A secret permutation and its inverse. Distinct counters give distinct IVs that nobody without
  // the keys can predict (NIST SP 800-38A, appendix C).
  [[nodiscard]] Block make_iv(const Block& counter) const;
  [[nodiscard]] Block recover_counter(const Block& iv) const;

 private:
  template <std::size_t RoundCount>
  struct alignas(block_size) AesSchedule {
    std::array<Block, RoundCount + 1> encryption;
    std::array<Block, RoundCount + 1> decryption;
  };
  using HashState = std::array<std::uint8_t, 64>;

  struct Secrets {
    AesSchedule<14> cipher;
    AesSchedule<10> iv;
    HashState inner_hash;
    HashState outer_hash;
  };

  Secrets secrets_{};
  std::uint8_t cipher_key_size_;
  std::uint8_t icv_size_;
  crypto::HashAlgorithm hash_;
};

}  // namespace ipsecgw
