#include "control_plane/store/key_revisions.h"

#include <algorithm>
#include <optional>

#include "control_plane/store/record_key.h"

namespace ipsecgw {
namespace {

struct NumberedKey {
  absl::string_view prefix;
  std::uint32_t number = 0;
};

std::optional<NumberedKey> parse_numbered_key(std::string_view key) {
  const std::size_t prefix_size = find_table_prefix(key).size();
  NumberedKey result{{key.data(), prefix_size}};
  return parse_key(key.substr(prefix_size), result.number) ? std::optional(result) : std::nullopt;
}

}  // namespace

void KeyRevisions::set_revision(std::string_view key, Revision revision) {
  if (const std::optional<NumberedKey> numbered = parse_numbered_key(key)) {
    numbered_keys_[numbered->prefix][numbered->number] = revision;
  } else {
    other_keys_[std::string(key)] = revision;
  }
}

Revision KeyRevisions::remove_key(std::string_view key) {
  const auto get_revision = [](const auto& node) { return node.empty() ? 0 : node.mapped(); };
  const std::optional<NumberedKey> numbered = parse_numbered_key(key);
  return numbered ? get_revision(numbered_keys_[numbered->prefix].extract(numbered->number))
                  : get_revision(other_keys_.extract(std::string(key)));
}

std::size_t KeyRevisions::count_keys() const {
  std::size_t key_count = other_keys_.size();
  for (const auto& [prefix, revisions] : numbered_keys_) key_count += revisions.size();
  return key_count;
}

std::vector<std::string> KeyRevisions::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, revision] : other_keys_) keys.push_back(key);
  for (const auto& [prefix, revisions] : numbered_keys_) {
    for (const auto& [number, revision] : revisions) keys.push_back(prefix + format_key(number));
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace ipsecgw
