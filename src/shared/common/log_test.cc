#include "shared/common/log.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(LogTest, ValuesStayTextInEitherFormat) {
  const std::initializer_list<std::string> values{"a\"\n{b}\xff", "7"};
  constexpr std::string_view format = "node {node} has {} workers";

  EXPECT_EQ(format_log_entry(LogFormat::text, format, values),
            "node a\"\\x0a{b}\\xff has 7 workers");
  EXPECT_EQ(format_log_entry(LogFormat::json, format, values),
            R"("message":"node a\"\n{b}\ufffd has 7 workers","node":"a\"\n{b}\ufffd")");
}

}  // namespace
}  // namespace ipsecgw
