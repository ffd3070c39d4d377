#include "shared/crypto/certificate.h"

#include <fmt/chrono.h>
#include <openssl/x509v3.h>

#include "shared/crypto/der.h"
#include "shared/crypto/distinguished_name.h"
#include "shared/crypto/pem.h"

namespace ipsecgw::crypto {
namespace {

// A malformed time, which no path validation accepts, gives the epoch.
CertificateTime decode_time(const ASN1_TIME* time) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(time, &fields) != 1) return {};
  return CertificateTime(std::chrono::seconds(timegm(&fields)));
}

std::optional<CertificateTime> get_next_update_time(const X509_CRL* list) {
  const ASN1_TIME* time = X509_CRL_get0_nextUpdate(list);
  return time != nullptr ? std::optional(decode_time(time)) : std::nullopt;
}

// X509_NAME_hash_ex() ignores string types, letter case and spacing, as name comparison does.
using NameHash = std::array<std::uint8_t, sizeof(std::uint64_t)>;
NameHash compute_name_hash(const X509_NAME* name) {
  NameHash hash{};
  write_big_endian<std::uint64_t>(hash.data(), X509_NAME_hash_ex(name, nullptr, nullptr, nullptr));
  return hash;
}

CertificateId compute_certificate_id(const NameHash& issuer_hash,
                                     const ASN1_INTEGER* serial_number) {
  return read_big_endian<CertificateId>(
      compute_digest(HashAlgorithm::sha256, {issuer_hash, get_string_bytes(serial_number)}).data());
}

std::optional<AlternativeName> decode_alternative_name(const GENERAL_NAME& name) {
  using Type = AlternativeName::Type;
  const auto make_name = [](Type type, const ASN1_STRING* value) {
    const ByteSpan bytes = get_string_bytes(value);
    return AlternativeName{type, Bytes(bytes.begin(), bytes.end())};
  };
  if (name.type == GEN_DNS) return make_name(Type::dns, name.d.dNSName);
  if (name.type == GEN_EMAIL) return make_name(Type::email, name.d.rfc822Name);
  if (name.type == GEN_IPADD) return make_name(Type::ip_address, name.d.iPAddress);
  if (name.type == GEN_DIRNAME) {
    return AlternativeName{Type::directory_name, encode_der<i2d_X509_NAME>(name.d.directoryName)};
  }
  if (name.type == GEN_OTHERNAME && OBJ_obj2nid(name.d.otherName->type_id) == NID_ms_upn &&
      name.d.otherName->value->type == V_ASN1_UTF8STRING) {
    return make_name(Type::email, name.d.otherName->value->value.utf8string);
  }
  return std::nullopt;
}

}  // namespace

std::string format_certificate_time(CertificateTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.time_since_epoch().count()));
}

Certificate::Certificate(X509* certificate) : certificate_(certificate, X509_free) {}

Expected<Certificate> Certificate::parse(ByteSpan der) {
  const OpenSslErrorScope error_scope;
  if (X509* certificate = decode_der<d2i_X509>(der)) return Certificate(certificate);
  return make_error(ErrorCode::invalid_argument, "a certificate is not valid X.509");
}

Bytes Certificate::to_der() const { return encode_der<i2d_X509>(get_handle()); }

std::string Certificate::to_pem() const { return encode_pem(to_der(), certificate_label); }

Bytes Certificate::encode_subject() const {
  return encode_der<i2d_X509_NAME>(X509_get_subject_name(get_handle()));
}

std::string Certificate::format_subject() const {
  return format_name(X509_get_subject_name(get_handle()));
}

std::string Certificate::format_issuer() const {
  return format_name(X509_get_issuer_name(get_handle()));
}

std::string Certificate::format_serial_number() const {
  constexpr std::size_t max_size = 20;  // RFC 5280, section 4.1.2.2.
  const ByteSpan bytes = get_string_bytes(X509_get0_serialNumber(get_handle()));
  return fmt::format("{:02X}", fmt::join(bytes.first(std::min(bytes.size(), max_size)), ""));
}

std::vector<AlternativeName> Certificate::list_alternative_names() const {
  const OpenSslErrorScope error_scope;
  const OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free> extension(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(get_handle(), NID_subject_alt_name, nullptr, nullptr)));
  std::vector<AlternativeName> names;
  for (int index = 0; index < sk_GENERAL_NAME_num(extension.get()); ++index) {
    if (auto name = decode_alternative_name(*sk_GENERAL_NAME_value(extension.get(), index))) {
      names.push_back(std::move(*name));
    }
  }
  return names;
}

CertificateTime Certificate::get_start_time() const {
  return decode_time(X509_get0_notBefore(get_handle()));
}

CertificateTime Certificate::get_expiry_time() const {
  return decode_time(X509_get0_notAfter(get_handle()));
}

bool Certificate::is_authority() const {
  const OpenSslErrorScope error_scope;
  return X509_check_ca(get_handle()) != 0;
}

bool Certificate::allows_signatures() const {
  const OpenSslErrorScope error_scope;
  return (X509_get_key_usage(get_handle()) & (KU_DIGITAL_SIGNATURE | KU_NON_REPUDIATION)) != 0;
}

Expected<PublicKey> Certificate::get_public_key() const {
  return PublicKey::share_key(X509_get0_pubkey(get_handle()));
}

CertificateId Certificate::compute_id() const {
  return compute_certificate_id(compute_name_hash(X509_get_issuer_name(get_handle())),
                                X509_get0_serialNumber(get_handle()));
}

Bytes Certificate::compute_key_hash() const {
  return compute_digest(HashAlgorithm::sha1,
                        {encode_der<i2d_X509_PUBKEY>(X509_get_X509_PUBKEY(get_handle()))});
}

Expected<RevocationList> parse_revocation_list(ByteSpan der) {
  const OpenSslErrorScope error_scope;
  const OpenSslPointer<X509_CRL, X509_CRL_free> parsed(decode_der<d2i_X509_CRL>(der));
  if (!parsed)
    return make_error(ErrorCode::invalid_argument, "a revocation list is not valid X.509");
  if (X509_CRL_get_ext_by_NID(parsed.get(), NID_delta_crl, -1) >= 0) {
    return make_error(ErrorCode::invalid_argument, "expected a complete CRL, got a delta CRL");
  }
  const NameHash issuer_hash = compute_name_hash(X509_CRL_get_issuer(parsed.get()));
  std::vector<CertificateId> ids;
  const auto* entries = X509_CRL_get_REVOKED(parsed.get());
  ids.reserve(std::max(sk_X509_REVOKED_num(entries), 0));
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    const X509_REVOKED* entry = sk_X509_REVOKED_value(entries, index);
    if (X509_REVOKED_get_ext_by_NID(entry, NID_certificate_issuer, -1) >= 0) {
      return make_error(ErrorCode::invalid_argument,
                        "expected each authority's own CRL, got an indirect CRL");
    }
    ids.push_back(compute_certificate_id(issuer_hash, X509_REVOKED_get0_serialNumber(entry)));
  }
  return RevocationList{std::move(ids), get_next_update_time(parsed.get())};
}

Expected<void> verify_revocation_list(ByteSpan der, const std::vector<Certificate>& authorities,
                                      WallTime wall_time) {
  const OpenSslErrorScope error_scope;
  const OpenSslPointer<X509_CRL, X509_CRL_free> parsed(
      check_openssl_object(decode_der<d2i_X509_CRL>(der), "d2i_X509_CRL"));
  const X509_NAME* issuer = X509_CRL_get_issuer(parsed.get());
  const std::optional<CertificateTime> next_update_time = get_next_update_time(parsed.get());
  if (next_update_time &&
      *next_update_time <= std::chrono::floor<std::chrono::seconds>(wall_time)) {
    return make_error(ErrorCode::invalid_argument,
                      "the CRL of '{}' expired at {}; expected the authority's current one",
                      format_name(issuer), format_certificate_time(*next_update_time));
  }
  bool is_issuer_known = false;
  for (const Certificate& authority : authorities) {
    if (X509_NAME_cmp(issuer, X509_get_subject_name(authority.get_handle())) != 0) continue;
    if (X509_CRL_verify(parsed.get(), X509_get0_pubkey(authority.get_handle())) == 1) return {};
    is_issuer_known = true;
  }
  if (!is_issuer_known) {
    return make_error(ErrorCode::invalid_argument,
                      "the CRL of '{}' cannot be verified; add that authority to ca_certificates",
                      format_name(issuer));
  }
  return make_error(ErrorCode::invalid_argument,
                    "the CRL of '{}' was not signed with the key of that authority",
                    format_name(issuer));
}

}  // namespace ipsecgw::crypto
