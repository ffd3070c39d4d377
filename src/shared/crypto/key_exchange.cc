#include "shared/crypto/key_exchange.h"

#include <openssl/bn.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/obj_mac.h>

#include <array>
#include <optional>

#include "shared/crypto/openssl_support.h"

namespace ipsecgw::crypto {
namespace {

using BigNumber = OpenSslPointer<BIGNUM, BN_clear_free>;
using BigNumberContext = OpenSslPointer<BN_CTX, BN_CTX_free>;

BigNumberContext make_number_context() {
  return BigNumberContext(check_openssl_object(BN_CTX_new(), "BN_CTX_new"));
}

BigNumber decode_number(ByteSpan bytes) {
  BigNumber number(check_openssl_object(
      BN_bin2bn(bytes.data(), static_cast<int>(bytes.size()), nullptr), "BN_bin2bn"));
  BN_set_flags(number.get(), BN_FLG_CONSTTIME);
  return number;
}

SecretBytes generate_secret(std::size_t size, RandomSource& random) {
  SecretBytes secret(size);
  random.fill_bytes(secret);
  return secret;
}

class Group {
 public:
  virtual ~Group() = default;
  [[nodiscard]] virtual std::size_t get_public_value_size() const = 0;
  [[nodiscard]] virtual KeyPair generate_pair(RandomSource& random) const = 0;
  // peer_value has get_public_value_size() bytes. Returns nullopt if it is not a valid element.
  [[nodiscard]] virtual std::optional<SecretBytes> compute_secret(const KeyPair& key_pair,
                                                                  ByteSpan peer_value) const = 0;
};

// A group of RFC 2409 or RFC 3526: generator 2 modulo a safe prime.
class ModpGroup final : public Group {
 public:
  // Takes ownership of prime. exponent_size is at least twice the group's strength, in bytes.
  ModpGroup(BIGNUM* prime, std::size_t exponent_size)
      : prime_(check_openssl_object(prime, "BN_get_rfc3526_prime")),
        prime_minus_one_(check_openssl_object(BN_dup(prime), "BN_dup")),
        montgomery_(check_openssl_object(BN_MONT_CTX_new(), "BN_MONT_CTX_new")),
        exponent_size_(exponent_size) {
    check_openssl_status(BN_sub_word(prime_minus_one_.get(), 1), "BN_sub_word");
    check_openssl_status(BN_MONT_CTX_set(montgomery_.get(), prime, make_number_context().get()),
                         "BN_MONT_CTX_set");
  }

  std::size_t get_public_value_size() const override { return BN_num_bytes(prime_.get()); }

  KeyPair generate_pair(RandomSource& random) const override {
    constexpr std::array<std::uint8_t, 1> generator{2};
    SecretBytes exponent = generate_secret(exponent_size_, random);
    const SecretBytes power = compute_power(*decode_number(generator), exponent);
    return {std::move(exponent), Bytes(power.begin(), power.end())};
  }

  // With a safe prime, 1 < peer_value < p - 1 excludes every small subgroup (RFC 6989, 2.1), so
  // the full-size exponentiation of a subgroup membership test is unnecessary.
  std::optional<SecretBytes> compute_secret(const KeyPair& key_pair,
                                            ByteSpan peer_value) const override {
    const BigNumber base = decode_number(peer_value);
    if (BN_cmp(base.get(), BN_value_one()) <= 0 ||
        BN_cmp(base.get(), prime_minus_one_.get()) >= 0) {
      return std::nullopt;
    }
    return compute_power(*base, key_pair.private_key);
  }

 private:
  [[nodiscard]] SecretBytes compute_power(const BIGNUM& base, ByteSpan exponent) const {
    const BigNumber power(check_openssl_object(BN_new(), "BN_new"));
    check_openssl_status(
        BN_mod_exp_mont_consttime(power.get(), &base, decode_number(exponent).get(), prime_.get(),
                                  make_number_context().get(), montgomery_.get()),
        "BN_mod_exp_mont_consttime");
    SecretBytes encoded(get_public_value_size());
    check_openssl_call(
        BN_bn2binpad(power.get(), encoded.data(), static_cast<int>(encoded.size())) > 0,
        "BN_bn2binpad");
    return encoded;
  }

  BigNumber prime_;
  BigNumber prime_minus_one_;
  OpenSslPointer<BN_MONT_CTX, BN_MONT_CTX_free> montgomery_;  // Constant after construction.
  std::size_t exponent_size_;
};

// A prime-order curve of RFC 5903. A public value is x and y, and the shared secret is x alone.
class EcpGroup final : public Group {
 public:
  explicit EcpGroup(int curve_nid)
      : curve_(check_openssl_object(EC_GROUP_new_by_curve_name(curve_nid),
                                    "EC_GROUP_new_by_curve_name")),
        coordinate_size_((EC_GROUP_get_degree(curve_.get()) + 7) / 8) {}

  std::size_t get_public_value_size() const override { return 2 * coordinate_size_; }

  KeyPair generate_pair(RandomSource& random) const override {
    while (true) {  // Rejection sampling keeps the scalar uniform in [1, order).
      SecretBytes private_key = generate_secret(coordinate_size_, random);
      const std::size_t excess_bit_count = 8 * coordinate_size_ - EC_GROUP_order_bits(curve_.get());
      private_key[0] &= static_cast<std::uint8_t>(0xffU >> excess_bit_count);
      const BigNumber scalar = decode_number(private_key);
      if (BN_is_zero(scalar.get()) == 0 &&
          BN_cmp(scalar.get(), EC_GROUP_get0_order(curve_.get())) < 0) {
        const SecretBytes point = multiply_point(nullptr, *scalar);
        return {std::move(private_key), Bytes(point.begin(), point.end())};
      }
    }
  }

  // EC_POINT_oct2point checks the coordinates' range and the curve equation (RFC 6989, 2.3).
  std::optional<SecretBytes> compute_secret(const KeyPair& key_pair,
                                            ByteSpan peer_value) const override {
    Bytes encoded(1 + peer_value.size(), POINT_CONVERSION_UNCOMPRESSED);
    std::copy(peer_value.begin(), peer_value.end(), encoded.begin() + 1);
    const Point point = make_point();
    if (EC_POINT_oct2point(curve_.get(), point.get(), encoded.data(), encoded.size(), nullptr) !=
        1) {
      return std::nullopt;
    }
    SecretBytes secret = multiply_point(point.get(), *decode_number(key_pair.private_key));
    secret.resize(coordinate_size_);
    return secret;
  }

 private:
  using Point = OpenSslPointer<EC_POINT, EC_POINT_clear_free>;

  [[nodiscard]] Point make_point() const {
    return Point(check_openssl_object(EC_POINT_new(curve_.get()), "EC_POINT_new"));
  }

  // Returns x and y of the product. A null point stands for the generator.
  [[nodiscard]] SecretBytes multiply_point(const EC_POINT* point, const BIGNUM& scalar) const {
    const Point product = make_point();
    const BIGNUM* generator_scalar = point == nullptr ? &scalar : nullptr;
    const BIGNUM* point_scalar = point == nullptr ? nullptr : &scalar;
    check_openssl_status(
        EC_POINT_mul(curve_.get(), product.get(), generator_scalar, point, point_scalar, nullptr),
        "EC_POINT_mul");
    SecretBytes encoded(1 + get_public_value_size());
    check_openssl_call(
        EC_POINT_point2oct(curve_.get(), product.get(), POINT_CONVERSION_UNCOMPRESSED,
                           encoded.data(), encoded.size(), nullptr) == encoded.size(),
        "EC_POINT_point2oct");
    encoded.erase(encoded.begin());
    return encoded;
  }

  OpenSslPointer<EC_GROUP, EC_GROUP_free> curve_;
  std::size_t coordinate_size_;
};

class X25519Group final : public Group {
 public:
  std::size_t get_public_value_size() const override { return value_size; }

  KeyPair generate_pair(RandomSource& random) const override {
    KeyPair pair{generate_secret(value_size, random), Bytes(value_size)};
    const Key key(
        check_openssl_object(EVP_PKEY_new_raw_private_key_ex(nullptr, name, nullptr,
                                                             pair.private_key.data(), value_size),
                             "EVP_PKEY_new_raw_private_key_ex"));
    std::size_t size = value_size;
    check_openssl_status(EVP_PKEY_get_raw_public_key(key.get(), pair.public_value.data(), &size),
                         "EVP_PKEY_get_raw_public_key");
    return pair;
  }

  // EVP_PKEY_derive rejects the all-zero secret that a point of small order produces.
  std::optional<SecretBytes> compute_secret(const KeyPair& key_pair,
                                            ByteSpan peer_value) const override {
    const Key local_key = import_key_pair(key_pair);
    const Key peer_key(check_openssl_object(
        EVP_PKEY_new_raw_public_key_ex(nullptr, name, nullptr, peer_value.data(), value_size),
        "EVP_PKEY_new_raw_public_key_ex"));
    const KeyContext context(
        check_openssl_object(EVP_PKEY_CTX_new_from_pkey(nullptr, local_key.get(), nullptr),
                             "EVP_PKEY_CTX_new_from_pkey"));
    check_openssl_status(EVP_PKEY_derive_init(context.get()), "EVP_PKEY_derive_init");
    check_openssl_status(
        EVP_PKEY_derive_set_peer_ex(context.get(), peer_key.get(), /*validate_peer=*/0),
        "EVP_PKEY_derive_set_peer_ex");
    SecretBytes secret(value_size);
    std::size_t size = value_size;
    if (EVP_PKEY_derive(context.get(), secret.data(), &size) != 1) return std::nullopt;
    return secret;
  }

 private:
  using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
  using KeyContext = OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

  static constexpr const char* name = "X25519";
  static constexpr std::size_t value_size = 32;

  // Given the private key alone, OpenSSL would repeat the multiplication of the generator.
  static Key import_key_pair(KeyPair pair) {
    std::array parameters{
        OSSL_PARAM_construct_octet_string(OSSL_PKEY_PARAM_PRIV_KEY, pair.private_key.data(),
                                          pair.private_key.size()),
        OSSL_PARAM_construct_octet_string(OSSL_PKEY_PARAM_PUB_KEY, pair.public_value.data(),
                                          pair.public_value.size()),
        OSSL_PARAM_construct_end()};
    const KeyContext context(check_openssl_object(
        EVP_PKEY_CTX_new_from_name(nullptr, name, nullptr), "EVP_PKEY_CTX_new_from_name"));
    check_openssl_status(EVP_PKEY_fromdata_init(context.get()), "EVP_PKEY_fromdata_init");
    EVP_PKEY* key = nullptr;
    check_openssl_status(
        EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_KEYPAIR, parameters.data()),
        "EVP_PKEY_fromdata");
    return Key(key);
  }
};

const Group& get_group(KeyExchangeMethod method) {
  static const ModpGroup modp_1024(BN_get_rfc2409_prime_1024(nullptr), /*exponent_size=*/32);
  static const ModpGroup modp_2048(BN_get_rfc3526_prime_2048(nullptr), /*exponent_size=*/32);
  static const ModpGroup modp_3072(BN_get_rfc3526_prime_3072(nullptr), /*exponent_size=*/40);
  static const ModpGroup modp_4096(BN_get_rfc3526_prime_4096(nullptr), /*exponent_size=*/48);
  static const EcpGroup p_256(NID_X9_62_prime256v1);
  static const EcpGroup p_384(NID_secp384r1);
  static const EcpGroup p_521(NID_secp521r1);
  static const X25519Group x25519;
  static const auto groups = std::to_array<const Group*>(
      {&modp_1024, &modp_2048, &modp_3072, &modp_4096, &p_256, &p_384, &p_521, &x25519});
  return *groups.at(static_cast<std::size_t>(method));
}

}  // namespace

KeyPair generate_key_pair(KeyExchangeMethod method, RandomSource& random) {
  return get_group(method).generate_pair(random);
}

Expected<SecretBytes> compute_shared_secret(KeyExchangeMethod method, const KeyPair& key_pair,
                                            ByteSpan peer_value) {
  const Group& group = get_group(method);
  if (peer_value.size() != group.get_public_value_size()) {
    return make_error(ErrorCode::invalid_argument, "public value has {} bytes, expected {}",
                      peer_value.size(), group.get_public_value_size());
  }
  std::optional<SecretBytes> secret = group.compute_secret(key_pair, peer_value);
  if (!secret) {
    ERR_clear_error();  // TLS code on this thread would attribute a queued error to itself.
    return make_error(ErrorCode::invalid_argument, "public value is not a valid group element");
  }
  return std::move(*secret);
}

}  // namespace ipsecgw::crypto
