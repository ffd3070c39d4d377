#include "control_plane/ike/selector_coverage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using PrefixTexts = std::initializer_list<std::string_view>;

ChildSelectors parse_child_selectors(PrefixTexts local, PrefixTexts remote) {
  return ChildSelectors::from_prefixes(parse_prefixes(local), parse_prefixes(remote));
}

MissingSelectors subtract_children(const ChildSelectors& required,
                                   const std::vector<ChildSelectors>& children) {
  std::vector<const ChildSelectors*> covered;
  covered.reserve(children.size());
  for (const ChildSelectors& child : children) covered.push_back(&child);
  return find_missing_selectors(required, covered);
}

TEST(SelectorCoverageTest, KeepsUntouchedPrefixesWholeAndFamiliesApart) {
  const MissingSelectors missing = subtract_children(
      parse_child_selectors({"10.2.0.0/24", "10.2.1.0/24", "::/0"}, {"10.1.0.0/23", "::/0"}),
      {parse_child_selectors({"10.2.0.0/24", "::/0"}, {"10.1.0.0/24", "::/1"})});

  EXPECT_THAT(missing.whole_pairs,
              testing::ElementsAre(parse_child_selectors({"10.2.1.0/24"}, {"10.1.0.0/23"})));
  EXPECT_THAT(missing.remainders,
              testing::ElementsAre(parse_child_selectors({"10.2.0.0/24"}, {"10.1.1.0/24"}),
                                   parse_child_selectors({"::/0"}, {"8000::/1"})));
  EXPECT_FALSE(missing.is_truncated);
}

TEST(SelectorCoverageTest, PrefixWithoutItsFamilyOnTheOtherSideIsNotMissing) {
  EXPECT_TRUE(subtract_children(parse_child_selectors({"0.0.0.0/0"}, {"0.0.0.0/0", "fd00::/8"}),
                                {parse_child_selectors({"0.0.0.0/0"}, {"0.0.0.0/0"})})
                  .is_empty());
}

TEST(SelectorCoverageTest, TruncatesWhatManyHostChildrenLeave) {
  std::vector<ChildSelectors> children;
  for (int index = 1; index <= 100; ++index) {
    const std::string host = fmt::format("fd00:{}::1", index);
    children.push_back(parse_child_selectors({host}, {host}));
  }

  const MissingSelectors missing =
      subtract_children(parse_child_selectors({"::/0"}, {"::/0"}), children);

  EXPECT_TRUE(missing.is_truncated);
  EXPECT_THAT(missing.remainders, testing::SizeIs(16));
  EXPECT_THAT(missing.remainders.at(0).local, testing::SizeIs(ChildSelectors::max_list_size));
}

TEST(SelectorCoverageTest, EachUncoveredPairOfAddressesIsMissingExactlyOnce) {
  SeededRandom random(1);
  const auto make_address = [](unsigned index) {
    return IpAddress::parse(fmt::format("255.255.255.{}", 240 + index)).value();
  };
  const auto draw_number = [&](unsigned count) {
    return random.generate_integer<unsigned>() % count;
  };
  const auto draw_list = [&](bool has_prefixes) {
    SelectorList list(1 + draw_number(3));
    for (TrafficSelector& selector : list) {
      const IpAddress first = make_address(draw_number(16));
      const unsigned length = 28 + draw_number(5);
      selector = has_prefixes
                     ? TrafficSelector{first.fill_host_bits(length, false),
                                       first.fill_host_bits(length, true)}
                     : TrafficSelector{first, std::max(first, make_address(draw_number(16)))};
    }
    return list;
  };
  for (int iteration = 0; iteration < 300; ++iteration) {
    const ChildSelectors required{draw_list(true), draw_list(true)};
    std::vector<ChildSelectors> children(draw_number(5));
    for (ChildSelectors& child : children) child = {draw_list(false), draw_list(false)};

    const MissingSelectors missing = subtract_children(required, children);

    ASSERT_FALSE(missing.is_truncated);
    for (unsigned index = 0; index < 16 * 16; ++index) {
      const IpAddress local = make_address(index / 16);
      const IpAddress remote = make_address(index % 16);
      const auto has_pair = [&](const ChildSelectors& selectors) {
        return selectors.contains({{{local, local}}, {{remote, remote}}});
      };
      ASSERT_EQ(std::ranges::count_if(missing.whole_pairs, has_pair) +
                    std::ranges::count_if(missing.remainders, has_pair),
                has_pair(required) && std::ranges::none_of(children, has_pair) ? 1 : 0)
          << "iteration=" << iteration << " index=" << index;
    }
  }
}

}  // namespace
}  // namespace ipsecgw::ike
