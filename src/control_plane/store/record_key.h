// Store keys: a table's prefix, and then the text form of the record's key.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "shared/common/identifiers.h"

namespace ipsecgw {

inline constexpr std::string_view store_key_prefix = "ipsecgw/";
inline constexpr std::string_view cluster_record_key = "ipsecgw/cluster/";
// No snapshot of a watch has this key or a later one. Controllers read those records on demand.
inline constexpr std::string_view first_unmirrored_key = "ipsecgw/~";

[[nodiscard]] std::string get_table_prefix(std::string_view table_name);
// Returns the part of store_key that a table's prefix would be, or an empty text.
[[nodiscard]] std::string_view find_table_prefix(std::string_view store_key);

[[nodiscard]] std::string format_key(const std::string& key);
[[nodiscard]] std::string format_key(std::uint32_t key);
template <typename Tag>
[[nodiscard]] std::string format_key(const Id128<Tag>& key) {
  return key.to_string();
}

// Each returns false if text is not an output of format_key().
[[nodiscard]] bool parse_key(std::string_view text, std::string& key);
[[nodiscard]] bool parse_key(std::string_view text, std::uint32_t& key);
[[nodiscard]] bool parse_key(std::string_view text, IncarnationId& key);
[[nodiscard]] bool parse_key(std::string_view text, OwnerId& key);

}  // namespace ipsecgw
