#include "shared/packet/prefix_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ipsecgw {
namespace {

// Few bits are set, so that prefixes often contain one another.
IpAddress generate_address(std::mt19937& random) {
  Bytes bytes(random() % 2 == 0 ? IpAddress::ipv4_size : IpAddress::ipv6_size);
  bytes[random() % bytes.size()] = static_cast<std::uint8_t>(random() & 0x81U);
  return IpAddress::from_bytes(bytes).value();
}

TEST(PrefixTableTest, AgreesWithALinearSearch) {
  std::mt19937 random(1);
  PrefixTable<int> table;
  std::map<IpPrefix, int> model;
  for (int step = 0; step < 3000; ++step) {
    if (step < 1000 && step % 10 == 0) {  // Small tables have a representation of their own.
      for (const auto& entry : std::exchange(model, {})) table.erase_prefix(entry.first);
    }
    const IpAddress base = generate_address(random);
    const auto length = static_cast<std::uint8_t>(random() % (base.get_bit_count() + 1));
    const IpPrefix prefix{base.fill_host_bits(length, false), length};
    if (const auto next = model.lower_bound(prefix); next != model.end() && random() % 2 == 0) {
      table.erase_prefix(next->first);
      table.erase_prefix(next->first);
      model.erase(next);
    } else {
      table.insert_prefix(prefix, step);
      model[prefix] = step;
    }

    for (const IpAddress& address :
         {generate_address(random), prefix.address, prefix.get_last_address()}) {
      int expected_value = -1;
      for (const auto& [candidate, value] : model) {  // A prefix precedes those that it contains.
        if (candidate.contains(address)) expected_value = value;
      }
      const int* value = table.find_longest_match(address);
      ASSERT_EQ(value == nullptr ? -1 : *value, expected_value) << address.to_string();
    }
    ASSERT_EQ(table.is_empty(), model.empty());
  }
}

}  // namespace
}  // namespace ipsecgw
