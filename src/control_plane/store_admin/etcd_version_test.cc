#include "control_plane/store_admin/etcd_version.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

Expected<std::string> check_version_text(const std::string& version) {
  return check_etcd_version("etcd Version: " + version +
                            "\nGit SHA: 1234567\nGo Version: go1.19\n");
}

TEST(EtcdVersionTest, AcceptsEachSupportedSeries) {
  for (const char* version : {"3.4.23", "3.4.44", "3.5.26", "3.5.37"}) {
    EXPECT_EQ(check_version_text(version).value_or("refused"), "") << version;
  }
}

TEST(EtcdVersionTest, WarnsOfVersionsThatRunButAreNotSupported) {
  EXPECT_THAT(check_version_text("3.5.16").value(), testing::HasSubstr("3.6 would not start"));
  EXPECT_THAT(check_version_text("3.7.5").value(), testing::HasSubstr("untested"));
}

TEST(EtcdVersionTest, RefusesVersionsThatCannotWork) {
  for (const char* version : {"2.3.8", "3.4.9", "3.4.22", "3.5.2", "3.8.0-alpha.0", "4.0.0"}) {
    const Expected<std::string> result = check_version_text(version);
    ASSERT_FALSE(result) << version;
    EXPECT_THAT(result.error().message, testing::HasSubstr("install 3.4 from 3.4.23"));
  }
  EXPECT_THAT(check_etcd_version("sh: 1: etcd: not found").error().message,
              testing::HasSubstr("install the package etcd-server"));
}

}  // namespace
}  // namespace ipsecgw
