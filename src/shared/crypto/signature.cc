#include "shared/crypto/signature.h"

#include <openssl/ec.h>
#include <openssl/rsa.h>
#include <openssl/x509.h>

#include <algorithm>

#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

using AlgorithmPointer = OpenSslPointer<X509_ALGOR, X509_ALGOR_free>;
using DigestContextPointer = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;
using EcdsaSignaturePointer = OpenSslPointer<ECDSA_SIG, ECDSA_SIG_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using PssParametersPointer = OpenSslPointer<RSA_PSS_PARAMS, RSA_PSS_PARAMS_free>;

struct SignatureCurve {
  KeyType type;
  const char* name;
};

constexpr auto curves = std::to_array<SignatureCurve>(
    {{KeyType::p_256, "prime256v1"}, {KeyType::p_384, "secp384r1"}, {KeyType::p_521, "secp521r1"}});

int get_hash_id(HashAlgorithm hash) {
  constexpr std::array ids{NID_sha1, NID_sha256, NID_sha384, NID_sha512};
  return ids.at(static_cast<std::size_t>(hash));
}

int decode_pss_hash_id(const X509_ALGOR& algorithm) {
  const PssParametersPointer parameters(static_cast<RSA_PSS_PARAMS*>(
      ASN1_TYPE_unpack_sequence(ASN1_ITEM_rptr(RSA_PSS_PARAMS), algorithm.parameter)));
  return parameters && parameters->hashAlgorithm != nullptr
             ? OBJ_obj2nid(parameters->hashAlgorithm->algorithm)
             : NID_undef;
}

// Takes the ownership of parameter.
AlgorithmPointer create_algorithm(int id, int parameter_type, ASN1_STRING* parameter = nullptr) {
  AlgorithmPointer algorithm(check_openssl_object(X509_ALGOR_new(), "X509_ALGOR_new"));
  check_openssl_status(X509_ALGOR_set0(algorithm.get(), OBJ_nid2obj(id), parameter_type, parameter),
                       "X509_ALGOR_set0");
  return algorithm;
}

AlgorithmPointer create_pss_algorithm(HashAlgorithm hash) {
  const PssParametersPointer parameters(
      check_openssl_object(RSA_PSS_PARAMS_new(), "RSA_PSS_PARAMS_new"));
  parameters->hashAlgorithm = create_algorithm(get_hash_id(hash), V_ASN1_NULL).release();
  ASN1_STRING* mask_hash =
      ASN1_item_pack(parameters->hashAlgorithm, ASN1_ITEM_rptr(X509_ALGOR), nullptr);
  parameters->maskGenAlgorithm = create_algorithm(NID_mgf1, V_ASN1_SEQUENCE, mask_hash).release();
  parameters->saltLength = check_openssl_object(ASN1_INTEGER_new(), "ASN1_INTEGER_new");
  check_openssl_status(ASN1_INTEGER_set_uint64(parameters->saltLength, get_digest_size(hash)),
                       "ASN1_INTEGER_set_uint64");
  return create_algorithm(
      NID_rsassaPss, V_ASN1_SEQUENCE,
      ASN1_item_pack(parameters.get(), ASN1_ITEM_rptr(RSA_PSS_PARAMS), nullptr));
}

Bytes convert_ecdsa_to_der(ByteSpan concatenated) {
  const int size = static_cast<int>(concatenated.size() / 2);
  const EcdsaSignaturePointer signature(check_openssl_object(ECDSA_SIG_new(), "ECDSA_SIG_new"));
  check_openssl_status(
      ECDSA_SIG_set0(signature.get(), BN_bin2bn(concatenated.data(), size, nullptr),
                     BN_bin2bn(&concatenated[size], size, nullptr)),
      "ECDSA_SIG_set0");
  return encode_der<i2d_ECDSA_SIG>(signature.get());
}

Bytes convert_ecdsa_from_der(ByteSpan der, std::size_t concatenated_size) {
  const EcdsaSignaturePointer signature(decode_der<d2i_ECDSA_SIG>(der));
  const int size = static_cast<int>(concatenated_size / 2);
  Bytes concatenated(concatenated_size);
  BN_bn2binpad(ECDSA_SIG_get0_r(signature.get()), concatenated.data(), size);
  BN_bn2binpad(ECDSA_SIG_get0_s(signature.get()), &concatenated[size], size);
  return concatenated;
}

std::size_t get_concatenated_size(const EVP_PKEY* key) {
  return 2 * static_cast<std::size_t>((EVP_PKEY_get_bits(key) + 7) / 8);
}

DigestContextPointer start_operation(decltype(EVP_DigestSignInit)* initialize_context,
                                     EVP_PKEY* key, const SignatureScheme& scheme, int salt_size) {
  DigestContextPointer context(check_openssl_object(EVP_MD_CTX_new(), "EVP_MD_CTX_new"));
  EVP_PKEY_CTX* key_context = nullptr;
  check_openssl_status(
      initialize_context(context.get(), &key_context, EVP_get_digestbynid(get_hash_id(scheme.hash)),
                         nullptr, key),
      "the start of a signature operation");
  if (scheme.format == SignatureFormat::rsa_pss) {
    check_openssl_call(EVP_PKEY_CTX_set_rsa_padding(key_context, RSA_PKCS1_PSS_PADDING) > 0 &&
                           EVP_PKEY_CTX_set_rsa_pss_saltlen(key_context, salt_size) > 0,
                       "the selection of PSS");
  }
  return context;
}

}  // namespace

std::optional<SignatureScheme> decode_signature_scheme(ByteSpan der) {
  const OpenSslErrorScope error_scope;
  const AlgorithmPointer algorithm(decode_der<d2i_X509_ALGOR>(der));
  if (!algorithm) return std::nullopt;
  const int id = OBJ_obj2nid(algorithm->algorithm);
  int hash_id = NID_undef;
  int key_id = NID_undef;
  OBJ_find_sigid_algs(id, &hash_id, &key_id);
  SignatureFormat format = SignatureFormat::rsa_pkcs1;
  if (id == NID_rsassaPss) {
    format = SignatureFormat::rsa_pss;
    hash_id = decode_pss_hash_id(*algorithm);
  } else if (key_id == NID_X9_62_id_ecPublicKey) {
    format = SignatureFormat::ecdsa_der;
  } else if (key_id != NID_rsaEncryption) {
    return std::nullopt;
  }
  for (const auto hash : {HashAlgorithm::sha256, HashAlgorithm::sha384, HashAlgorithm::sha512}) {
    if (get_hash_id(hash) == hash_id) return SignatureScheme{format, hash};
  }
  return std::nullopt;
}

Bytes encode_signature_scheme(const SignatureScheme& scheme) {
  if (scheme.format == SignatureFormat::rsa_pss) {
    return encode_der<i2d_X509_ALGOR>(create_pss_algorithm(scheme.hash).get());
  }
  const bool is_rsa = scheme.format == SignatureFormat::rsa_pkcs1;
  int id = NID_undef;
  check_openssl_status(
      OBJ_find_sigid_by_algs(&id, get_hash_id(scheme.hash),
                             is_rsa ? NID_rsaEncryption : NID_X9_62_id_ecPublicKey),
      "OBJ_find_sigid_by_algs");
  return encode_der<i2d_X509_ALGOR>(
      create_algorithm(id, is_rsa ? V_ASN1_NULL : V_ASN1_UNDEF).get());
}

PublicKey::PublicKey(EVP_PKEY* key, KeyType type) : key_(key, EVP_PKEY_free), type_(type) {
  check_openssl_status(EVP_PKEY_up_ref(key), "EVP_PKEY_up_ref");
}

Expected<PublicKey> PublicKey::share_key(EVP_PKEY* key) {
  const OpenSslErrorScope error_scope;
  const int key_id = key == nullptr ? EVP_PKEY_NONE : EVP_PKEY_get_base_id(key);
  if (key_id == EVP_PKEY_RSA && EVP_PKEY_get_bits(key) >= min_rsa_bit_count &&
      EVP_PKEY_get_bits(key) <= max_rsa_bit_count) {
    return PublicKey(key, KeyType::rsa);
  }
  std::array<char, 32> name{};
  if (key_id == EVP_PKEY_EC &&
      EVP_PKEY_get_group_name(key, name.data(), name.size(), nullptr) == 1) {
    for (const SignatureCurve& curve : curves) {
      if (std::string_view(curve.name) == name.data()) return PublicKey(key, curve.type);
    }
  }
  return make_error(
      ErrorCode::invalid_argument,
      "the key is {} of {} bits, expected RSA of {} to {} bits, P-256, P-384 or P-521",
      OBJ_nid2sn(key_id), key == nullptr ? 0 : EVP_PKEY_get_bits(key), min_rsa_bit_count,
      max_rsa_bit_count);
}

bool PublicKey::has_same_public_value(const PublicKey& other) const {
  const OpenSslErrorScope error_scope;
  return EVP_PKEY_eq(get_handle(), other.get_handle()) == 1;
}

bool PublicKey::verify_signature(const SignatureScheme& scheme, ByteSpan message,
                                 ByteSpan signature) const {
  const OpenSslErrorScope error_scope;
  if ((type_ == KeyType::rsa) != (scheme.format <= SignatureFormat::rsa_pss)) return false;
  Bytes converted;
  if (scheme.format == SignatureFormat::ecdsa_concatenated) {
    if (signature.size() != get_concatenated_size(get_handle())) return false;
    converted = convert_ecdsa_to_der(signature);
    signature = converted;
  }
  const DigestContextPointer context =
      start_operation(EVP_DigestVerifyInit, get_handle(), scheme, RSA_PSS_SALTLEN_AUTO);
  return EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(),
                          message.size()) == 1;
}

PrivateKey PrivateKey::generate(KeyType type) {
  const KeyPointer key(check_openssl_object(
      type == KeyType::rsa
          ? EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", std::size_t{min_rsa_bit_count})
          : EVP_PKEY_Q_keygen(nullptr, nullptr, "EC",
                              std::ranges::find(curves, type, &SignatureCurve::type)->name),
      "EVP_PKEY_Q_keygen"));
  return PrivateKey(share_key(key.get()).value());
}

Expected<PrivateKey> PrivateKey::parse(ByteSpan der) {
  const OpenSslErrorScope error_scope;
  const KeyPointer key(decode_der<d2i_AutoPrivateKey>(der));
  if (!key) return make_error(ErrorCode::invalid_argument, "the private key is malformed");
  ASSIGN_OR_RETURN(PublicKey shared_key, share_key(key.get()));
  // Oversized private components would make each signature slow, whatever the modulus.
  constexpr std::size_t max_size = 2'500;
  if (der.size() > max_size) {
    return make_error(ErrorCode::invalid_argument,
                      "the private key has {} bytes, expected at most {}", der.size(), max_size);
  }
  return PrivateKey(std::move(shared_key));
}

SecretBytes PrivateKey::encode_pkcs8() const {
  const OpenSslPointer<PKCS8_PRIV_KEY_INFO, PKCS8_PRIV_KEY_INFO_free> key_info(
      check_openssl_object(EVP_PKEY2PKCS8(get_handle()), "EVP_PKEY2PKCS8"));
  return encode_der<i2d_PKCS8_PRIV_KEY_INFO, SecretBytes>(key_info.get());
}

Bytes PrivateKey::sign_message(const SignatureScheme& scheme, ByteSpan message) const {
  const OpenSslErrorScope error_scope;
  const DigestContextPointer context =
      start_operation(EVP_DigestSignInit, get_handle(), scheme, RSA_PSS_SALTLEN_DIGEST);
  Bytes signature(EVP_PKEY_get_size(get_handle()));
  std::size_t size = signature.size();
  if (EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) != 1) {
    return {};
  }
  signature.resize(size);
  return scheme.format == SignatureFormat::ecdsa_concatenated
             ? convert_ecdsa_from_der(signature, get_concatenated_size(get_handle()))
             : signature;
}

}  // namespace ipsecgw::crypto
