#include "shared/crypto/master_key.h"

#include <gtest/gtest.h>

#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

MasterKey make_master_key(std::uint8_t fill_byte) {
  return MasterKey(SecretBytes(MasterKey::key_size, fill_byte));
}

TEST(MasterKeyTest, DecryptsItsOwnCiphertext) {
  SeededRandom random(1);
  const MasterKey key = make_master_key(1);
  for (const std::string_view plaintext : {"", "pre-shared key"}) {
    const auto decrypted =
        key.decrypt_secret("psk/1", key.encrypt_secret("psk/1", as_byte_span(plaintext), random));
    ASSERT_TRUE(decrypted.has_value());
    EXPECT_EQ(as_string_view(*decrypted), plaintext);
  }
}

TEST(MasterKeyTest, EncryptsEqualPlaintextsDifferently) {
  SeededRandom random(1);
  const MasterKey key = make_master_key(1);
  const std::string first = key.encrypt_secret("psk/1", as_byte_span("pre-shared key"), random);
  const std::string second = key.encrypt_secret("psk/1", as_byte_span("pre-shared key"), random);
  constexpr std::size_t header_size = 25;
  EXPECT_NE(first.substr(header_size), second.substr(header_size));
  EXPECT_EQ(first.find("pre-shared"), std::string::npos);
}

TEST(MasterKeyTest, RejectsAnotherContextOrKey) {
  SeededRandom random(1);
  const std::string encrypted =
      make_master_key(1).encrypt_secret("psk/1", as_byte_span("secret"), random);
  EXPECT_FALSE(make_master_key(1).decrypt_secret("psk/2", encrypted).has_value());
  EXPECT_FALSE(make_master_key(2).decrypt_secret("psk/1", encrypted).has_value());
}

TEST(MasterKeyTest, RejectsEveryTruncationAndChangedByte) {
  SeededRandom random(1);
  const MasterKey key = make_master_key(1);
  const std::string encrypted = key.encrypt_secret("psk/1", as_byte_span("secret"), random);
  for (std::size_t index = 0; index < encrypted.size(); ++index) {
    std::string changed = encrypted;
    changed[index] ^= 1;
    EXPECT_FALSE(key.decrypt_secret("psk/1", changed).has_value()) << "index=" << index;
    EXPECT_FALSE(key.decrypt_secret("psk/1", encrypted.substr(0, index)).has_value())
        << "size=" << index;
  }
}

TEST(MasterKeyTest, DerivesOneKeyPerMasterKeyAndPurpose) {
  const SecretBytes derived = make_master_key(1).derive_key("ledger");
  EXPECT_EQ(derived.size(), MasterKey::key_size);
  EXPECT_EQ(derived, make_master_key(1).derive_key("ledger"));
  EXPECT_NE(derived, make_master_key(1).derive_key("cookie"));
  EXPECT_NE(derived, make_master_key(2).derive_key("ledger"));
}

}  // namespace
}  // namespace ipsecgw
