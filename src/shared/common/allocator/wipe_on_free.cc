// Configures jemalloc in the ipsecgw executable to overwrite every heap block when it is released.
// Keys and PSKs pass through buffers of Protocol Buffers, gRPC, Beast and the JSON parser, which
// offer no allocator hook. The packet path does not allocate, so it pays nothing.
#include <jemalloc/jemalloc.h>

#include <cstring>

// NOLINTBEGIN(readability-*): these are the declarations of jemalloc and glibc.
extern "C" {

// The default of four arenas per core would cost each of gRPC's idle threads its own pages.
const char* malloc_conf = "junk:free,narenas:2";

// jemalloc's realloc() would release a moved block without overwriting it.
void* realloc(void* block, std::size_t size) noexcept {
  if (block == nullptr) return malloc(size);
  if (size == 0) {
    free(block);
    return nullptr;
  }
  const std::size_t usable_size = sallocx(block, /*flags=*/0);
  if (size <= usable_size) return block;
  void* larger_block = malloc(size);
  if (larger_block == nullptr) return nullptr;
  std::memcpy(larger_block, block, usable_size);
  free(block);
  return larger_block;
}
}
// NOLINTEND(readability-*)
