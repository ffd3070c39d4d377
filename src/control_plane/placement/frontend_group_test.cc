#include "control_plane/placement/frontend_group.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

namespace ipsecgw {
namespace {

// Each front end carries 1,000 bit/s.
class FrontendGroupCapacityTest : public testing::Test {
 protected:
  proto::FrontendRecord add_frontend(const std::string& machine, const std::string& domain) {
    proto::FrontendRecord record;
    record.mutable_incarnation()->set_low(++frontend_count_);
    record.set_name(std::to_string(frontend_count_));
    record.set_failure_domain(domain);
    record.mutable_link_endpoint()->set_address(machine);
    record.set_has_virtual_addresses(has_virtual_addresses_);
    record.mutable_capacity()->set_bits_per_second(1000);
    group_.add_frontend(record);
    return record;
  }

  // Each machine is a failure domain.
  void add_machines(const std::vector<int>& frontend_counts) {
    for (const int frontend_count : frontend_counts) {
      const std::string name = std::to_string(frontend_count_);
      for (int count = 0; count < frontend_count; ++count) add_frontend(name, name);
    }
  }

  // Returns the number of tunnels that were admitted.
  int fill_group(std::uint64_t bits_per_second) {
    int tunnel_count = 0;
    for (; group_.has_capacity({}, {bits_per_second}); ++tunnel_count) {
      group_.add_commitment({bits_per_second});
    }
    return tunnel_count;
  }

  FrontendGroup group_;
  bool has_virtual_addresses_ = false;
  std::uint64_t frontend_count_ = 0;
};

TEST_F(FrontendGroupCapacityTest, VirtualAddressesCountOneMachine) {
  has_virtual_addresses_ = true;
  add_machines({1, 1, 1});
  EXPECT_EQ(fill_group(10), 100);
}

TEST_F(FrontendGroupCapacityTest, VirtualAddressesCountSmallestMachineLessOneFrontend) {
  has_virtual_addresses_ = true;
  add_machines({8, 3});
  EXPECT_NEAR(fill_group(1), 1900, 100);
}

TEST_F(FrontendGroupCapacityTest, LargestFailureDomainIsReserve) {
  add_machines({1, 1, 1});
  for (const char* machine : {"a", "b"}) add_frontend(machine, "rack");
  EXPECT_NEAR(fill_group(1), 2850, 150);
}

TEST_F(FrontendGroupCapacityTest, MachineWithFewFrontendsGetsAFullShare) {
  add_machines({1, 4, 4});
  EXPECT_NEAR(fill_group(1), 1900, 100);
}

TEST_F(FrontendGroupCapacityTest, RefusesTwoTunnelsThatMustNotShareAFrontend) {
  add_machines(std::vector(9, 1));
  EXPECT_EQ(fill_group(600), 1);
}

TEST_F(FrontendGroupCapacityTest, RandomSpreadOfFullGroupRarelyOverloadsASurvivor) {
  add_machines({1, 1, 1, 1, 1});
  std::vector<std::uint64_t> rates(3, 200);
  for (const std::uint64_t rate : rates) group_.add_commitment({rate});
  const int small_tunnel_count = fill_group(10);
  EXPECT_GT(small_tunnel_count, 100);
  rates.insert(rates.end(), small_tunnel_count, 10);

  std::mt19937 engine(small_tunnel_count);
  constexpr int trial_count = 10'000;
  int overload_count = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    std::array<std::uint64_t, 4> loads{};
    for (const std::uint64_t rate : rates) loads.at(engine() % loads.size()) += rate;
    if (std::ranges::max(loads) > 1000) ++overload_count;
  }
  EXPECT_LT(overload_count, HashedLoad::max_excess_probability * trial_count);
}

TEST_F(FrontendGroupCapacityTest, KnownIssueSomeSpreadOfAFullGroupOverloadsASurvivor) {
  add_machines({1, 1, 1});
  const int tunnel_count = fill_group(10);
  std::mt19937 engine(tunnel_count);
  int max_load = 0;
  for (int trial = 0; trial < 10'000 && max_load <= 1000; ++trial) {
    std::array<int, 2> loads{};
    for (int count = 0; count < tunnel_count; ++count) loads.at(engine() % loads.size()) += 10;
    max_load = std::ranges::max(loads);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_load, 1000), "max_load");
}

TEST_F(FrontendGroupCapacityTest, RemovedCommitmentsAreFreeAgainAfterAChangeOfMembers) {
  add_machines({1, 1, 1});
  const int expected_count = fill_group(10);
  group_.remove_frontend(add_frontend("a", "a"));
  EXPECT_EQ(fill_group(10), 0);
  for (int count = 0; count < expected_count; ++count) group_.remove_commitment({10});
  EXPECT_EQ(fill_group(10), expected_count);
}

TEST_F(FrontendGroupCapacityTest, LossOfLastFrontendDoesNotLiftTheLimit) {
  group_.remove_frontend(add_frontend("a", "a"));
  EXPECT_FALSE(group_.has_capacity({}, {1001}));
}

}  // namespace
}  // namespace ipsecgw
