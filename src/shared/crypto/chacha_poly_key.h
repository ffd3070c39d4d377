// ChaCha20-Poly1305 (RFC 8439) for the packet path, on ipsec-mb.
#pragma once

#include "shared/crypto/aes_gcm_key.h"

namespace ipsecgw {

// It has the contracts of AesGcmKey, and the same sizes of nonce and tag.
class ChaChaPolyKey {
 public:
  static constexpr std::size_t key_size = 32;

  explicit ChaChaPolyKey(ByteSpan key);
  ChaChaPolyKey(const ChaChaPolyKey&) = default;
  ChaChaPolyKey& operator=(const ChaChaPolyKey&) = default;
  ~ChaChaPolyKey();

  void encrypt_message(const AesGcmKey::Nonce& nonce, ByteSpan associated_data, ByteSpan plaintext,
                       std::uint8_t* output) const;
  [[nodiscard]] bool decrypt_message(const AesGcmKey::Nonce& nonce, ByteSpan associated_data,
                                     ByteSpan message, std::uint8_t* output) const;

 private:
  std::array<std::uint8_t, key_size> key_{};
};

}  // namespace ipsecgw
