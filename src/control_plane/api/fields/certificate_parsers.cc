#include "control_plane/api/fields/certificate_parsers.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "control_plane/ike/credentials.h"
#include "shared/common/text.h"
#include "shared/crypto/certificate_path.h"
#include "shared/crypto/pem.h"
#include "shared/crypto/revocation_update.h"

namespace ipsecgw {
namespace {

using crypto::Certificate;

struct PemLimits {
  std::size_t max_count;
  std::size_t max_der_size;
};

constexpr PemLimits ca_bundle_limits{16, 32'768};
constexpr PemLimits revocation_limits{16, 262'144};
// strongSwan reassembles at most 10,000 bytes by default.
constexpr PemLimits gateway_chain_limits{4, 8'192};
constexpr PemLimits key_limits{1, 4'096};

Expected<std::vector<SecretBytes>> decode_blocks(std::string_view text, std::string_view label,
                                                 const PemLimits& limits) {
  ASSIGN_OR_RETURN(auto blocks, crypto::decode_pem(text, label));
  std::size_t size = 0;
  for (const SecretBytes& block : blocks) size += block.size();
  if (blocks.size() > limits.max_count || size > limits.max_der_size) {
    return make_error(ErrorCode::invalid_argument,
                      "has {} {} blocks with {} bytes of DER, expected at most {} with {} bytes",
                      blocks.size(), label, size, limits.max_count, limits.max_der_size);
  }
  return blocks;
}

Expected<std::vector<Certificate>> parse_certificates(std::string_view text,
                                                      const PemLimits& limits) {
  std::vector<Certificate> certificates;
  if (trim_whitespace(text).empty()) return certificates;
  ASSIGN_OR_RETURN(const auto blocks, decode_blocks(text, crypto::certificate_label, limits));
  for (const SecretBytes& der : blocks) {
    ASSIGN_OR_RETURN(Certificate certificate, Certificate::parse(der));
    if (const auto key = certificate.get_public_key(); !key) {
      return make_error(ErrorCode::invalid_argument, "certificate '{}': {}",
                        certificate.format_subject(), key.error().message);
    }
    certificates.push_back(std::move(certificate));
  }
  return certificates;
}

Expected<std::vector<Certificate>> decode_authorities(const proto::CaBundle& bundle) {
  std::vector<Certificate> authorities;
  for (const std::string& der : bundle.certificates()) {
    ASSIGN_OR_RETURN(Certificate authority, Certificate::parse(as_byte_span(der)));
    authorities.push_back(std::move(authority));
  }
  return authorities;
}

std::vector<ByteSpan> list_encodings(const proto::RevocationLists& record) {
  std::vector<ByteSpan> encodings;
  for (const std::string& der : record.lists()) encodings.push_back(as_byte_span(der));
  return encodings;
}

}  // namespace

Expected<proto::CaBundle> parse_ca_bundle(std::string_view text) {
  ASSIGN_OR_RETURN(const auto certificates, parse_certificates(text, ca_bundle_limits));
  proto::CaBundle bundle;
  for (const Certificate& certificate : certificates) {
    if (!certificate.is_authority()) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' is not the certificate of an authority; its issuer is '{}'",
                        certificate.format_subject(), certificate.format_issuer());
    }
    bundle.add_certificates(copy_to_string(certificate.to_der()));
  }
  return bundle;
}

Expected<void> set_trusted_keys(proto::CaBundle& bundle, const proto::RevocationLists& lists,
                                WallTime wall_time) {
  ASSIGN_OR_RETURN(auto authorities, decode_authorities(bundle));
  const std::span revoked_ids(lists.revoked_ids().data(), lists.revoked_ids().size());
  bundle.clear_key_hashes();
  for (const Certificate& authority :
       crypto::remove_revoked_authorities(std::move(authorities), revoked_ids, wall_time)) {
    bundle.add_key_hashes(copy_to_string(authority.compute_key_hash()));
  }
  return {};
}

Expected<proto::RevocationLists> parse_revocation_lists(std::string_view text) {
  proto::RevocationLists record;
  if (trim_whitespace(text).empty()) return record;
  ASSIGN_OR_RETURN(const auto blocks,
                   decode_blocks(text, crypto::revocation_list_label, revocation_limits));
  auto& revoked_ids = *record.mutable_revoked_ids();
  for (const SecretBytes& der : blocks) {
    ASSIGN_OR_RETURN(const auto list, crypto::parse_revocation_list(der));
    record.add_lists(copy_to_string(der));
    revoked_ids.Add(list.revoked_ids.begin(), list.revoked_ids.end());
    if (!list.next_update_time) continue;
    const std::int64_t unix_seconds = list.next_update_time->time_since_epoch().count();
    if (record.next_update_unix_seconds() == 0 ||
        unix_seconds < record.next_update_unix_seconds()) {
      record.set_next_update_unix_seconds(unix_seconds);
    }
  }
  std::sort(revoked_ids.begin(), revoked_ids.end());
  return record;
}

Expected<void> verify_revocation_lists(const proto::RevocationLists& lists,
                                       const proto::RevocationLists& accepted_lists,
                                       const proto::CaBundle& bundle, WallTime wall_time) {
  ASSIGN_OR_RETURN(const auto authorities, decode_authorities(bundle));
  for (const std::string& der : lists.lists()) {
    if (absl::c_linear_search(accepted_lists.lists(), der)) continue;
    RETURN_IF_ERROR(crypto::verify_revocation_list(as_byte_span(der), authorities, wall_time));
  }
  if (lists.lists().empty() || accepted_lists.lists().empty()) return {};
  return crypto::check_revocation_update(list_encodings(accepted_lists), list_encodings(lists),
                                         authorities);
}

Expected<proto::GatewayCertificate> parse_gateway_certificate(std::string_view text) {
  ASSIGN_OR_RETURN(auto chain, parse_certificates(text, gateway_chain_limits));
  proto::GatewayCertificate record;
  if (chain.empty()) return record;
  std::stable_partition(chain.begin(), chain.end(), std::not_fn(&Certificate::is_authority));
  for (const Certificate& element : chain) record.add_chain(copy_to_string(element.to_der()));
  const Certificate& certificate = chain.front();
  for (const ike::Identity& identity : ike::list_identities(certificate)) {
    // This omits wildcards, which IKE does not have.
    if (ike::Identity::parse(identity.to_string())) *record.add_names() = identity.to_proto();
  }
  if (record.names().empty() || !certificate.allows_signatures()) {
    return make_error(ErrorCode::invalid_argument, "certificate '{}' {}",
                      certificate.format_subject(),
                      record.names().empty() ? "has no name that is a valid IKE identity"
                                             : "lacks the key usage digitalSignature");
  }
  return record;
}

Expected<SecretBytes> parse_gateway_key(std::string_view text,
                                        const proto::GatewayCertificate& certificate) {
  ASSIGN_OR_RETURN(const auto blocks, decode_blocks(text, crypto::private_key_label, key_limits));
  ASSIGN_OR_RETURN(const auto key, crypto::PrivateKey::parse(blocks.front()));
  ASSIGN_OR_RETURN(const auto parsed, Certificate::parse(as_byte_span(certificate.chain(0))));
  ASSIGN_OR_RETURN(const crypto::PublicKey public_key, parsed.get_public_key());
  if (!key.has_same_public_value(public_key)) {
    return make_error(ErrorCode::invalid_argument, "is not the key of certificate '{}'",
                      parsed.format_subject());
  }
  return key.encode_pkcs8();
}

}  // namespace ipsecgw
