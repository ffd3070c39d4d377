#include "control_plane/bgp/message.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "shared/common/testing/hex.h"

namespace ipsecgw::bgp {
namespace {

TEST(BgpMessageTest, InvalidHeadersHaveTheirSubcodes) {
  const std::string marker_hex(32, 'f');
  for (const auto& [hex, expected_failure] : std::vector<std::pair<std::string, Failure>>{
           {std::string(38, '0'), Failure::connection_not_synchronized},
           {marker_hex + "0012 04", Failure::bad_message_length},
           {marker_hex + "0014 04", Failure::bad_message_length},
           {marker_hex + "001c 01", Failure::bad_message_length},
           {marker_hex + "1001 02", Failure::bad_message_length},
           {marker_hex + "0013 06", Failure::bad_message_type}}) {
    const Bytes bytes = decode_hex(hex);
    ByteSpan stream = bytes;
    const auto message = take_message(stream);
    ASSERT_FALSE(message) << hex;
    EXPECT_EQ(message.error().failure, expected_failure) << hex;
  }
}

TEST(BgpMessageTest, OpenWithoutCapabilitiesMeansIpv4) {
  const Open expected{.as_number = 65'010, .hold_time_seconds = 180, .router_id = 1, .families = 1};
  EXPECT_EQ(parse_open(decode_hex("04 fdf2 00b4 00000001 00")).value(), expected);
}

TEST(BgpMessageTest, OpenMayHaveExtendedParametersAndUnknownCapabilities) {
  const Open open =
      parse_open(
          decode_hex("04 5ba0 005a 00000001 ff ff0012 02000f 6301aa 4104fa56ea00 010400190046"))
          .value();

  EXPECT_EQ(open.as_number, 4'200'000'000U);
  EXPECT_EQ(open.families, 0U);
}

TEST(BgpMessageTest, InvalidOpensHaveTheirSubcodes) {
  for (const auto& [hex, expected_failure] : std::vector<std::pair<std::string_view, Failure>>{
           {"03 fdf2 00b4 00000001 00", Failure::unsupported_version},
           {"04 fdf2 00b4 00000000 00", Failure::bad_identifier},
           {"04 fdf2 00b4 00000001 01", Failure::malformed_open},
           {"04 fdf2 00b4 00000001 02 0100", Failure::unsupported_optional_parameter},
           {"04 fdf2 00b4 00000001 04 0202 4104", Failure::malformed_open},
           {"04 fdf2 00b4 00000001 04 0202 4000", Failure::malformed_open}}) {
    const Parsed<Open> open = parse_open(decode_hex(hex));
    ASSERT_FALSE(open) << hex;
    EXPECT_EQ(open.error().failure, expected_failure) << hex;
  }
}

TEST(BgpMessageTest, EncodedOpenParsesToItselfOnlyWhenComplete) {
  EXPECT_TRUE(rc::check([](std::uint32_t as_number, std::uint16_t hold_time_seconds,
                           bool has_route_refresh, bool has_graceful_restart) {
    Open open{.as_number = as_number,
              .hold_time_seconds = hold_time_seconds,
              .router_id = *rc::gen::nonZero<std::uint32_t>(),
              .families = *rc::gen::inRange<FamilySet>(1, 4),
              .has_four_byte_as = as_number > 0xffff || *rc::gen::arbitrary<bool>(),
              .has_route_refresh = has_route_refresh};
    if (has_graceful_restart) {
      open.graceful_restart = {*rc::gen::inRange<std::uint16_t>(0, 4096), open.families,
                               open.families & *rc::gen::arbitrary<FamilySet>()};
    }
    const Bytes bytes = encode_open(open);

    ByteSpan partial = ByteSpan(bytes).first(*rc::gen::inRange<std::size_t>(0, bytes.size()));
    RC_ASSERT(!take_message(partial).value().has_value());
    ByteSpan stream = bytes;
    const bool is_equal = parse_open(take_message(stream).value().value().body).value() == open;
    RC_ASSERT(is_equal && stream.empty());
  }));
}

}  // namespace
}  // namespace ipsecgw::bgp
