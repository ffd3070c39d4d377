#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "shared/common/address.h"

namespace ipsecgw {

// Maps IPv4 and IPv6 prefixes to values. A change takes constant time.
//
// Most tables have one or two prefixes, and a lookup in those does not leave this object. A larger
// table has one level per `stride` prefix lengths, and a longest-prefix match takes at most one
// hash lookup per level in use. See journal/route-lookup.md.
template <typename Value>
class PrefixTable {
 public:
  // Replaces the value if prefix is present.
  void insert_prefix(const IpPrefix& prefix, Value value) {
    erase_prefix(prefix);
    Entry entry{make_key(prefix), std::move(value)};
    if (levels_.empty() && inline_entries_.size() < max_inline_count) {
      return insert_sorted(inline_entries_, std::move(entry));
    }
    for (Entry& inline_entry : inline_entries_) insert_hashed(std::move(inline_entry));
    inline_entries_.clear();
    insert_hashed(std::move(entry));
  }

  void erase_prefix(const IpPrefix& prefix) {
    const Key key = make_key(prefix);
    if (erase_entry(inline_entries_, key)) return;
    const Key bucket_key = get_bucket_key(key);
    const auto bucket = buckets_.find(bucket_key);
    if (bucket == buckets_.end() || !erase_entry(bucket->second, key)) return;
    if (bucket->second.empty()) buckets_.erase(bucket);
    const auto level = find_level(bucket_key);
    if (--level->prefix_count == 0) levels_.erase(level);
  }

  void clear() {
    inline_entries_.clear();
    levels_.clear();
    buckets_.clear();
  }

  // Returns null if there is no match. The result is valid until the next change.
  [[nodiscard]] const Value* find_longest_match(const IpAddress& address) const {
    const Entry* entry = find_longest_entry(address);
    return entry != nullptr ? &entry->value : nullptr;
  }

  // Returns the length of the longest prefix that contains address, or -1.
  [[nodiscard]] int get_match_length(const IpAddress& address) const {
    const Entry* entry = find_longest_entry(address);
    return entry != nullptr ? entry->key.length : -1;
  }

  [[nodiscard]] bool is_empty() const { return inline_entries_.empty() && levels_.empty(); }

  // Calls visit_value with each value, in no particular order.
  void visit_values(auto visit_value) const {
    for (const Entry& entry : inline_entries_) visit_value(entry.value);
    for (const auto& [key, entries] : buckets_) {
      for (const Entry& entry : entries) visit_value(entry.value);
    }
  }

 private:
  static constexpr std::size_t max_inline_count = 2;
  static constexpr std::uint8_t stride = 4;  // A bucket thus has at most 31 prefixes.

  struct Key {
    std::uint64_t high_bits = 0;  // An IPv4 address is in the upper half.
    std::uint64_t low_bits = 0;
    AddressFamily family = AddressFamily::ipv4;
    std::uint8_t length = 0;

    [[nodiscard]] Key truncate(std::uint8_t new_length) const {
      return {keep_high_bits(high_bits, new_length), keep_high_bits(low_bits, new_length - 64),
              family, new_length};
    }

    bool operator==(const Key&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.high_bits, key.low_bits + key.length);
    }
  };

  struct Entry {
    Key key;
    Value value;
  };

  struct Level {
    std::uint8_t length = 0;  // Of its buckets' keys.
    AddressFamily family = AddressFamily::ipv4;
    std::uint32_t prefix_count = 0;
  };

  static std::uint64_t keep_high_bits(std::uint64_t word, int bit_count) {
    return bit_count <= 0 ? 0 : word & (~std::uint64_t{0} << std::max(64 - bit_count, 0));
  }

  // Ignores the host bits of prefix.address.
  static Key make_key(const IpPrefix& prefix) {
    const std::uint8_t* bytes = prefix.address.get_bytes().data();
    const Key host = prefix.address.is_ipv4()
                         ? Key{std::uint64_t{read_big_endian<std::uint32_t>(bytes)} << 32U}
                         : Key{read_big_endian<std::uint64_t>(bytes),
                               read_big_endian<std::uint64_t>(bytes + 8), AddressFamily::ipv6};
    return host.truncate(prefix.length);
  }

  // Lengths 17 to 20 share the buckets of length 16, for example.
  static Key get_bucket_key(const Key& key) {
    return key.truncate(static_cast<std::uint8_t>(std::max(key.length - 1, 0) / stride * stride));
  }

  const Entry* find_longest_entry(const IpAddress& address) const {
    const Key host = make_key({address, static_cast<std::uint8_t>(address.get_bit_count())});
    if (!inline_entries_.empty()) return find_first_match(inline_entries_, host);
    for (const Level& level : levels_) {
      if (level.family != host.family) continue;
      const Entry* entry = find_first_match(find_bucket(host.truncate(level.length)), host);
      if (entry != nullptr) return entry;
    }
    return nullptr;
  }

  static const Entry* find_first_match(std::span<const Entry> entries, const Key& host) {
    for (const Entry& entry : entries) {
      if (host.truncate(entry.key.length) == entry.key) return &entry;
    }
    return nullptr;
  }

  // Keeps entries in order of descending length.
  static void insert_sorted(auto& entries, Entry entry) {
    const auto position = std::find_if(entries.begin(), entries.end(), [&](const Entry& other) {
      return other.key.length < entry.key.length;
    });
    entries.insert(position, std::move(entry));
  }

  static bool erase_entry(auto& entries, const Key& key) {
    const auto position = std::ranges::find(entries, key, &Entry::key);
    if (position == entries.end()) return false;
    entries.erase(position);
    return true;
  }

  void insert_hashed(Entry entry) {
    const Key bucket_key = get_bucket_key(entry.key);
    insert_sorted(buckets_[bucket_key], std::move(entry));
    auto level = find_level(bucket_key);
    if (level == levels_.end() || level->length != bucket_key.length ||
        level->family != bucket_key.family) {
      level = levels_.insert(level, {bucket_key.length, bucket_key.family});
    }
    ++level->prefix_count;
  }

  std::span<const Entry> find_bucket(const Key& bucket_key) const {
    const auto bucket = buckets_.find(bucket_key);
    return bucket == buckets_.end() ? std::span<const Entry>() : bucket->second;
  }

  // Returns the level of bucket_key, or the position at which it belongs.
  auto find_level(const Key& bucket_key) {
    return std::find_if(levels_.begin(), levels_.end(), [&](const Level& level) {
      return std::pair(level.length, level.family) <=
             std::pair(bucket_key.length, bucket_key.family);
    });
  }

  // Either inline_entries_ is empty, or the other two are.
  absl::InlinedVector<Entry, max_inline_count> inline_entries_;
  absl::InlinedVector<Level, 2> levels_;  // Longest first.
  absl::flat_hash_map<Key, absl::InlinedVector<Entry, 1>> buckets_;
};

}  // namespace ipsecgw
