#pragma once

#include <string>

namespace ipsecgw {

// The holder of a token. The default is the operator with the token of the configuration file.
struct Principal {
  std::string token_digest;
  std::string token_name;
  std::string tenant;  // Empty for an operator.
  bool is_read_only = false;

  [[nodiscard]] bool is_operator() const { return tenant.empty(); }
  [[nodiscard]] bool may_see_tenant(const std::string& name) const {
    return is_operator() || name == tenant;
  }
};

}  // namespace ipsecgw
