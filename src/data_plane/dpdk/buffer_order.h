#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

namespace ipsecgw {

// The buffers in one ring of a port. A driver returns them in the order in which it has got them,
// so this predicts the next ones. It is only a hint, and recovers from any other order.
class BufferOrder {
 public:
  explicit BufferOrder(std::size_t ring_size) : buffers_(std::bit_ceil(2 * ring_size)) {}

  void add_buffers(std::span<void* const> buffers) {
    for (void* buffer : buffers) get_buffer(end_++) = buffer;
    begin_ = std::max(begin_, end_ - std::min(end_, buffers_.size()));
  }

  // The driver has returned count buffers, of which last_buffer was the last.
  void remove_buffers(std::size_t count, const void* last_buffer) {
    if (count == 0) return;
    if (count <= end_ - begin_ && get_buffer(begin_ + count - 1) == last_buffer) [[likely]] {
      begin_ += count;
      return;
    }
    for (std::size_t position = begin_; position != end_; ++position) {
      if (get_buffer(position) != last_buffer) continue;
      begin_ = position + 1;
      return;
    }
  }

  void visit_next_buffers(std::size_t count, const auto& visit_buffer) {
    for (std::size_t offset = 0; offset < std::min(count, end_ - begin_); ++offset) {
      visit_buffer(get_buffer(begin_ + offset));
    }
  }

 private:
  [[nodiscard]] void*& get_buffer(std::size_t position) {
    return buffers_[position & (buffers_.size() - 1)];
  }

  std::vector<void*> buffers_;  // A ring, which holds the positions from begin_ to end_.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace ipsecgw
