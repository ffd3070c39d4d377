// The free list of the process's one rte_mempool. It is a stack, which returns the buffers that are
// still in the caches. Unlike DPDK's, it tells which buffers enter and leave a ring.
#pragma once

#include "data_plane/dpdk/buffer_order.h"

namespace ipsecgw {

// Returns the name for rte_mempool_set_ops_byname(). The pool must have no cache of its own.
[[nodiscard]] const char* register_buffer_stack();

// Gives the calling thread a private part of the stack, of at most 2,048 buffers.
void create_thread_stack();

// Adds the buffers that the calling thread allocates from now on to order, unless that is null.
void record_allocations(BufferOrder* order);

struct FreedBuffers {
  std::size_t count = 0;
  const void* last_buffer = nullptr;
};

// Returns what the calling thread has freed since its previous call.
FreedBuffers take_freed_buffers();

}  // namespace ipsecgw
