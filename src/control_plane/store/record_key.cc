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

}  // namespace

std::string get_table_prefix(std::string_view table_name) {
  return fmt::format("{}{}/", store_key_prefix, table_name);
}

std::string_view find_table_prefix(std::string_view store_key) {
  const std::size_t slash_index = store_key.find('/', store_key_prefix.size());
  return store_key.substr(0, slash_index == std::string_view::npos ? 0 : slash_index + 1);
}

std::string format_key(const std::string& key) { return key; }

std::string format_key(std::uint32_t key) { return std::to_string(key); }

bool parse_key(std::string_view text, std::string& key) {
  key = text;
  return true;
}

bool parse_key(std::string_view text, std::uint32_t& key) {
  return parse_integer(text, 10, key) && (text.size() == 1 || text.front() != '0');
}

bool parse_key(std::string_view text, IncarnationId& key) { return parse_id(text, key); }

bool parse_key(std::string_view text, OwnerId& key) { return parse_id(text, key); }

}  // namespace ipsecgw
