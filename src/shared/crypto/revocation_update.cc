#include "shared/crypto/revocation_update.h"

#include <absl/container/flat_hash_set.h>
#include <openssl/x509v3.h>

#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

struct SignedList {
  OpenSslPointer<X509_CRL, X509_CRL_free> list;
  const Certificate* authority = nullptr;  // Null if none of the authorities signed it.
  Bytes distribution_point;  // An authority may divide its certificates among several lists.
  std::vector<CertificateId> revoked_ids;
};

Bytes get_distribution_point(const X509_CRL* list) {
  const int index = X509_CRL_get_ext_by_NID(list, NID_issuing_distribution_point, -1);
  if (index < 0) return {};
  const ByteSpan bytes = get_string_bytes(X509_EXTENSION_get_data(X509_CRL_get_ext(list, index)));
  return {bytes.begin(), bytes.end()};
}

Expected<std::vector<SignedList>> decode_signed_lists(const std::vector<ByteSpan>& encoded_lists,
                                                      const std::vector<Certificate>& authorities) {
  std::vector<SignedList> lists;
  for (const ByteSpan der : encoded_lists) {
    ASSIGN_OR_RETURN(RevocationList content, parse_revocation_list(der));
    SignedList entry;
    entry.list.reset(check_openssl_object(decode_der<d2i_X509_CRL>(der), "d2i_X509_CRL"));
    X509_CRL* list = entry.list.get();
    const auto signer = std::ranges::find_if(authorities, [list](const Certificate& authority) {
      const X509* certificate = authority.get_handle();
      return X509_NAME_cmp(X509_CRL_get_issuer(list), X509_get_subject_name(certificate)) == 0 &&
             X509_CRL_verify(list, X509_get0_pubkey(certificate)) == 1;
    });
    if (signer != authorities.end()) entry.authority = &*signer;
    entry.distribution_point = get_distribution_point(list);
    entry.revoked_ids = std::move(content.revoked_ids);
    lists.push_back(std::move(entry));
  }
  return lists;
}

// Is negative if left is the older one. Compares the CRL numbers (RFC 5280, section 5.2.3), and
// then thisUpdate.
int compare_versions(const X509_CRL* left, const X509_CRL* right) {
  const auto get_number = [](const X509_CRL* list) {
    return OpenSslPointer<ASN1_INTEGER, ASN1_INTEGER_free>(
        static_cast<ASN1_INTEGER*>(X509_CRL_get_ext_d2i(list, NID_crl_number, nullptr, nullptr)));
  };
  const auto left_number = get_number(left);
  const auto right_number = get_number(right);
  const int order =
      left_number && right_number ? ASN1_INTEGER_cmp(left_number.get(), right_number.get()) : 0;
  if (order != 0) return order;
  return ASN1_TIME_compare(X509_CRL_get0_lastUpdate(left), X509_CRL_get0_lastUpdate(right));
}

}  // namespace

Expected<void> check_revocation_update(const std::vector<ByteSpan>& old_lists,
                                       const std::vector<ByteSpan>& new_lists,
                                       const std::vector<Certificate>& authorities) {
  const OpenSslErrorScope error_scope;
  ASSIGN_OR_RETURN(const auto replacements, decode_signed_lists(new_lists, authorities));
  ASSIGN_OR_RETURN(const auto old_entries, decode_signed_lists(old_lists, authorities));
  absl::flat_hash_set<CertificateId> revoked_ids;
  for (const SignedList& entry : replacements) {
    revoked_ids.insert(entry.revoked_ids.begin(), entry.revoked_ids.end());
  }
  for (const SignedList& old_entry : old_entries) {
    std::optional<int> max_order;
    for (const SignedList& entry : replacements) {
      if (entry.authority == nullptr || entry.authority != old_entry.authority ||
          entry.distribution_point != old_entry.distribution_point) {
        continue;
      }
      const int order = compare_versions(entry.list.get(), old_entry.list.get());
      max_order = std::max(max_order.value_or(order), order);
    }
    if (max_order.value_or(0) > 0) continue;
    if (max_order.value_or(0) < 0) {
      return make_error(ErrorCode::invalid_argument,
                        "the CRL of '{}' is older than the stored one, by its number or thisUpdate",
                        format_name(X509_CRL_get_issuer(old_entry.list.get())));
    }
    const auto omitted_count = std::ranges::count_if(
        old_entry.revoked_ids, [&](CertificateId id) { return !revoked_ids.contains(id); });
    if (omitted_count == 0) continue;
    return make_error(
        ErrorCode::invalid_argument,
        "lacks {} revocations of the stored CRL of '{}'; include that CRL or a newer one",
        omitted_count, format_name(X509_CRL_get_issuer(old_entry.list.get())));
  }
  return {};
}

}  // namespace ipsecgw::crypto
