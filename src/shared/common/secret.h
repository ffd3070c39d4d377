// Storage for key material.
#pragma once

#include <cstring>
#include <memory>
#include <vector>

#include "shared/common/bytes.h"

namespace ipsecgw {

// Zeroes bytes with a store that the compiler cannot elide.
inline void wipe_bytes(MutableByteSpan bytes) {
  if (!bytes.empty()) explicit_bzero(bytes.data(), bytes.size());
}

template <typename T>
struct WipingAllocator {
  using value_type = T;

  WipingAllocator() = default;
  template <typename U>
  explicit WipingAllocator(const WipingAllocator<U>& /*other*/) {}

  [[nodiscard]] T* allocate(std::size_t count) { return std::allocator<T>().allocate(count); }
  void deallocate(T* pointer, std::size_t count) {
    explicit_bzero(pointer, count * sizeof(T));
    std::allocator<T>().deallocate(pointer, count);
  }
  bool operator==(const WipingAllocator&) const = default;
};

// A byte vector that is zeroed when freed. It has no formatter, so logging one does not compile.
using SecretBytes = std::vector<std::uint8_t, WipingAllocator<std::uint8_t>>;

[[nodiscard]] inline SecretBytes copy_to_secret(ByteSpan bytes) {
  return {bytes.begin(), bytes.end()};
}

}  // namespace ipsecgw
