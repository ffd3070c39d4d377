#include "data_plane/dpdk/driver/buffer_stack.h"

#include <rte_mempool.h>

#include <array>
#include <mutex>
#include <utility>

#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

struct SharedStack {
  std::mutex mutex;
  std::vector<void*> buffers;
};

struct ThreadStack {
  static constexpr std::size_t capacity = 2048;

  std::size_t count = 0;
  BufferOrder* order = nullptr;
  FreedBuffers freed;
  std::array<void*, capacity> buffers;
};

// Both live until the process exits, like DPDK's own state.
SharedStack& shared_stack = *new SharedStack;
thread_local ThreadStack* thread_stack = nullptr;

void push_shared_buffers(std::span<void* const> buffers) {
  const std::lock_guard lock(shared_stack.mutex);
  shared_stack.buffers.insert(shared_stack.buffers.end(), buffers.begin(), buffers.end());
}

// Sets at least min_count leading elements of output, or none. Returns their number.
std::size_t pop_shared_buffers(std::span<void*> output, std::size_t min_count) {
  const std::lock_guard lock(shared_stack.mutex);
  std::vector<void*>& buffers = shared_stack.buffers;
  if (buffers.size() < min_count) return 0;
  const std::size_t count = std::min(output.size(), buffers.size());
  std::ranges::copy(std::span(buffers).last(count), output.begin());
  buffers.resize(buffers.size() - count);
  return count;
}

[[gnu::noinline]] int push_many_buffers(std::span<void* const> buffers) {
  constexpr std::size_t half = ThreadStack::capacity / 2;
  ThreadStack* stack = thread_stack;
  if (stack == nullptr || buffers.size() > half) {
    push_shared_buffers(buffers);
    return 0;
  }
  const std::span entries(stack->buffers);
  if (stack->count + buffers.size() > ThreadStack::capacity) {
    push_shared_buffers(entries.first(half));  // They have been free the longest.
    std::ranges::copy(entries.first(stack->count).subspan(half), entries.begin());
    stack->count -= half;
  }
  std::ranges::copy(buffers, &entries[stack->count]);
  stack->count += buffers.size();
  return 0;
}

// Some drivers free one buffer at a time.
int push_buffers(rte_mempool* /*pool*/, void* const* buffers, unsigned count) {
  ThreadStack* stack = thread_stack;
  if (count == 0) return 0;
  if (stack != nullptr) stack->freed = {stack->freed.count + count, buffers[count - 1]};
  if (count != 1 || stack == nullptr || stack->count == ThreadStack::capacity) {
    return push_many_buffers({buffers, count});
  }
  stack->buffers[stack->count++] = *buffers;
  return 0;
}

int pop_buffers(rte_mempool* /*pool*/, void** buffers, unsigned count) {
  constexpr std::size_t refill_count = ThreadStack::capacity / 4;
  const std::span output(buffers, count);
  ThreadStack* stack = thread_stack;
  if (stack != nullptr && stack->count < count && count <= refill_count) {
    stack->count += pop_shared_buffers(
        std::span(stack->buffers).subspan(stack->count, refill_count), count - stack->count);
  }
  if (stack != nullptr && stack->count >= count) {
    stack->count -= count;
    std::ranges::copy(std::span(stack->buffers).subspan(stack->count, count), buffers);
  } else if (pop_shared_buffers(output, count) != count) {
    return -ENOBUFS;
  }
  // The caller resets their headers next.
  for (const void* buffer : output) prefetch_lines<2, PrefetchIntent::write>(buffer);
  if (stack != nullptr && stack->order != nullptr) stack->order->add_buffers(output);
  return 0;
}

}  // namespace

const char* register_buffer_stack() {
  static constexpr rte_mempool_ops operations{
      .name = "ipsecgw",
      .alloc =
          [](rte_mempool* pool) {
            shared_stack.buffers.reserve(pool->size);
            return 0;
          },
      .free = [](rte_mempool* /*pool*/) {},
      .enqueue = push_buffers,
      .dequeue = pop_buffers,
      .get_count =
          [](const rte_mempool* /*pool*/) {
            const std::lock_guard lock(shared_stack.mutex);
            return static_cast<unsigned>(shared_stack.buffers.size());
          }};
  rte_mempool_register_ops(&operations);
  return operations.name;
}

void create_thread_stack() { thread_stack = new ThreadStack; }

FreedBuffers take_freed_buffers() {
  return thread_stack != nullptr ? std::exchange(thread_stack->freed, {}) : FreedBuffers();
}

void record_allocations(BufferOrder* order) {
  if (thread_stack != nullptr) thread_stack->order = order;
}

}  // namespace ipsecgw
