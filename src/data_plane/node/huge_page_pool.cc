#include "data_plane/node/huge_page_pool.h"

#include <sys/mman.h>

#include "shared/common/error.h"

namespace ipsecgw {
namespace {

constexpr std::size_t huge_page_size = std::size_t{2} << 20U;
// MADV_COLLAPSE, which the C library lacks. khugepaged would take minutes to get there.
constexpr int collapse_advice = 25;

}  // namespace

HugePagePool::~HugePagePool() {
  for (void* page : pages_) ::operator delete (page, std::align_val_t{huge_page_size});
}

void* HugePagePool::allocate_slot(std::size_t object_size) {
  IPSECGW_CHECK(object_size == slot_size_, "object_size={} differs from slot_size={}", object_size,
                slot_size_);
  if (free_slots_.empty()) {
    void* page =
        pages_.emplace_back(::operator new (huge_page_size, std::align_val_t{huge_page_size}));
    // These are advice: the memory is usable if the kernel refuses them.
    madvise(page, huge_page_size, pages_.size() == 1 ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
    if (pages_.size() == 2) {
      madvise(pages_.front(), huge_page_size, MADV_HUGEPAGE);
      madvise(pages_.front(), huge_page_size, collapse_advice);
    }
    madvise(page, huge_page_size, MADV_DONTDUMP);
    for (std::size_t index = huge_page_size / slot_size_; index-- > 0;) {
      free_slots_.push_back(static_cast<std::byte*>(page) + index * slot_size_);
    }
  }
  void* slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

}  // namespace ipsecgw
