#include "control_plane/ike/encoding/algorithm_names.h"

#include <gtest/gtest.h>

#include "control_plane/ike/encoding/algorithms.h"

namespace ipsecgw::ike {
namespace {

TEST(AlgorithmNamesTest, ResolvesTheNamesThatRoutersPrint) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"AES-256", "aes256"},          {"aes-cbc-256", "aes256"},
      {"aes-128-cbc", "aes128"},      {"esp-aes 192", "aes192"},
      {"aes-gcm-256", "aes256gcm16"}, {"AES_GCM_16-128", "aes128gcm16"},
      {"GCMAES256", "aes256gcm16"},   {"ChaCha20-Poly1305", "chacha20poly1305"},
      {"SHA-256", "sha256"},          {"HMAC_SHA2_384_192", "sha384"},
      {"hmac-sha1-96", "sha1"},       {"14", "modp2048"},
      {"group 19", "ecp256"},         {"MODP_3072", "modp3072"},
      {"CURVE_25519", "x25519"},      {"DHGroup2", "modp1024"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(resolve_algorithm_alias(text), expected);
}

TEST(AlgorithmNamesTest, RefusesAnAlgorithmThatIsOnlySimilar) {
  const auto parse_cipher =
      make_algorithm_parser<Cipher>({Cipher::aes_256_cbc, Cipher::aes_256_gcm});
  EXPECT_EQ(parse_cipher("aes-256-gcm"), Cipher::aes_256_gcm);
  for (const char* text : {"aes", "aes256gcm8", "aes-256-ctr", "aes256-sha256", "14"}) {
    EXPECT_FALSE(parse_cipher(text)) << text;
  }
}

}  // namespace
}  // namespace ipsecgw::ike
