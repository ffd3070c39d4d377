#include "control_plane/store/record_key.h"

#include <charconv>

namespace ipsecgw {
namespace {

template <typename Integer>
bool parse_integer(std::string_view text, int base, Integer& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end();
}

template <typename Tag>
bool parse_id(std::string_view text, Id128<Tag>& id) {
  return text.size() == 32 && parse_integer(text.substr(0, 16), 16, id.high) &&
         parse_integer(text.substr(16), 16, id.low) && text == format_key(id);
}

// Parses text as one value for each argument, separated by slashes.
bool parse_components(std::string_view text, auto& first, auto&... others) {
  if constexpr (sizeof...(others) == 0) {
    return parse_key(text, first);
  } else {
    const std::size_t slash_index = text.find('/');
    return slash_index != std::string_view::npos && parse_key(text.substr(0, slash_index), first) &&
           parse_components(text.substr(slash_index + 1), others...);
  }
}

}  // namespace

std::string get_table_prefix(std::string_view table_name) {
  return fmt::format("{}{}/", store_key_prefix, table_name);
}

std::string format_key(const std::string& key) { return key; }

std::string format_key(std::uint32_t key) { return std::to_string(key); }

std::string format_key(const SealedChunkKey& key) {
  return fmt::format("{}/{}", key.owner.to_string(), key.chunk_index);
}

bool parse_key(std::string_view text, std::string& key) {
  key = text;
  return true;
}

bool parse_key(std::string_view text, std::uint32_t& key) {
  return parse_integer(text, 10, key) && text == format_key(key);
}

bool parse_key(std::string_view text, SealedChunkKey& key) {
  return parse_components(text, key.owner, key.chunk_index);
}

bool parse_key(std::string_view text, IncarnationId& key) { return parse_id(text, key); }

bool parse_key(std::string_view text, OwnerId& key) { return parse_id(text, key); }

}  // namespace ipsecgw
