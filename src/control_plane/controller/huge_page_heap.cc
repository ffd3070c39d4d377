#include "control_plane/controller/huge_page_heap.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#pragma weak mallctl

namespace ipsecgw {
namespace {

template <typename T>
T read_allocator_value(const char* name) {
  T value{};
  std::size_t size = sizeof(T);  // NOLINT(bugprone-sizeof-expression): T may be a pointer.
  mallctl(name, static_cast<void*>(&value), &size, nullptr, 0);
  return value;
}

}  // namespace

void use_huge_pages_for_heap() {
  if (mallctl == nullptr) return;
  static extent_hooks_t hooks = *read_allocator_value<extent_hooks_t*>("arena.0.extent_hooks");
  static extent_alloc_t* const allocate_extent = hooks.alloc;
  hooks.alloc = [](extent_hooks_t* self, void* address, std::size_t size, auto... arguments) {
    void* extent = allocate_extent(self, address, size, arguments...);
    if (extent != nullptr) madvise(extent, size, MADV_HUGEPAGE);  // A failure costs only speed.
    return extent;
  };
  extent_hooks_t* new_hooks = &hooks;
  for (unsigned index = 0; index < read_allocator_value<unsigned>("opt.narenas"); ++index) {
    mallctl(fmt::format("arena.{}.extent_hooks", index).c_str(), nullptr, nullptr,
            static_cast<void*>(&new_hooks), sizeof(void*));
  }
}

}  // namespace ipsecgw
