#pragma once

#include <string>

namespace ipsecgw {

// Returns the name that a node on the machine of this front end has: "node-7" for "frontend-7". The
// two share a machine if their failure domains are equal too.
[[nodiscard]] inline std::string get_colocated_node_name(std::string_view frontend_name) {
  constexpr std::string_view prefix = "frontend-";
  return frontend_name.starts_with(prefix)
             ? "node-" + std::string(frontend_name.substr(prefix.size()))
             : "";
}

}  // namespace ipsecgw
