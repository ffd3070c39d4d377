// X.509 certificates and revocation lists (RFC 5280), on OpenSSL. Everything is thread-safe.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/common/time.h"
#include "shared/crypto/signature.h"

namespace ipsecgw::crypto {

// Certificates name years that a WallTime cannot hold.
using CertificateTime = std::chrono::sys_seconds;

// Returns the form 2027-01-08T07:59:10Z.
[[nodiscard]] std::string format_certificate_time(CertificateTime time);

// A hash of an issuer's name and a serial number, which is how a revocation list names a
// certificate. It is stored, so its computation never changes.
using CertificateId = std::uint64_t;

struct AlternativeName {
  enum class Type : std::uint8_t { dns, email, ip_address, directory_name };

  Type type;    // A user principal name of Active Directory counts as an e-mail address.
  Bytes value;  // DER for a directory_name.
};

// Immutable, and cheap to copy.
class Certificate {
 public:
  // Takes the ownership of certificate.
  explicit Certificate(X509* certificate);
  [[nodiscard]] static Expected<Certificate> parse(ByteSpan der);

  [[nodiscard]] X509* get_handle() const { return certificate_.get(); }
  [[nodiscard]] Bytes to_der() const;
  [[nodiscard]] std::string to_pem() const;

  [[nodiscard]] Bytes encode_subject() const;
  // Each is as format_distinguished_name(), and at most 255 bytes long.
  [[nodiscard]] std::string format_subject() const;
  [[nodiscard]] std::string format_issuer() const;
  [[nodiscard]] std::string format_serial_number() const;
  [[nodiscard]] std::vector<AlternativeName> list_alternative_names() const;
  [[nodiscard]] CertificateTime get_start_time() const;
  [[nodiscard]] CertificateTime get_expiry_time() const;
  [[nodiscard]] bool is_authority() const;
  // Whether its key usage, if any, has digitalSignature or nonRepudiation (RFC 4945, 5.1.3.2).
  [[nodiscard]] bool allows_signatures() const;
  [[nodiscard]] Expected<PublicKey> get_public_key() const;

  [[nodiscard]] CertificateId compute_id() const;
  // The SHA-1 hash of the SubjectPublicKeyInfo, as in a CERTREQ payload.
  [[nodiscard]] Bytes compute_key_hash() const;

 private:
  std::shared_ptr<X509> certificate_;
};

struct RevocationList {
  std::vector<CertificateId> revoked_ids;
  std::optional<CertificateTime> next_update_time;
};

// Refuses a delta list and an indirect one, whose entries have another meaning.
[[nodiscard]] Expected<RevocationList> parse_revocation_list(ByteSpan der);
// Fails unless one of authorities issued and signed the list, and its nextUpdate, if any, is after
// wall_time. der has passed parse_revocation_list().
[[nodiscard]] Expected<void> verify_revocation_list(ByteSpan der,
                                                    const std::vector<Certificate>& authorities,
                                                    WallTime wall_time);

}  // namespace ipsecgw::crypto
