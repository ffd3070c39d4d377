// AES-GCM for the packet path, on the fastest ipsec-mb implementation that the CPU supports.
#pragma once

#include <algorithm>
#include <array>

#include "shared/common/bytes.h"

namespace ipsecgw {

// An expanded key. It owns no heap memory, so its owner decides where it lives, and the destructor
// wipes it. Any number of threads may call the const methods at once.
class AesGcmKey {
 public:
  static constexpr std::size_t nonce_size = 12;
  static constexpr std::size_t tag_size = 16;
  using Nonce = std::array<std::uint8_t, nonce_size>;

  // key must have 16 or 32 bytes.
  explicit AesGcmKey(ByteSpan key);
  AesGcmKey(const AesGcmKey&) = default;
  AesGcmKey& operator=(const AesGcmKey&) = default;
  ~AesGcmKey();

  // Writes plaintext.size() bytes of ciphertext, then the tag, at output. output is either
  // plaintext.data() or disjoint from plaintext.
  void encrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan plaintext,
                       std::uint8_t* output) const;

  // Returns whether message, a ciphertext followed by its tag, is authentic. Writes
  // message.size() - tag_size bytes at output in either case. output is either message.data() or
  // disjoint from message.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan message,
                                     std::uint8_t* output) const;

  // Returns the offset from which a message of at most max_size bytes reads the hash key's powers.
  // The round keys are the first round_keys_size bytes of the object.
  [[nodiscard]] static constexpr std::size_t get_powers_offset(std::size_t max_size) {
    return key_data_size - std::min(max_size + tag_size, key_data_size - round_keys_size);
  }
  static constexpr std::size_t round_keys_size = 240;

 private:
  static constexpr std::size_t cache_line_size = 64;
  static constexpr std::size_t key_data_size =
      1008;  // 15 round keys and 48 powers of the hash key.

  alignas(cache_line_size) std::array<std::uint8_t, key_data_size> key_data_{};
  bool is_aes_256_;
};

}  // namespace ipsecgw
