#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace ipsecgw {

inline constexpr std::size_t cache_line_size = 64;

// GCC takes a function that only prefetches to have no effect, and removes the calls to it.
inline void keep_prefetches() { asm volatile(""); }

// Starts loading the cache lines from first to last, both inclusive and in one object.
inline void prefetch_range(const void* first, const void* last) {
  for (const auto* line = static_cast<const std::byte*>(first); line < last;
       line += cache_line_size) {
    __builtin_prefetch(line);
  }
  __builtin_prefetch(last);
  keep_prefetches();
}

// Starts loading LineCount cache lines, which need not be in one object.
template <std::size_t LineCount>
[[gnu::always_inline]] inline void prefetch_lines(const void* first) {
#pragma GCC unroll 32
  for (std::size_t index = 0; index < LineCount; ++index) {
    __builtin_prefetch(static_cast<const std::byte*>(first) + index * cache_line_size);
  }
  keep_prefetches();
}

// Starts loading the first max_size bytes.
inline void prefetch_bytes(std::span<const std::uint8_t> bytes, std::size_t max_size) {
  if (!bytes.empty()) prefetch_range(bytes.data(), &bytes[std::min(bytes.size(), max_size) - 1]);
}

// Starts loading what an Abseil hash table reads to find key.
template <typename Table, typename Key>
[[gnu::flatten]] void prefetch_table_entry(const Table& table, const Key& key) {
  table.prefetch(key);
  keep_prefetches();
}

}  // namespace ipsecgw
