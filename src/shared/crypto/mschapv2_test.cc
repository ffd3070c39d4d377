#include "shared/crypto/mschapv2.h"

#include <gmock/gmock.h>

#include <cstdio>
#include <cstdlib>

#include "shared/common/testing/hex.h"

namespace ipsecgw::crypto {
namespace {

using testing::ElementsAreArray;

// RFC 2759, section 9.2, and RFC 3079, section 3.5.3.
TEST(Mschapv2Test, MatchesPublishedVectors) {
  const SecretBytes password_hash = compute_nt_password_hash("clientPass").value();
  const MschapProofs proofs =
      compute_mschap_proofs({decode_hex("5b5d7c7d7b3f2f3e3c2c602132262628"),
                             decode_hex("21402324255e262a28295f2b3a337c7e"), "User"},
                            password_hash);

  EXPECT_THAT(password_hash, ElementsAreArray(decode_hex("44ebba8d5312b8d611474411f56989ae")));
  EXPECT_EQ(proofs.nt_response, decode_hex("82309ecd8d708b5ea08faa3981cd83544233114a3d85d6df"));
  EXPECT_EQ(proofs.authenticator_response, decode_hex("407a5589115fd0d6209f510fe9c04566932cda56"));
  ASSERT_EQ(proofs.master_session_key.size(), 64U);
  EXPECT_EQ(Bytes(&proofs.master_session_key[16], &proofs.master_session_key[32]),
            decode_hex("8b7cdc149b993a1ba118cb153f56dccb"));
}

TEST(Mschapv2Test, RefusesInvalidPasswords) {
  EXPECT_EQ(compute_nt_password_hash("\xff").error().message, "expected UTF-8 text");
  EXPECT_EQ(compute_nt_password_hash(std::string(257, 'a')).error().message,
            "expected 1 to 256 characters, got 257");
  EXPECT_FALSE(compute_nt_password_hash("").has_value());
}

void hash_password_without_provider() {
  setenv("OPENSSL_MODULES", "/nonexistent", /*replace=*/1);
  std::fputs(compute_nt_password_hash("clientPass").error().message.c_str(), stderr);
  std::_Exit(0);
}

TEST(Mschapv2DeathTest, MissingLegacyProviderIsAnError) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process has not loaded the provider.
  EXPECT_EXIT(hash_password_without_provider(), testing::ExitedWithCode(0), "legacy provider");
}

}  // namespace
}  // namespace ipsecgw::crypto
