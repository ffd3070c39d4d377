#include "shared/packet/replay_window.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

namespace ipsecgw {
namespace {

constexpr std::uint64_t window_size = ReplayWindow::size;
constexpr std::uint64_t two_to_32 = std::uint64_t{1} << 32;

// The specification: every accepted number, without a ring.
struct Model {
  [[nodiscard]] bool is_seen(std::uint64_t number) const {
    return number + window_size <= *numbers.rbegin() || numbers.contains(number);
  }

  std::set<std::uint64_t> numbers{0};
};

// Offers window and model the same numbers: near the highest, or up to two windows away from it.
void accept_generated_numbers(ReplayWindow& window, Model& model) {
  const auto generate_offset = [](std::int64_t limit) {
    return rc::gen::resize(rc::kNominalSize, rc::gen::inRange(-limit, limit));
  };
  const auto offsets = *rc::gen::container<std::vector<std::int64_t>>(
      rc::gen::weightedOneOf<std::int64_t>({{20, generate_offset(4)},
                                            {20, generate_offset(200)},
                                            {1, generate_offset(2 * window_size)}}));
  for (const std::int64_t offset : offsets) {
    const auto highest_number = static_cast<std::int64_t>(*model.numbers.rbegin());
    const std::uint64_t number = std::max<std::int64_t>(highest_number + offset, 0);
    const bool is_accepted = window.accept_number(number);
    RC_ASSERT(is_accepted == !model.is_seen(number));
    model.numbers.insert(number);
  }
}

TEST(ReplayWindowTest, MergeOfExportedWindowsIsUnionOfSeenNumbers) {
  EXPECT_TRUE(rc::check([] {
    std::array<ReplayWindow, 2> windows;
    std::array<Model, 2> models;
    accept_generated_numbers(windows[0], models[0]);
    accept_generated_numbers(windows[1], models[1]);
    const ReplayWindow imported(windows[1].get_highest_number(), windows[1].export_bitmap());
    RC_ASSERT(imported == windows[1]);

    windows[0].merge_window(imported);

    const std::uint64_t end = windows[0].get_highest_number() + 2;
    for (std::uint64_t number = end - std::min(end, window_size + 4); number < end; ++number) {
      RC_ASSERT(windows[0].is_seen(number) ==
                (models[0].is_seen(number) || models[1].is_seen(number)));
    }
  }));
}

TEST(ReplayWindowTest, AcceptsLowestNumberOfWindowButNoneBelow) {
  ReplayWindow window;
  EXPECT_FALSE(window.accept_number(0));
  EXPECT_TRUE(window.accept_number(10'000));
  EXPECT_FALSE(window.accept_number(10'000 - window_size));
  EXPECT_TRUE(window.accept_number(10'001 - window_size));
  EXPECT_FALSE(window.accept_number(10'001 - window_size));
}

TEST(ReplayWindowTest, MarkKeepsGapsAboveIt) {
  ReplayWindow window;
  ASSERT_TRUE(window.accept_number(100));
  window.merge_window(ReplayWindow(50));
  EXPECT_TRUE(window.is_seen(50));
  EXPECT_FALSE(window.is_seen(51));

  window.merge_window(ReplayWindow(200));
  EXPECT_EQ(window.get_highest_number(), 200);
  EXPECT_TRUE(window.export_bitmap().empty());
}

TEST(ReplayWindowTest, InfersHighBitsOnBothSidesOfSubspaceBoundary) {
  EXPECT_EQ(ReplayWindow().infer_extended_number(0xffffffff), two_to_32 - 1);
  EXPECT_EQ(ReplayWindow(two_to_32 - 5).infer_extended_number(3), two_to_32 + 3);
  EXPECT_EQ(ReplayWindow(two_to_32 + 5).infer_extended_number(0xfffffffe), two_to_32 - 2);
  EXPECT_EQ(ReplayWindow(window_size + 6).infer_extended_number(7), 7);
  EXPECT_EQ(ReplayWindow(window_size + 7).infer_extended_number(7), two_to_32 + 7);
}

}  // namespace
}  // namespace ipsecgw
