#include "control_plane/api/access/token_directory.h"

#include "shared/crypto/hash.h"

namespace ipsecgw {

std::string compute_token_digest(std::string_view token) {
  return copy_to_string(
      crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(token)}));
}

Error make_invalid_token_error() {
  return {ErrorCode::unauthenticated, "", "the token is not valid"};
}

TokenDirectory::TokenDirectory(const ClusterState& state) {
  subscription_ = state.tokens.watch_entries([this](const QualifiedName& name, const auto* previous,
                                                    const auto* current) {
    const std::scoped_lock lock(mutex_);
    if (previous != nullptr) principals_.erase(previous->record.digest());
    if (current == nullptr) return;
    const proto::TokenRecord& token = current->record;
    principals_[token.digest()] = {token.digest(), name.name, name.tenant, token.is_read_only()};
  });
}

std::optional<Principal> TokenDirectory::find_principal(const std::string& token_digest) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = principals_.find(token_digest);
  if (entry == principals_.end()) return std::nullopt;
  return entry->second;
}

}  // namespace ipsecgw
