#include "shared/crypto/credential_file.h"

#include <openssl/pkcs12.h>
#include <openssl/pkcs7.h>
#include <openssl/provider.h>

#include "shared/crypto/der.h"
#include "shared/crypto/pem.h"

namespace ipsecgw::crypto {
namespace {

// Returns null unless content is exactly one object, so that none after it is ignored.
template <typename Object, auto decode_object, auto free_object>
OpenSslPointer<Object, free_object> decode_whole_der(ByteSpan content) {
  const std::uint8_t* cursor = content.data();
  OpenSslPointer<Object, free_object> object(decode_object(nullptr, &cursor, std::ssize(content)));
  if (cursor != content.data() + content.size()) object.reset();
  return object;
}

void add_certificates(const STACK_OF(X509) * certificates, CredentialFile& file) {
  for (int index = 0; index < sk_X509_num(certificates); ++index) {
    file.certificates.push_back(
        encode_der<i2d_X509, SecretBytes>(sk_X509_value(certificates, index)));
  }
}

void add_private_key(const EVP_PKEY* key, CredentialFile& file) {
  const OpenSslPointer<PKCS8_PRIV_KEY_INFO, PKCS8_PRIV_KEY_INFO_free> key_info(EVP_PKEY2PKCS8(key));
  if (!key_info) return;
  file.private_keys.push_back(encode_der<i2d_PKCS8_PRIV_KEY_INFO, SecretBytes>(key_info.get()));
}

Expected<CredentialFile> decrypt_pkcs12(PKCS12* archive, const std::string& password) {
  // Windows encrypts the certificates with RC2 by default.
  const OpenSslPointer<OSSL_PROVIDER, OSSL_PROVIDER_unload> legacy_provider(
      OSSL_PROVIDER_try_load(nullptr, "legacy", /*retain_fallbacks=*/1));
  EVP_PKEY* key = nullptr;
  X509* certificate = nullptr;
  STACK_OF(X509)* other_certificates = nullptr;
  if (PKCS12_parse(archive, password.c_str(), &key, &certificate, &other_certificates) != 1) {
    return make_error(ErrorCode::unauthenticated, "the password does not open this PKCS #12 file");
  }
  CredentialFile file;
  if (key != nullptr) add_private_key(key, file);
  if (certificate != nullptr) {
    file.certificates.push_back(encode_der<i2d_X509, SecretBytes>(certificate));
  }
  add_certificates(other_certificates, file);
  EVP_PKEY_free(key);
  X509_free(certificate);
  sk_X509_pop_free(other_certificates, X509_free);
  return file;
}

}  // namespace

const std::vector<SecretBytes>& CredentialFile::get_objects(std::string_view label) const {
  if (label == certificate_label) return certificates;
  return label == revocation_list_label ? revocation_lists : private_keys;
}

std::optional<CredentialFile> decode_pkcs7(ByteSpan content) {
  const OpenSslErrorScope error_scope;
  const auto message = decode_whole_der<PKCS7, d2i_PKCS7, PKCS7_free>(content);
  if (!message || !PKCS7_type_is_signed(message) || message->d.sign == nullptr) return std::nullopt;
  CredentialFile file;
  add_certificates(message->d.sign->cert, file);
  for (int index = 0; index < sk_X509_CRL_num(message->d.sign->crl); ++index) {
    file.revocation_lists.push_back(
        encode_der<i2d_X509_CRL, SecretBytes>(sk_X509_CRL_value(message->d.sign->crl, index)));
  }
  return file;
}

Expected<std::optional<CredentialFile>> decode_credential_file(ByteSpan content,
                                                               const std::string& password) {
  const OpenSslErrorScope error_scope;
  CredentialFile file;
  if (decode_whole_der<X509, d2i_X509, X509_free>(content)) {
    file.certificates.push_back(copy_to_secret(content));
  } else if (decode_whole_der<X509_CRL, d2i_X509_CRL, X509_CRL_free>(content)) {
    file.revocation_lists.push_back(copy_to_secret(content));
  } else if (const auto archive = decode_whole_der<PKCS12, d2i_PKCS12, PKCS12_free>(content)) {
    ASSIGN_OR_RETURN(file, decrypt_pkcs12(archive.get(), password));
  } else if (const auto key =
                 decode_whole_der<EVP_PKEY, d2i_AutoPrivateKey, EVP_PKEY_free>(content)) {
    add_private_key(key.get(), file);
  } else {
    return decode_pkcs7(content);
  }
  return file;
}

}  // namespace ipsecgw::crypto
