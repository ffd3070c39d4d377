// JSON and YAML documents. The parsers refuse duplicate keys and deep nesting. Their errors give a
// position but never quote a value, which may be a secret.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "shared/common/error.h"

namespace ipsecgw {

inline constexpr std::size_t max_document_size = std::size_t{1} << 20;
inline constexpr std::size_t max_document_depth = 32;

[[nodiscard]] Expected<void> check_document_size(std::size_t size, std::size_t max_size);
[[nodiscard]] Expected<void> check_document_depth(std::size_t depth);

[[nodiscard]] Expected<nlohmann::json> parse_json_document(
    std::string_view text, std::size_t max_size = max_document_size);

// Every scalar but null becomes a string, so the reader of a field decides what `no` or `010`
// means. A key without a value gets an empty list, which the reader of a scalar refuses. Aliases
// may expand to at most max_size further bytes. text is UTF-8, or UTF-16 with a byte order mark.
[[nodiscard]] Expected<nlohmann::json> parse_yaml_document(
    std::string_view text, std::size_t max_size = max_document_size);
// The same, but a top-level key without a value gets null, so that it differs from `[]`.
[[nodiscard]] Expected<nlohmann::json> parse_yaml_sections(std::string_view text,
                                                           std::size_t max_size);
// The error names path.
[[nodiscard]] Expected<nlohmann::json> load_yaml_document(const std::filesystem::path& path);

// Returns ASCII text with every string quoted, so that no YAML reader takes one for a number.
// Fails if a string is not UTF-8.
[[nodiscard]] Expected<std::string> format_yaml_document(const nlohmann::ordered_json& document);

}  // namespace ipsecgw
