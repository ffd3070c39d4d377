#include "shared/common/units.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

TEST(UnitsTest, ParsesEverySpellingOfBitRate) {
  for (const char* text :
       {"10000000", "10_000_000", "1e7", "10M", "10m", "10mbit", "10 Mbps", "10MBIT",
        " 10 Mbit/s\r\n", "10 Mb/s", "10000kbps", "0.01 Gbit/s", "10 Mbits/sec"}) {
    EXPECT_EQ(parse_bit_rate(text), 10'000'000U) << text;
  }
  EXPECT_EQ(parse_bit_rate("1.1G"), 1'100'000'000U);
}

TEST(UnitsTest, RefusesAmbiguousOrInvalidBitRate) {
  for (const char* text : {"10MB", "10mb", "10 MB/s", "10MBps", "10 MiB"}) {
    const auto rate = parse_bit_rate(text);
    ASSERT_FALSE(rate) << text;
    EXPECT_THAT(rate.error().message, testing::HasSubstr("ambiguous"));
  }
  for (const char* text :
       {"", "M", "-1M", "1,5M", "1,000", "10 pps", "0.5", "1e30", "inf", "0x10"}) {
    EXPECT_FALSE(parse_bit_rate(text)) << text;
  }
}

TEST(UnitsTest, ParsesPacketRatesAndCountsExactly) {
  for (const char* text : {"5000", "5k", "5 kpps", "0.005 Mpps", "5000 packets/s", "5K/s"}) {
    EXPECT_EQ(parse_packet_rate(text), 5000U) << text;
  }
  EXPECT_FALSE(parse_packet_rate("5 kbit"));
  EXPECT_EQ(parse_count("18446744073709551615"), UINT64_MAX);
  EXPECT_FALSE(parse_count("18446744073709551616"));
  EXPECT_FALSE(parse_count("1.5"));
}

TEST(UnitsTest, ParsesDurationsWithUnits) {
  for (const char* text : {"90m", "90 MIN", "1.5h", "1h30m", "1 hour 30 minutes", "5400000 ms"}) {
    EXPECT_EQ(parse_duration(text), 90min) << text;
  }
  EXPECT_EQ(parse_duration("0"), 0s);
  for (const char* text : {"", "90", "1h30", "30m1h", "-1s", "s", "1 month", "1e9 days"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(UnitsTest, ParsesRatiosAndNumbers) {
  EXPECT_EQ(parse_ratio("25 %"), 0.25);
  EXPECT_EQ(parse_ratio(".25"), 0.25);
  EXPECT_FALSE(parse_ratio("25"));
  EXPECT_FALSE(parse_ratio("101%"));
  EXPECT_EQ(parse_number("2.5"), 2.5);
  EXPECT_FALSE(parse_number("nan"));
}

TEST(UnitsTest, FormatsWithLargestUnit) {
  EXPECT_EQ(format_bit_rate(1'500'000'000), "1.5 Gbit/s");
  EXPECT_EQ(format_bit_rate(999), "999 bit/s");
  EXPECT_EQ(format_packet_rate(123'456), "123.5 kpps");
  EXPECT_EQ(format_duration(300ms), "300 ms");
  EXPECT_EQ(format_duration(0s), "0 s");
}

}  // namespace
}  // namespace ipsecgw
