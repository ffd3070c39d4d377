// Parsers for JSON and YAML that users supply. Both refuse duplicate keys and deep nesting.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "shared/common/error.h"

namespace ipsecgw {

inline constexpr std::size_t max_document_size = std::size_t{1} << 20;
inline constexpr std::size_t max_document_depth = 32;

[[nodiscard]] Expected<nlohmann::json> parse_json_document(
    std::string_view text, std::size_t max_size = max_document_size);

// Every scalar but null becomes a string, so the reader of a field decides what `no` or `010`
// means. Aliases may expand to at most max_document_size further bytes.
[[nodiscard]] Expected<nlohmann::json> parse_yaml_document(
    std::string_view text, std::size_t max_size = max_document_size);

}  // namespace ipsecgw
