#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace ipsecgw {

// The set of sequence numbers that an SA or a link has seen (RFC 4303, section 3.4.3). Zero and
// every number below the window count as seen, so the set only grows. Not thread-safe.
class ReplayWindow {
 public:
  static constexpr std::uint64_t size = 4096;

  ReplayWindow() = default;
  // Restores a window from get_highest_number() and export_bitmap(). With an empty bitmap, every
  // number up to highest_number is seen.
  explicit ReplayWindow(std::uint64_t highest_number, std::span<const std::uint64_t> bitmap = {});

  [[nodiscard]] std::uint64_t get_highest_number() const { return highest_number_; }

  // Returns the lowest number in or above the window that ends in low_bits (appendix A2.2). A
  // packet from below the window gets a number 2^32 too high, and so fails authentication.
  [[nodiscard]] std::uint64_t infer_extended_number(std::uint32_t low_bits) const {
    const std::uint64_t lowest_number = get_lowest_number();
    return lowest_number + static_cast<std::uint32_t>(low_bits - lowest_number);
  }

  [[nodiscard]] bool is_seen(std::uint64_t number) const {
    if (number > highest_number_) return false;
    return highest_number_ - number >= size ||
           (missing_bits_[get_word_index(number)] & get_bit_mask(number)) == 0;
  }

  // Starts loading what accept_number() reads for a number that ends in low_bits.
  void prefetch_number(std::uint32_t low_bits) const {
    __builtin_prefetch(&missing_bits_[get_word_index(low_bits)]);
  }

  // Adds the number of an authenticated packet. Returns false if it was already seen.
  [[nodiscard]] bool accept_number(std::uint64_t number) {
    if (is_seen(number)) return false;
    if (number > highest_number_) {
      if (number - highest_number_ > 1) mark_missing_below(number);
      highest_number_ = number;
    }
    mark_seen(number);
    return true;
  }

  // Adds every number that other has seen.
  void merge_window(const ReplayWindow& other);

  // Returns at most size / 64 words. Bit b of word w is set if get_highest_number() - 64 * w - b is
  // NOT seen. Trailing zero words are omitted, so a window without gaps exports none.
  [[nodiscard]] std::vector<std::uint64_t> export_bitmap() const;

  bool operator==(const ReplayWindow&) const = default;

 private:
  static constexpr std::uint64_t word_bits = 64;

  static std::size_t get_word_index(std::uint64_t number) { return number % size / word_bits; }
  static std::uint64_t get_bit_mask(std::uint64_t number) {
    return std::uint64_t{1} << (number % word_bits);
  }
  [[nodiscard]] std::uint64_t get_lowest_number() const {
    return highest_number_ < size ? 0 : highest_number_ - size + 1;
  }
  void mark_seen(std::uint64_t number) {
    missing_bits_[get_word_index(number)] &= ~get_bit_mask(number);
  }
  // Marks the numbers between highest_number_ and end, both exclusive, as missing.
  void mark_missing_below(std::uint64_t end);

  std::uint64_t highest_number_ = 0;
  std::array<std::uint64_t, size / word_bits> missing_bits_{};  // A ring, indexed by number % size.
};

}  // namespace ipsecgw
