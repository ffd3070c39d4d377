// The scheduler's model of API tokens. Like Catalog, it runs ahead of the mirror.
#pragma once

#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

class TokenCatalog {
 public:
  // For each tenant, and for the operators together.
  static constexpr std::ptrdiff_t max_token_count = 100;

  explicit TokenCatalog(const ClusterState& state) : state_(state) {}

  void load_token(const proto::TokenRecord& token);
  void unload_token(const proto::TokenRecord& token) {
    tokens_.erase({token.tenant(), token.name()});
  }

  // The token's tenant, if it has one, must exist.
  [[nodiscard]] bool has_writable_token(const std::string& tenant) const;

  [[nodiscard]] Expected<Change> create_token(const proto::TokenRecord& token);
  [[nodiscard]] Expected<Change> update_token(const proto::UpdateTokenRequest& request);
  [[nodiscard]] Expected<Change> delete_token(const QualifiedName& name);

  // A token that outlived its tenant would be valid for a later tenant of the same name.
  [[nodiscard]] Expected<void> check_has_no_tokens(const std::string& tenant) const;

 private:
  [[nodiscard]] Change store_token(const proto::TokenRecord& token);

  const ClusterState& state_;
  std::map<QualifiedName, proto::TokenRecord> tokens_;
};

}  // namespace ipsecgw
