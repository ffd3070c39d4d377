#include "shared/crypto/cipher.h"

#include <gtest/gtest.h>

#include <array>

#include "shared/common/testing/hex.h"

namespace ipsecgw::crypto {
namespace {

TEST(CipherTest, GcmMatchesCase2OfItsSpecification) {
  const Bytes key(16);
  const std::array<std::uint8_t, gcm_nonce_size> nonce{};
  std::array<std::uint8_t, gcm_tag_size> tag{};
  Bytes text(16);
  encrypt_aes_gcm(key, nonce, {}, text, tag);
  EXPECT_EQ(text, decode_hex("0388dace60b6a392f328c2b971b2fe78"));
  EXPECT_EQ(Bytes(tag.begin(), tag.end()), decode_hex("ab6e47d42cec13bdf53a67b21257bddf"));

  Bytes copy = text;
  EXPECT_FALSE(decrypt_aes_gcm(key, nonce, as_byte_span("other associated data"), copy, tag));
  EXPECT_TRUE(decrypt_aes_gcm(key, nonce, {}, text, tag));
  EXPECT_EQ(text, Bytes(16));
}

TEST(CipherTest, CbcMatchesCase1OfRfc3602) {
  const Bytes key = decode_hex("06a9214036b8a15b512e03d534120006");
  const Bytes iv = decode_hex("3dafba429d9eb430b422da802c9fac41");
  const std::string_view plaintext = "Single block msg";
  Bytes text(plaintext.begin(), plaintext.end());
  encrypt_aes_cbc(key, CbcIv(iv), text);
  EXPECT_EQ(text, decode_hex("e353779c1079aeb82708942dbe77181a"));
  decrypt_aes_cbc(key, CbcIv(iv), text);
  EXPECT_EQ(as_string_view(text), plaintext);
}

}  // namespace
}  // namespace ipsecgw::crypto
