#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace ipsecgw {

inline constexpr std::size_t cache_line_size = 64;

// GCC takes a function that only prefetches to have no effect, and removes the calls to it.
inline void keep_prefetches() { asm volatile(""); }

// For a write, it also takes the line from the other cores' caches. Otherwise the write would wait
// for that, and every later store with it.
enum class PrefetchIntent : std::uint8_t { read, write };

template <PrefetchIntent Intent = PrefetchIntent::read>
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
#ifdef __x86_64__
  // Without -mprfchw, the builtin is a prefetch for reading. Every x86-64 processor accepts this.
  if constexpr (Intent == PrefetchIntent::write) {
    asm volatile("prefetchw (%0)" : : "r"(address));
    return;
  }
#endif
  __builtin_prefetch(address, Intent == PrefetchIntent::write ? 1 : 0);
}

// Starts loading the cache lines from first to last, both inclusive and in one object.
template <PrefetchIntent Intent = PrefetchIntent::read>
inline void prefetch_range(const void* first, const void* last) {
  for (const auto* line = static_cast<const std::byte*>(first); line < last;
       line += cache_line_size) {
    prefetch_line<Intent>(line);
  }
  prefetch_line<Intent>(last);
  keep_prefetches();
}

// Starts loading LineCount cache lines, which need not be in one object.
template <std::size_t LineCount, PrefetchIntent Intent = PrefetchIntent::read>
[[gnu::always_inline]] inline void prefetch_lines(const void* first) {
#pragma GCC unroll 32
  for (std::size_t index = 0; index < LineCount; ++index) {
    prefetch_line<Intent>(static_cast<const std::byte*>(first) + index * cache_line_size);
  }
  keep_prefetches();
}

// Starts loading the first max_size bytes.
template <PrefetchIntent Intent = PrefetchIntent::read>
inline void prefetch_bytes(std::span<const std::uint8_t> bytes, std::size_t max_size) {
  if (bytes.empty()) return;
  prefetch_range<Intent>(bytes.data(), &bytes[std::min(bytes.size(), max_size) - 1]);
}

// Starts loading what an Abseil hash table reads to find key.
template <typename Table, typename Key>
[[gnu::flatten]] void prefetch_table_entry(const Table& table, const Key& key) {
  table.prefetch(key);
  keep_prefetches();
}

}  // namespace ipsecgw
