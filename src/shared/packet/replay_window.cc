#include "shared/packet/replay_window.h"

#include <algorithm>
#include <bit>

namespace ipsecgw {
namespace {

// Calls visit with the index of each set bit. visit may clear that bit.
template <typename Visitor>
void for_each_set_bit(std::span<const std::uint64_t> words, Visitor visit) {
  for (std::size_t word_index = 0; word_index < words.size(); ++word_index) {
    for (std::uint64_t word = words[word_index]; word != 0; word &= word - 1) {
      visit(word_index * 64 + std::countr_zero(word));
    }
  }
}

}  // namespace

ReplayWindow::ReplayWindow(std::uint64_t highest_number, std::span<const std::uint64_t> bitmap)
    : highest_number_(highest_number) {
  for_each_set_bit(bitmap, [this](std::uint64_t distance) {
    if (distance == 0 || distance >= std::min(size, highest_number_)) return;
    const std::uint64_t number = highest_number_ - distance;
    missing_bits_[get_word_index(number)] |= get_bit_mask(number);
  });
}

void ReplayWindow::merge_window(const ReplayWindow& other) {
  // Every number that the union lacks is missing from the window that is further ahead.
  const bool is_other_ahead = other.highest_number_ > highest_number_;
  const ReplayWindow& lower_window = is_other_ahead ? *this : other;
  ReplayWindow merged = is_other_ahead ? other : *this;
  for_each_set_bit(merged.missing_bits_, [&](std::uint64_t ring_index) {
    const std::uint64_t number =
        merged.highest_number_ - (merged.highest_number_ - ring_index) % size;
    if (lower_window.is_seen(number)) merged.mark_seen(number);
  });
  *this = merged;
}

std::vector<std::uint64_t> ReplayWindow::export_bitmap() const {
  std::vector<std::uint64_t> bitmap;
  for_each_set_bit(missing_bits_, [&](std::uint64_t ring_index) {
    const std::uint64_t distance = (highest_number_ - ring_index) % size;
    bitmap.resize(std::max(bitmap.size(), get_word_index(distance) + 1));
    bitmap[get_word_index(distance)] |= get_bit_mask(distance);
  });
  return bitmap;
}

void ReplayWindow::mark_missing_below(std::uint64_t end) {
  std::uint64_t remaining_count = std::min(end - highest_number_ - 1, size);
  while (remaining_count > 0) {
    const std::uint64_t number = end - remaining_count;
    const std::uint64_t bit_count = std::min(remaining_count, word_bits - number % word_bits);
    const std::uint64_t mask = ~std::uint64_t{0} >> (word_bits - bit_count);
    missing_bits_[get_word_index(number)] |= mask << (number % word_bits);
    remaining_count -= bit_count;
  }
}

}  // namespace ipsecgw
