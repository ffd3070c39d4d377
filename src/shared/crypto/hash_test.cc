#include "shared/crypto/hash.h"

#include <gtest/gtest.h>

#include "shared/common/testing/hex.h"

namespace ipsecgw::crypto {
namespace {

TEST(HashTest, Sha1MatchesFips180) {
  EXPECT_EQ(compute_digest(HashAlgorithm::sha1, {as_byte_span("a"), as_byte_span("bc")}),
            decode_hex("a9993e364706816aba3e25717850c26c9cd0d89d"));
}

TEST(HashTest, HmacMatchesCase2OfRfc4231) {
  const std::vector<std::pair<HashAlgorithm, std::string>> cases{
      {HashAlgorithm::sha256, "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843"},
      {HashAlgorithm::sha384,
       "af45d2e376484031617f78d2b58a6b1b9c7ef464f5a01b47"
       "e42ec3736322445e8e2240ca5e69e2c78b3239ecfab21649"},
      {HashAlgorithm::sha512,
       "164b7a7bfcf819e2e395fbe73b56e0a387bd64222e831fd610270cd7ea250554"
       "9758bf75c05a994a6d034f65f8f0e6fdcaeab1a34d4a6b4b636e070a38bce737"},
  };
  for (const auto& [algorithm, expected] : cases) {
    EXPECT_EQ(compute_hmac(algorithm, as_byte_span("Jefe"),
                           {as_byte_span("what do ya want "), {}, as_byte_span("for nothing?")}),
              copy_to_secret(decode_hex(expected)));
  }
}

TEST(HashTest, HmacPadsAnEmptyKeyWithZeros) {
  EXPECT_EQ(compute_hmac(HashAlgorithm::sha256, {}, {}),
            compute_hmac(HashAlgorithm::sha256, Bytes(64), {}));
}

TEST(HashTest, ComparisonRequiresEqualSizeAndContent) {
  EXPECT_TRUE(are_equal_in_constant_time(Bytes{1, 2}, Bytes{1, 2}));
  EXPECT_FALSE(are_equal_in_constant_time(Bytes{1, 2}, Bytes{1, 3}));
  EXPECT_FALSE(are_equal_in_constant_time(Bytes{1}, Bytes{1, 2}));
}

}  // namespace
}  // namespace ipsecgw::crypto
