#pragma once

#include <sys/mman.h>

#include <utility>

#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Owns a memory mapping.
class MemoryMapping {
 public:
  [[nodiscard]] static Expected<MemoryMapping> create(int descriptor, std::size_t size,
                                                      int protection = PROT_READ | PROT_WRITE,
                                                      off_t offset = 0) {
    void* data = mmap(nullptr, size, protection, MAP_SHARED, descriptor, offset);
    if (data == MAP_FAILED) return make_system_error(fmt::format("map {} shared bytes", size));
    return MemoryMapping({static_cast<std::uint8_t*>(data), size});
  }

  // Returns private memory, of which only the pages that have been written are resident.
  [[nodiscard]] static Expected<MemoryMapping> create_anonymous(std::size_t size) {
    void* data = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data == MAP_FAILED) return make_system_error(fmt::format("map {} private bytes", size));
    return MemoryMapping({static_cast<std::uint8_t*>(data), size});
  }

  MemoryMapping(MemoryMapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  ~MemoryMapping() {
    if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
  }

  template <typename Value>
  [[nodiscard]] std::span<Value> get_values() const {
    return {reinterpret_cast<Value*>(bytes_.data()), bytes_.size() / sizeof(Value)};
  }

 private:
  explicit MemoryMapping(MutableByteSpan bytes) : bytes_(bytes) {}

  MutableByteSpan bytes_;
};

}  // namespace ipsecgw
