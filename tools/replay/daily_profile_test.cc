#include "replay/daily_profile.h"

#include <gtest/gtest.h>

namespace ipsecgw::replay {
namespace {

// Returns the first minute of the day with a level above the night's.
int find_ramp_minute(const DailyProfile& profile, int day_index) {
  int minute = 0;
  while (profile.get_level(24.0 * day_index + minute / 60.0) <= profile.get_level(0)) ++minute;
  return minute;
}

TEST(DailyProfileTest, FixedRampRisesFivefoldInItsDuration) {
  const DailyProfile profile({.duration = 30min}, /*seed=*/1);
  EXPECT_DOUBLE_EQ(profile.get_level(6), 0.2);
  EXPECT_DOUBLE_EQ(profile.get_level(6.25), 0.6);
  EXPECT_DOUBLE_EQ(profile.get_level(6.5), 1);
}

TEST(DailyProfileTest, RandomRampsResembleButDoNotRepeatThoseOfTheWeekBefore) {
  int total_shift = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const DailyProfile profile({.is_random = true}, seed);
    const int shift = std::abs(find_ramp_minute(profile, 7) - find_ramp_minute(profile, 0));
    EXPECT_LE(shift, 21) << seed;
    EXPECT_NE(profile.get_level(12), profile.get_level(7 * 24 + 12)) << seed;
    total_shift += shift;
  }
  EXPECT_GT(total_shift, 20 * 3);
}

}  // namespace
}  // namespace ipsecgw::replay
