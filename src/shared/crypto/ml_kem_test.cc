#include "shared/crypto/ml_kem.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::crypto {
namespace {

class MlKemTest : public testing::TestWithParam<MlKemParameterSet> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(check_ml_kem_support()) << "run `make openssl`, and build again";
    pair_ = generate_ml_kem_key_pair(GetParam(), random_).value();
    encapsulation_ = encapsulate_secret(GetParam(), pair_.public_value, random_).value();
  }

  SeededRandom random_{1};
  KeyPair pair_;
  Encapsulation encapsulation_;
};

TEST_P(MlKemTest, OnlyTheIntactCiphertextYieldsTheSecret) {
  Bytes ciphertext = encapsulation_.ciphertext;
  EXPECT_EQ(decapsulate_secret(GetParam(), pair_.private_key, ciphertext).value(),
            encapsulation_.shared_secret);
  ciphertext.back() ^= 1U;
  EXPECT_NE(decapsulate_secret(GetParam(), pair_.private_key, ciphertext).value(),
            encapsulation_.shared_secret);
  ciphertext.pop_back();
  EXPECT_THAT(decapsulate_secret(GetParam(), pair_.private_key, ciphertext).error().message,
              testing::HasSubstr("bytes, expected"));
}

TEST_P(MlKemTest, TheRandomSourceDeterminesEachResult) {
  SeededRandom random(1);
  EXPECT_EQ(generate_ml_kem_key_pair(GetParam(), random)->public_value, pair_.public_value);
  EXPECT_EQ(encapsulate_secret(GetParam(), pair_.public_value, random)->ciphertext,
            encapsulation_.ciphertext);
  EXPECT_NE(encapsulate_secret(GetParam(), pair_.public_value, random)->shared_secret,
            encapsulation_.shared_secret);
}

TEST_P(MlKemTest, RefusesAKeyOfTheWrongSizeOrWithAnUnreducedCoefficient) {
  Bytes key = pair_.public_value;
  EXPECT_FALSE(encapsulate_secret(GetParam(), ByteSpan(key).subspan(1), random_));
  constexpr unsigned modulus = 3329;
  key[0] = modulus & 0xffU;
  key[1] = modulus >> 8U;
  EXPECT_FALSE(encapsulate_secret(GetParam(), key, random_));
  --key[0];
  EXPECT_TRUE(encapsulate_secret(GetParam(), key, random_));
}

INSTANTIATE_TEST_SUITE_P(ParameterSets, MlKemTest,
                         testing::Values(MlKemParameterSet::ml_kem_768,
                                         MlKemParameterSet::ml_kem_1024));

}  // namespace
}  // namespace ipsecgw::crypto
