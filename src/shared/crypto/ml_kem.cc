#include "shared/crypto/ml_kem.h"

#include "shared/crypto/ml_kem_provider.h"

namespace ipsecgw::crypto {
namespace {

struct MlKemProperties {
  const char* name;
  std::size_t public_key_size;
  std::size_t ciphertext_size;
};

MlKemProperties get_ml_kem_properties(MlKemParameterSet parameter_set) {
  return parameter_set == MlKemParameterSet::ml_kem_768
             ? MlKemProperties{"ML-KEM-768", 1184, 1088}
             : MlKemProperties{"ML-KEM-1024", 1568, 1568};
}

Expected<void> check_ml_kem_input(std::string_view name, ByteSpan input,
                                  std::size_t expected_size) {
  if (input.size() == expected_size) return check_ml_kem_support();
  return make_error(ErrorCode::invalid_argument, "the ML-KEM {} has {} bytes, expected {}", name,
                    input.size(), expected_size);
}

}  // namespace

Expected<void> check_ml_kem_support() {
  if (ipsecgw_has_ml_kem) return {};
  return make_error(ErrorCode::failed_precondition,
                    "this gateway was built without OpenSSL 3.5, so it lacks ML-KEM");
}

Expected<KeyPair> generate_ml_kem_key_pair(MlKemParameterSet parameter_set, RandomSource& random) {
  RETURN_IF_ERROR(check_ml_kem_support());
  const MlKemProperties properties = get_ml_kem_properties(parameter_set);
  KeyPair pair{SecretBytes(ml_kem_seed_size), Bytes(properties.public_key_size)};
  random.fill_bytes(pair.private_key);
  const bool is_derived = ipsecgw_derive_ml_kem_key(
      properties.name, pair.private_key.data(), pair.public_value.data(), pair.public_value.size());
  IPSECGW_CHECK(is_derived, "OpenSSL cannot derive a key of {}", properties.name);
  return pair;
}

Expected<Encapsulation> encapsulate_secret(MlKemParameterSet parameter_set, ByteSpan public_key,
                                           RandomSource& random) {
  const MlKemProperties properties = get_ml_kem_properties(parameter_set);
  RETURN_IF_ERROR(check_ml_kem_input("encapsulation key", public_key, properties.public_key_size));
  SecretBytes entropy(ml_kem_entropy_size);
  random.fill_bytes(entropy);
  Encapsulation result{Bytes(properties.ciphertext_size), SecretBytes(ml_kem_secret_size)};
  if (ipsecgw_encapsulate_ml_kem(properties.name, public_key.data(), public_key.size(),
                                 entropy.data(), result.ciphertext.data(), result.ciphertext.size(),
                                 result.shared_secret.data())) {
    return result;
  }
  return make_error(ErrorCode::invalid_argument,
                    "the ML-KEM encapsulation key has a coefficient of at least 3329");
}

Expected<SecretBytes> decapsulate_secret(MlKemParameterSet parameter_set, ByteSpan private_key,
                                         ByteSpan ciphertext) {
  const MlKemProperties properties = get_ml_kem_properties(parameter_set);
  RETURN_IF_ERROR(check_ml_kem_input("seed", private_key, ml_kem_seed_size));
  RETURN_IF_ERROR(check_ml_kem_input("ciphertext", ciphertext, properties.ciphertext_size));
  SecretBytes secret(ml_kem_secret_size);
  const bool is_decapsulated = ipsecgw_decapsulate_ml_kem(
      properties.name, private_key.data(), ciphertext.data(), ciphertext.size(), secret.data());
  IPSECGW_CHECK(is_decapsulated, "OpenSSL cannot decapsulate with {}", properties.name);
  return secret;
}

}  // namespace ipsecgw::crypto
