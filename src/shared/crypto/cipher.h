// One-shot AES for the control plane, on OpenSSL. Every function is thread-safe, works in place
// and takes a key of 16, 24 or 32 bytes.
#pragma once

#include "shared/common/bytes.h"

namespace ipsecgw::crypto {

inline constexpr std::size_t aes_block_size = 16;
inline constexpr std::size_t gcm_nonce_size = 12;
inline constexpr std::size_t gcm_tag_size = 16;

using GcmNonce = std::span<const std::uint8_t, gcm_nonce_size>;
using CbcIv = std::span<const std::uint8_t, aes_block_size>;

void encrypt_aes_gcm(ByteSpan key, GcmNonce nonce, ByteSpan associated_data, MutableByteSpan text,
                     std::span<std::uint8_t, gcm_tag_size> tag);

// Returns false if tag does not match. The content of text is then unspecified.
[[nodiscard]] bool decrypt_aes_gcm(ByteSpan key, GcmNonce nonce, ByteSpan associated_data,
                                   MutableByteSpan text,
                                   std::span<const std::uint8_t, gcm_tag_size> tag);

// The size of text must be a multiple of aes_block_size. Neither adds nor removes padding.
void encrypt_aes_cbc(ByteSpan key, CbcIv iv, MutableByteSpan text);
void decrypt_aes_cbc(ByteSpan key, CbcIv iv, MutableByteSpan text);

}  // namespace ipsecgw::crypto
