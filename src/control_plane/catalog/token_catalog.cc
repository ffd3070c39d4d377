#include "control_plane/catalog/token_catalog.h"

#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/not_found_error.h"

namespace ipsecgw {

void TokenCatalog::load_token(const proto::TokenRecord& token) {
  tokens_[{token.tenant(), token.name()}] = token;
}

bool TokenCatalog::has_writable_token(const std::string& tenant) const {
  return std::any_of(tokens_.lower_bound({tenant, ""}), tokens_.lower_bound({tenant + '\0', ""}),
                     [](const auto& entry) { return !entry.second.is_read_only(); });
}

Expected<Change> TokenCatalog::create_token(const proto::TokenRecord& token) {
  const std::string& tenant = token.tenant();
  if (tokens_.contains({tenant, token.name()})) {
    return make_field_error(ErrorCode::already_exists, "name", "token '{}' already exists",
                            token.name());
  }
  if (std::distance(tokens_.lower_bound({tenant, ""}), tokens_.lower_bound({tenant + '\0', ""})) >=
      max_token_count) {
    return make_error(ErrorCode::quota_exceeded, "{} has the maximum of {} tokens",
                      tenant.empty() ? "the operator" : fmt::format("tenant '{}'", tenant),
                      max_token_count);
  }
  return store_token(token);
}

Expected<Change> TokenCatalog::update_token(const proto::UpdateTokenRequest& request) {
  const auto entry = tokens_.find({request.token().tenant(), request.token().name()});
  if (entry == tokens_.end()) return make_not_found_error("token", request.token().name());
  ASSIGN_OR_RETURN(const proto::TokenRecord token,
                   replace_fields(entry->second, request.token(), request.paths()));
  return store_token(token);
}

Expected<Change> TokenCatalog::delete_token(const QualifiedName& name) {
  if (tokens_.erase(name) == 0) return make_not_found_error("token", name.name);
  Change change;
  state_.tokens.add_delete(change.transaction, name);
  return change;
}

Expected<void> TokenCatalog::check_has_no_tokens(const std::string& tenant) const {
  const auto entry = tokens_.lower_bound({tenant, ""});
  if (entry == tokens_.end() || entry->first.tenant != tenant) return {};
  return make_error(ErrorCode::failed_precondition, "tenant '{}' still has token '{}'", tenant,
                    entry->first.name);
}

Change TokenCatalog::store_token(const proto::TokenRecord& token) {
  load_token(token);
  Change change;
  state_.tokens.add_put(change.transaction, {token.tenant(), token.name()}, token);
  return change;
}

}  // namespace ipsecgw
