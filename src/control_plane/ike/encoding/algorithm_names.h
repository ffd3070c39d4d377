// Lists of algorithms as users write them.
#pragma once

#include "control_plane/ike/encoding/algorithms.h"
#include "shared/common/field_reader.h"

namespace ipsecgw::ike {

template <typename Algorithm>
[[nodiscard]] std::vector<std::string> list_names(const std::vector<Algorithm>& algorithms) {
  std::vector<std::string> names;
  names.reserve(algorithms.size());
  for (const Algorithm algorithm : algorithms) names.push_back(to_string(algorithm));
  return names;
}

// Returns the gateway's name for an algorithm as routers and other programs write it, such as
// "AES-256-CBC", "sha2-256" or "group14". Returns any other text unchanged.
[[nodiscard]] std::string resolve_algorithm_alias(std::string_view text);

// Returns a parser for FieldReader that accepts a name or an alias of one of choices.
template <typename Algorithm>
[[nodiscard]] auto make_algorithm_parser(std::vector<Algorithm> choices) {
  return [choices = std::move(choices)](std::string_view text) -> Expected<Algorithm> {
    const std::vector<std::string> names = list_names(choices);
    ASSIGN_OR_RETURN(const std::size_t index,
                     parse_choice(resolve_algorithm_alias(text), {names.begin(), names.end()}));
    return choices[index];
  };
}

}  // namespace ipsecgw::ike
