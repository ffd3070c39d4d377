#include "shared/rpc/tls_credentials.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "shared/common/field_reader.h"
#include "shared/common/file.h"
#include "shared/crypto/openssl_support.h"
#include "shared/crypto/pem.h"

namespace ipsecgw {
namespace {

// Returns null unless text holds an unencrypted T. It accepts what gRPC accepts, unlike the parsers
// in crypto/, which allow indented text and only the key types of IKE.
template <typename T, auto read_object, auto free_object>
crypto::OpenSslPointer<T, free_object> parse_pem(const std::string& text) {
  const crypto::OpenSslPointer<BIO, BIO_free> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  std::string empty_passphrase;  // Without one, OpenSSL would prompt on the terminal.
  return crypto::OpenSslPointer<T, free_object>(
      read_object(input.get(), nullptr, nullptr, empty_passphrase.data()));
}

constexpr auto parse_certificate = parse_pem<X509, PEM_read_bio_X509, X509_free>;
constexpr auto parse_private_key = parse_pem<EVP_PKEY, PEM_read_bio_PrivateKey, EVP_PKEY_free>;

}  // namespace

TlsCredentials read_tls_credentials(FieldReader& reader) {
  const auto read_certificates = reader.bind_path(crypto::read_certificate_file);
  TlsCredentials credentials{
      .ca_certificate = reader.read_required("ca_file", read_certificates),
      .certificate = reader.read_required("certificate_file", read_certificates),
      .private_key = reader.read_required("key_file", reader.bind_path(read_text_file))};
  const auto certificate = parse_certificate(credentials.certificate);
  const auto private_key = parse_private_key(credentials.private_key);
  if (!parse_certificate(credentials.ca_certificate)) {
    reader.reject_field("ca_file", "does not contain a PEM certificate");
  } else if (!certificate) {
    reader.reject_field("certificate_file", "does not contain a PEM certificate");
  } else if (!private_key) {
    reader.reject_field("key_file", "does not contain an unencrypted PEM private key");
  } else if (X509_check_private_key(certificate.get(), private_key.get()) != 1) {
    reader.reject_field("key_file", "does not contain the key of certificate_file");
  }
  ERR_clear_error();
  return credentials;
}

}  // namespace ipsecgw
