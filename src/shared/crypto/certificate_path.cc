#include "shared/crypto/certificate_path.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <functional>

#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

constexpr int max_intermediate_count = 8;
constexpr int security_level = 2;  // 112 bits.

void free_stack(STACK_OF(X509) * stack) { sk_X509_free(stack); }

// The result does not own the certificates.
auto create_stack(std::span<const Certificate> certificates) {
  std::unique_ptr<STACK_OF(X509), decltype(&free_stack)> stack(
      check_openssl_object(sk_X509_new_null(), "sk_X509_new_null"), free_stack);
  for (const Certificate& certificate : certificates) {
    check_openssl_call(sk_X509_push(stack.get(), certificate.get_handle()) > 0, "sk_X509_push");
  }
  return stack;
}

Certificate share_certificate(X509* certificate) {
  check_openssl_status(X509_up_ref(certificate), "X509_up_ref");
  return Certificate(certificate);
}

PathError::Cause get_cause(int error_code) {
  switch (error_code) {
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
    case X509_V_ERR_CERT_SIGNATURE_FAILURE:  // Another authority has the issuer's name.
      return PathError::Cause::unknown_issuer;
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return PathError::Cause::not_yet_valid;
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return PathError::Cause::expired;
    default:
      return PathError::Cause::other;
  }
}

bool is_issued_by(X509* certificate, const X509* issuer) {
  return X509_NAME_cmp(X509_get_issuer_name(certificate), X509_get_subject_name(issuer)) == 0 &&
         X509_verify(certificate, X509_get0_pubkey(issuer)) == 1;
}

// OpenSSL's own test is by the name and the authorityKeyIdentifier, and it never tries a second
// issuer. After a renewal, an authority has two keys under one name, or one key under two serial
// numbers, so only the signature tells. share_key() bounds the cost of that.
int check_issuer(X509_STORE_CTX* /*context*/, X509* certificate, X509* issuer) {
  return PublicKey::share_key(X509_get0_pubkey(issuer))
             ? static_cast<int>(is_issued_by(certificate, issuer))
             : static_cast<int>(X509_check_issued(issuer, certificate) == X509_V_OK);
}

Expected<std::vector<Certificate>, PathError> build_path(std::span<const Certificate> chain,
                                                         std::span<const Certificate> authorities,
                                                         WallTime wall_time, unsigned flags) {
  const auto untrusted = create_stack(chain.subspan(1));
  const auto trusted = create_stack(authorities);
  const OpenSslPointer<X509_STORE, X509_STORE_free> store(
      check_openssl_object(X509_STORE_new(), "X509_STORE_new"));
  X509_STORE_set_check_issued(store.get(), check_issuer);
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(
      check_openssl_object(X509_STORE_CTX_new(), "X509_STORE_CTX_new"));
  check_openssl_status(
      X509_STORE_CTX_init(context.get(), store.get(), chain.front().get_handle(), untrusted.get()),
      "X509_STORE_CTX_init");
  X509_STORE_CTX_set0_trusted_stack(context.get(), trusted.get());
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context.get());
  X509_VERIFY_PARAM_set_time(parameters, WallTime::clock::to_time_t(wall_time));
  X509_VERIFY_PARAM_set_depth(parameters, max_intermediate_count);
  X509_VERIFY_PARAM_set_auth_level(parameters, security_level);
  X509_VERIFY_PARAM_set_flags(parameters, flags);

  if (X509_verify_cert(context.get()) != 1) {
    const int error_code = X509_STORE_CTX_get_error(context.get());
    X509* certificate = X509_STORE_CTX_get_current_cert(context.get());
    return make_unexpected(
        PathError{get_cause(error_code),
                  certificate != nullptr ? share_certificate(certificate) : chain.front(),
                  X509_verify_cert_error_string(error_code)});
  }
  std::vector<Certificate> path;
  const auto* validated = X509_STORE_CTX_get0_chain(context.get());
  path.reserve(sk_X509_num(validated));
  for (int index = 0; index < sk_X509_num(validated); ++index) {
    path.push_back(share_certificate(sk_X509_value(validated, index)));
  }
  return path;
}

}  // namespace

Expected<std::vector<Certificate>, PathError> validate_path(
    std::span<const Certificate> chain, std::span<const Certificate> authorities,
    WallTime wall_time) {
  const OpenSslErrorScope error_scope;
  // A partial path ends at the first authority, and would hide the revocation of that one's issuer.
  auto path = build_path(chain, authorities, wall_time, /*flags=*/0);
  if (path || path.error().cause != PathError::Cause::unknown_issuer) return path;
  return build_path(chain, authorities, wall_time, X509_V_FLAG_PARTIAL_CHAIN);
}

std::vector<Certificate> remove_revoked_authorities(std::vector<Certificate> authorities,
                                                    std::span<const CertificateId> revoked_ids,
                                                    WallTime wall_time) {
  const OpenSslErrorScope error_scope;
  std::vector<Certificate> revoked_issuers;  // Those whose subordinates are not removed yet.
  const auto remove_authorities = [&](const auto& is_revoked) {
    const auto first_revoked =
        std::stable_partition(authorities.begin(), authorities.end(), std::not_fn(is_revoked));
    revoked_issuers.insert(revoked_issuers.end(), first_revoked, authorities.end());
    authorities.erase(first_revoked, authorities.end());
  };
  remove_authorities([&](const Certificate& authority) {
    return std::ranges::binary_search(revoked_ids, authority.compute_id());
  });
  while (!revoked_issuers.empty()) {
    const Certificate issuer = revoked_issuers.back();
    revoked_issuers.pop_back();
    const Bytes key_hash = issuer.compute_key_hash();
    const auto certifies_key = [&](const Certificate& authority) {
      return authority.compute_key_hash() == key_hash &&
             authority.get_expiry_time() > std::chrono::floor<std::chrono::seconds>(wall_time);
    };
    if (std::ranges::any_of(authorities, certifies_key)) continue;
    remove_authorities([&](const Certificate& authority) {
      return is_issued_by(authority.get_handle(), issuer.get_handle());
    });
  }
  return authorities;
}

}  // namespace ipsecgw::crypto
