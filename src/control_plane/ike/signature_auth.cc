#include "control_plane/ike/signature_auth.h"

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

using crypto::HashAlgorithm;
using crypto::KeyType;
using crypto::SignatureFormat;
using crypto::SignatureScheme;

constexpr std::uint8_t rsa_signature_method = 1;
constexpr std::uint8_t shared_key_method = 2;
constexpr std::uint8_t digital_signature_method = 14;

struct FixedSchemeMethod {
  std::uint8_t number;
  KeyType key_type;
  SignatureScheme scheme;
};

constexpr auto fixed_scheme_methods = std::to_array<FixedSchemeMethod>(
    {{rsa_signature_method, KeyType::rsa, {SignatureFormat::rsa_pkcs1, HashAlgorithm::sha1}},
     {9, KeyType::p_256, {SignatureFormat::ecdsa_concatenated, HashAlgorithm::sha256}},
     {10, KeyType::p_384, {SignatureFormat::ecdsa_concatenated, HashAlgorithm::sha384}},
     {11, KeyType::p_521, {SignatureFormat::ecdsa_concatenated, HashAlgorithm::sha512}}});

// With their numbers in SIGNATURE_HASH_ALGORITHMS, weakest first.
constexpr auto signature_hashes = std::to_array<std::pair<HashAlgorithm, std::uint16_t>>(
    {{HashAlgorithm::sha256, 2}, {HashAlgorithm::sha384, 3}, {HashAlgorithm::sha512, 4}});

struct AuthSignature {
  SignatureScheme scheme;
  ByteSpan value;
};

// The result aliases auth_body.
Expected<AuthSignature> parse_auth_body(ByteSpan auth_body) {
  WireReader reader(auth_body);
  ASSIGN_OR_RETURN(const ByteSpan header, reader.read_bytes("AUTH payload", 4));
  for (const FixedSchemeMethod& method : fixed_scheme_methods) {
    if (method.number == header[0]) return AuthSignature{method.scheme, reader.get_remaining()};
  }
  if (header[0] != digital_signature_method) {
    return make_error(ErrorCode::invalid_argument,
                      "the AUTH method is {}, expected 1, 9, 10, 11 or 14", header[0]);
  }
  ASSIGN_OR_RETURN(const ByteSpan size, reader.read_bytes("ASN.1 length", 1));
  ASSIGN_OR_RETURN(const ByteSpan algorithm, reader.read_bytes("signature algorithm", size[0]));
  if (const auto scheme = crypto::decode_signature_scheme(algorithm)) {
    return AuthSignature{*scheme, reader.get_remaining()};
  }
  return make_error(ErrorCode::invalid_argument,
                    "the signature algorithm is not RSA or ECDSA with SHA-256, -384 or -512");
}

// Returns the weakest hash of the peer's from min_hash up, or else its strongest.
std::optional<HashAlgorithm> select_hash(const Payloads& peer_sa_init, HashAlgorithm min_hash) {
  const Notify* notify = peer_sa_init.find_notify(NotifyType::signature_hash_algorithms);
  if (notify == nullptr) return std::nullopt;
  std::optional<HashAlgorithm> selected;
  for (const auto& [hash, number] : signature_hashes) {
    for (std::size_t offset = 0; offset + 1 < notify->data.size(); offset += 2) {
      if (read_big_endian<std::uint16_t>(&notify->data[offset]) == number) selected = hash;
    }
    if (selected >= min_hash) break;
  }
  return selected;
}

SignatureFormat select_format(KeyType key_type, ByteSpan peer_auth_body) {
  if (key_type != KeyType::rsa) return SignatureFormat::ecdsa_der;
  const auto peer_signature = parse_auth_body(peer_auth_body);
  return peer_signature && peer_signature->scheme.format == SignatureFormat::rsa_pss
             ? SignatureFormat::rsa_pss
             : SignatureFormat::rsa_pkcs1;
}

}  // namespace

Notify make_signature_hash_notify() {
  WireWriter writer;
  for (const auto& [hash, number] : signature_hashes) writer.write_integer<std::uint16_t>(number);
  return {NotifyType::signature_hash_algorithms, writer.take_output()};
}

bool has_signature(const Payloads& payloads) {
  return !payloads.auth_body.empty() && payloads.auth_body.front() != shared_key_method;
}

Bytes sign_auth_body(const crypto::PrivateKey& key, ByteSpan signed_octets,
                     const Payloads& peer_sa_init, ByteSpan peer_auth_body) {
  const FixedSchemeMethod& fixed_method =
      *std::ranges::find(fixed_scheme_methods, key.get_type(), &FixedSchemeMethod::key_type);
  SignatureScheme scheme = fixed_method.scheme;
  const std::optional<HashAlgorithm> hash = select_hash(peer_sa_init, scheme.hash);
  const std::uint32_t method = hash ? digital_signature_method : fixed_method.number;
  WireWriter writer;
  writer.write_integer<std::uint32_t>(method << 24U);
  if (hash) {
    scheme = {select_format(key.get_type(), peer_auth_body), *hash};
    const Bytes algorithm = crypto::encode_signature_scheme(scheme);
    writer.write_integer<std::uint8_t>(algorithm.size());
    writer.write_bytes(algorithm);
  }
  writer.write_bytes(key.sign_message(scheme, signed_octets));
  return writer.take_output();
}

Expected<void> verify_auth_body(const crypto::PublicKey& key, ByteSpan signed_octets,
                                ByteSpan auth_body) {
  ASSIGN_OR_RETURN(const AuthSignature signature, parse_auth_body(auth_body));
  if (key.verify_signature(signature.scheme, signed_octets, signature.value)) return {};
  // Method 1 names its hash only within the signature (RFC 7296, section 3.8).
  const auto is_signed_with = [&](const auto& hash) {
    return key.verify_signature({SignatureFormat::rsa_pkcs1, hash.first}, signed_octets,
                                signature.value);
  };
  if (auth_body.front() == rsa_signature_method &&
      std::ranges::any_of(signature_hashes, is_signed_with))
    return {};
  return make_error(ErrorCode::unauthenticated,
                    "the AUTH payload was not signed with the certificate's key");
}

}  // namespace ipsecgw::ike
