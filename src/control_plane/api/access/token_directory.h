#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "control_plane/api/access/principal.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

[[nodiscard]] std::string compute_token_digest(std::string_view token);
[[nodiscard]] Error make_invalid_token_error();

// The stored tokens by digest, as of the mirror's revision.
class TokenDirectory {
 public:
  explicit TokenDirectory(const ClusterState& state);

  // Thread-safe.
  [[nodiscard]] std::optional<Principal> find_principal(const std::string& token_digest) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, Principal> principals_;
  Subscription subscription_;
};

}  // namespace ipsecgw
