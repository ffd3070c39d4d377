#include "shared/common/printable_text.h"

#include <gtest/gtest.h>

#include "shared/common/error.h"

namespace ipsecgw {
namespace {

TEST(PrintableTextTest, EscapesControlsAndInvalidBytes) {
  EXPECT_EQ(escape_control_characters("caf\u00e9\x1b[2J\n\x7f\u009b\u2028\x9b"),
            "caf\u00e9\\x1b[2J\\x0a\\x7f\\xc2\\x9b\\xe2\\x80\\xa8\\x9b");
}

TEST(PrintableTextTest, ErrorKeepsOnlyLineFeedsOfMessage) {
  EXPECT_EQ((Error{.field = "a\n", .message = "b\r\nc"}).to_string(), "a\\x0a: b\\x0d\nc");
}

}  // namespace
}  // namespace ipsecgw
