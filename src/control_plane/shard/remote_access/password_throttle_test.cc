#include "control_plane/shard/remote_access/password_throttle.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

struct PasswordThrottleTest : testing::Test {
  // Fails until the throttle refuses, and returns the number of allowed attempts.
  int exhaust_attempts(std::uint64_t user_uid, const std::string& source,
                       std::uint64_t endpoint_uid = 1) {
    const PasswordAttempt attempt{endpoint_uid, user_uid, IpAddress::parse(source).value()};
    int count = 0;
    for (; throttle.is_allowed(attempt, current_time); ++count) {
      throttle.record_failure(attempt, current_time);
    }
    return count;
  }

  // Keeps only what the store has of user_uid.
  void restart_throttle(std::uint64_t user_uid) {
    const auto record = throttle.save_subject({.user_uid = user_uid}, current_time);
    throttle = {};
    throttle.merge_record(record, current_time);
  }

  PasswordThrottle throttle;
  TimePoint current_time;
};

TEST_F(PasswordThrottleTest, OneSourceCannotLockUserOutElsewhere) {
  EXPECT_EQ(exhaust_attempts(7, "2001:db8::1"), 5);
  EXPECT_EQ(exhaust_attempts(7, "2001:db8::2"), 0);
  for (int minute = 0; minute < 100; ++minute) {
    current_time += 1min;
    ASSERT_EQ(exhaust_attempts(7, "2001:db8::1"), 1);
  }
  EXPECT_EQ(exhaust_attempts(7, "203.0.113.9"), 5);
}

TEST_F(PasswordThrottleTest, LimitsOneUserOverAllSources) {
  int count = 0;
  for (int host = 1; host < 100; ++host) {
    count += exhaust_attempts(7, fmt::format("203.0.113.{}", host));
  }
  EXPECT_EQ(count, 20);
  EXPECT_EQ(exhaust_attempts(8, "203.0.113.1"), 5);
}

TEST_F(PasswordThrottleTest, LimitsOneSourceOverAllUsersOfEndpoint) {
  int count = 0;
  for (std::uint64_t uid = 1; uid < 100; ++uid) count += exhaust_attempts(uid, "203.0.113.9");
  EXPECT_EQ(count, 50);
  EXPECT_EQ(exhaust_attempts(0, "203.0.113.9", /*endpoint_uid=*/2), 50);
}

TEST_F(PasswordThrottleTest, SourcesOfTenNetworksCannotLockUserOutOfAnother) {
  for (int minute = 0; minute < 600; ++minute) {
    current_time += 1min;
    for (int network = 0; network < 10; ++network) {
      exhaust_attempts(7, fmt::format("10.{}.0.{}", network, minute % 256));
    }
  }
  EXPECT_EQ(exhaust_attempts(7, "203.0.113.9"), 2);
}

TEST_F(PasswordThrottleTest, OneNetworkCannotLockUserOutOfAnother) {
  const PasswordAttempt attempt{1, 7, IpAddress::parse("11.1.0.1").value()};
  for (int minute = 0; minute < 1000; ++minute) {
    for (int host = 0; host < 5; ++host) exhaust_attempts(7, fmt::format("10.0.0.{}", host));
    ASSERT_TRUE(throttle.is_allowed(attempt, current_time)) << "minute " << minute;
    restart_throttle(7);
    current_time += 1min;
  }
}

TEST_F(PasswordThrottleTest, TwoNetworksCannotLockUserOutOfAThird) {
  for (int host = 0; host < 4; ++host) exhaust_attempts(7, fmt::format("203.0.113.{}", host));
  exhaust_attempts(7, "10.0.0.1");
  EXPECT_EQ(exhaust_attempts(7, "11.1.0.1"), 2);
}

TEST_F(PasswordThrottleTest, FewerThan256NetworksCannotLockUserOutOfAnother) {
  const PasswordAttempt attempt{1, 7, IpAddress::parse("11.1.0.1").value()};
  for (int minute = 0; minute < 1000; ++minute) {
    for (int network = 0; network < 255; ++network)
      exhaust_attempts(7, fmt::format("10.{}.0.1", network));
    ASSERT_TRUE(throttle.is_allowed(attempt, current_time)) << "minute " << minute;
    if (minute % 100 == 0) restart_throttle(7);
    current_time += 1min;
  }
}

TEST_F(PasswordThrottleTest, RestartRenewsNoExemptAttemptOfNetworksWithSeveralSources) {
  const auto exhaust_networks = [this] {
    int count = 0;
    for (int network = 0; network < 240; ++network) {
      for (int host = 1; host <= 2; ++host) {
        const PasswordAttempt attempt{
            1, 7, IpAddress::parse(fmt::format("10.{}.0.{}", network, host)).value()};
        if (!throttle.is_allowed(attempt, current_time)) continue;
        throttle.record_failure(attempt, current_time);
        ++count;
      }
    }
    return count;
  };
  ASSERT_EQ(exhaust_networks(), 480);

  restart_throttle(7);

  EXPECT_EQ(exhaust_networks(), 0);
}

TEST_F(PasswordThrottleTest, NetworkRegainsAnExemptAttemptFourHoursAfterTwentyFailures) {
  for (int host = 0; host < 4; ++host) exhaust_attempts(7, fmt::format("10.0.0.{}", host));
  current_time += 4h;
  for (int host = 0; host < 4; ++host) exhaust_attempts(7, fmt::format("203.0.113.{}", host));
  EXPECT_EQ(exhaust_attempts(7, "10.0.0.9"), 1);
}

TEST_F(PasswordThrottleTest, RestartAllowsNoAttemptAfterFailuresFromThousandsOfNetworks) {
  int network = 0;
  const auto exhaust_networks = [&](int network_count) {
    int count = 0;
    for (const int end = network + network_count; network < end; ++network) {
      count += exhaust_attempts(7, fmt::format("fd00:{:x}::1", network));
    }
    return count;
  };
  for (int minute = 0; minute < 400; ++minute) {
    current_time += 1min;
    exhaust_networks(100);
  }

  restart_throttle(7);

  EXPECT_EQ(exhaust_networks(1000), 0);
}

TEST_F(PasswordThrottleTest, LimitsOneUserOverAllNetworks) {
  const auto exhaust_networks = [this] {
    int count = 0;
    for (int network = 0; network < 5000; ++network) {
      count += exhaust_attempts(7, fmt::format("fd00:{:x}::1", network));
    }
    return count;
  };
  EXPECT_LE(exhaust_networks(), 20 + 512);
  current_time += 4h;
  EXPECT_LE(exhaust_networks(), 20 + 256);
}

}  // namespace
}  // namespace ipsecgw
