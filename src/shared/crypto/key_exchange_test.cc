#include "shared/crypto/key_exchange.h"

#include <gtest/gtest.h>
#include <openssl/bn.h>
#include <openssl/err.h>

#include "shared/common/testing/hex.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {
namespace {

// Returns value, with leading zeros, for every request.
class ConstantRandom final : public RandomSource {
 public:
  explicit ConstantRandom(Bytes value) : value_(std::move(value)) {}

  void fill_bytes(MutableByteSpan output) override {
    std::ranges::fill(output, 0);
    std::ranges::copy(value_, output.last(value_.size()).begin());
  }

 private:
  Bytes value_;
};

KeyPair make_key_pair(KeyExchangeMethod method, const std::string& private_key) {
  ConstantRandom random(decode_hex(private_key));
  return generate_key_pair(method, random);
}

TEST(KeyExchangeTest, X25519MatchesRfc7748) {
  const KeyPair pair =
      make_key_pair(KeyExchangeMethod::x25519,
                    "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a");
  const Bytes peer_value =
      decode_hex("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f");
  const Bytes expected_secret =
      decode_hex("4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
  EXPECT_EQ(pair.public_value,
            decode_hex("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"));
  EXPECT_EQ(compute_shared_secret(KeyExchangeMethod::x25519, pair, peer_value).value(),
            copy_to_secret(expected_secret));
}

TEST(KeyExchangeTest, P256MatchesRfc5903) {
  const KeyPair pair = make_key_pair(
      KeyExchangeMethod::p_256, "c88f01f510d9ac3f70a292daa2316de544e9aab8afe84049c62a9c57862d1433");
  const Bytes peer_value = decode_hex(
      "d12dfb5289c8d4f81208b70270398c342296970a0bccb74c736fc7554494bf63"
      "56fbf3ca366cc23e8157854c13c58d6aac23f046ada30f8353e74f33039872ab");
  const Bytes expected_secret =
      decode_hex("d6840f6b42f6edafd13116e0e12565202fef8e9ece7dce03812464d04b9442de");
  EXPECT_EQ(pair.public_value,
            decode_hex("dad0b65394221cf9b051e1feca5787d098dfe637fc90b9ef945d0c3772581180"
                       "5271a0461cdb8252d61f1c456fa3e59ab1f45b33accf5f58389e0577b8990bb3"));
  EXPECT_EQ(compute_shared_secret(KeyExchangeMethod::p_256, pair, peer_value).value(),
            copy_to_secret(expected_secret));
}

TEST(KeyExchangeTest, ModpValuesKeepTheirLeadingZeros) {
  const KeyPair pair = make_key_pair(KeyExchangeMethod::modp_2048, "02");
  Bytes expected(256);
  expected.back() = 4;
  EXPECT_EQ(pair.public_value, expected);
  expected.back() = 16;
  EXPECT_EQ(compute_shared_secret(KeyExchangeMethod::modp_2048, pair, pair.public_value).value(),
            copy_to_secret(expected));
}

TEST(KeyExchangeTest, BothEndsComputeTheSameSecret) {
  SeededRandom random(1);
  using enum KeyExchangeMethod;
  const std::vector<std::pair<KeyExchangeMethod, std::size_t>> public_value_sizes{
      {modp_1024, 128}, {modp_2048, 256}, {modp_3072, 384}, {modp_4096, 512},
      {p_256, 64},      {p_384, 96},      {p_521, 132},     {x25519, 32}};
  for (const auto& [method, expected_size] : public_value_sizes) {
    const KeyPair first = generate_key_pair(method, random);
    const KeyPair second = generate_key_pair(method, random);
    EXPECT_EQ(first.public_value.size(), expected_size);
    EXPECT_NE(first.public_value, second.public_value);
    EXPECT_EQ(compute_shared_secret(method, first, second.public_value).value(),
              compute_shared_secret(method, second, first.public_value).value());
  }
}

TEST(KeyExchangeTest, RejectsInvalidPublicValues) {
  Bytes prime(256);
  BN_bn2bin(OpenSslPointer<BIGNUM, BN_free>(BN_get_rfc3526_prime_2048(nullptr)).get(),
            prime.data());
  Bytes prime_minus_one = prime;
  --prime_minus_one.back();
  Bytes one(256);
  one.back() = 1;
  const std::vector<std::pair<KeyExchangeMethod, Bytes>> cases{
      {KeyExchangeMethod::modp_2048, Bytes(256)},      {KeyExchangeMethod::modp_2048, one},
      {KeyExchangeMethod::modp_2048, prime_minus_one}, {KeyExchangeMethod::modp_2048, prime},
      {KeyExchangeMethod::modp_2048, Bytes(255, 7)},   {KeyExchangeMethod::p_256, Bytes(64)},
      {KeyExchangeMethod::p_256, Bytes(64, 7)},        {KeyExchangeMethod::p_256, Bytes(64, 0xff)},
      {KeyExchangeMethod::x25519, Bytes(32)},          {KeyExchangeMethod::x25519, Bytes()},
  };
  for (const auto& [method, peer_value] : cases) {
    EXPECT_FALSE(
        compute_shared_secret(method, make_key_pair(method, "1234"), peer_value).has_value())
        << testing::PrintToString(peer_value);
    EXPECT_EQ(ERR_peek_error(), 0);
  }
}

}  // namespace
}  // namespace ipsecgw::crypto
