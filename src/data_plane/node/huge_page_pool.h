#pragma once

#include <cstdlib>
#include <memory>
#include <vector>

namespace ipsecgw {

// Allocates slots of one size from transparent huge pages, so that the keys of thousands of tunnels
// need few TLB entries. The pages are excluded from core dumps and kept until destruction.
// The first 2 MiB are small pages until they are full, so that a few tunnels cost little memory.
class HugePagePool {
 public:
  template <typename T>
  struct Deleter {
    HugePagePool* pool = nullptr;

    void operator()(T* object) const {
      std::destroy_at(object);
      pool->free_slots_.push_back(object);
    }
  };
  // Must not outlive the pool.
  template <typename T>
  using Pointer = std::unique_ptr<T, Deleter<T>>;

  explicit HugePagePool(std::size_t slot_size) : slot_size_(slot_size) {}
  HugePagePool(const HugePagePool&) = delete;
  HugePagePool& operator=(const HugePagePool&) = delete;
  ~HugePagePool();

  // sizeof(T) must be slot_size.
  template <typename T, typename... Args>
  [[nodiscard]] Pointer<T> create_object(Args&&... args) {
    return {new (allocate_slot(sizeof(T))) T(std::forward<Args>(args)...), {this}};
  }

 private:
  [[nodiscard]] void* allocate_slot(std::size_t object_size);

  std::size_t slot_size_;
  std::vector<void*> pages_;
  std::vector<void*> free_slots_;
};

}  // namespace ipsecgw
