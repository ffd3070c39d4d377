#include "shared/ledger/ledger_message.h"

#include <gtest/gtest.h>

#include <set>

#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

TEST(UpdateSetTest, AgreesWithStdSetWithinTheWindow) {
  SeededRandom random(1);
  UpdateSet set;
  std::set<UpdateNumber> model;
  for (UpdateNumber base = 1; base < 1000; ++base) {
    const UpdateNumber added_number = base + random.generate_integer<std::uint8_t>() % 100;
    set.merge_numbers({.highest = added_number, .bitmap = 1});
    model.insert(added_number);

    const UpdateNumber highest = *model.rbegin();
    for (UpdateNumber number = base; number <= highest + 1; ++number) {
      ASSERT_EQ(set.contains(number),
                model.contains(number) && number + update_window_size > highest)
          << "number=" << number << " highest=" << highest;
    }
  }
}

}  // namespace
}  // namespace ipsecgw
