#include "control_plane/bgp/update.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "control_plane/bgp/testing/session_rig.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw::bgp {
namespace {

constexpr std::string_view origin_hex = "400101 00";
constexpr std::string_view as_path_hex = "400206 0201 0000fdf2";
constexpr std::string_view next_hop_hex = "400304 a9fe0a02";

// The routes are 10.0.1.0/24 unless nlri_hex says otherwise.
Parsed<Update> parse_attributes(std::string_view attributes_hex,
                                std::string_view nlri_hex = "180a0001",
                                bool has_four_byte_as = true) {
  return parse_update(decode_hex(fmt::format("0000 {:04x} {} {}", decode_hex(attributes_hex).size(),
                                             attributes_hex, nlri_hex)),
                      has_four_byte_as);
}

// The first of two equal attributes counts, so attribute_hex replaces a mandatory one.
std::string add_mandatory_attributes(std::string_view attribute_hex) {
  return fmt::format("{} {} {} {}", attribute_hex, origin_hex, as_path_hex, next_hop_hex);
}

TEST(BgpUpdateTest, DefectsThatWithdrawTheRoutes) {
  std::vector<std::string> cases{
      fmt::format("{} {}", origin_hex, as_path_hex),     // No next hop.
      fmt::format("{} {}", as_path_hex, next_hop_hex),   // No origin.
      add_mandatory_attributes("") + "c00810 00000001",  // It exceeds the attributes.
      add_mandatory_attributes("") + "c0"};              // A truncated header.
  for (const std::string_view attribute_hex :
       {"400101 03", "400102 0000", "c00101 00", "400202 0200", "400206 0301 0000fdf2",
        "400206 0201 00000000", "400205 0201 0000fd", "400303 a9fe0a", "800403 000000",
        "400404 00000000", "c00800", "c00805 0000000000", "c01004 00000000", "c02004 00000000"}) {
    cases.push_back(add_mandatory_attributes(attribute_hex));
  }
  std::string long_path_hex = "50020106 0241";
  for (std::size_t count = 0; count <= max_as_path_length; ++count) long_path_hex += "0000fdf2";
  cases.push_back(add_mandatory_attributes(long_path_hex));

  for (const std::string& attributes_hex : cases) {
    const Parsed<Update> update = parse_attributes(attributes_hex);
    ASSERT_TRUE(update) << attributes_hex << ": " << update.error().reason;
    EXPECT_NE(update->defect, "") << attributes_hex;
    EXPECT_THAT(update->withdrawn, testing::ElementsAre(make_prefix("10.0.1.0/24")));
    EXPECT_THAT(update->announced, testing::IsEmpty());
  }
}

TEST(BgpUpdateTest, DefectsThatAreIgnored) {
  for (const std::string_view attribute_hex :
       {"400501 00", "400601 00", "c00701 00", "c01101 00", "c06301 00", "400101 00 400101 09"}) {
    const Parsed<Update> update = parse_attributes(add_mandatory_attributes(attribute_hex));
    ASSERT_TRUE(update) << attribute_hex;
    EXPECT_THAT(update->announced, testing::ElementsAre(make_prefix("10.0.1.0/24")));
  }
}

TEST(BgpUpdateTest, DefectsThatEndTheSession) {
  using enum Failure;
  const std::string valid_hex = add_mandatory_attributes("");
  const std::vector<std::pair<Parsed<Update>, Failure>> cases{
      {parse_update(decode_hex("0005 0000"), true), malformed_attribute_list},
      {parse_update(decode_hex("0000 0001"), true), malformed_attribute_list},
      {parse_attributes(valid_hex, "210a00000100"), invalid_network_field},
      {parse_attributes(valid_hex, "180a00"), invalid_network_field},
      {parse_attributes("400101 03", ""), malformed_attribute_list},
      {parse_attributes("800f03 000201 800f03 000201"), malformed_attribute_list},
      {parse_attributes("800f02 0002"), optional_attribute_error},
      {parse_attributes("800e09 000201 04 00000000 00"), optional_attribute_error},
      {parse_attributes("800f04 000201 81"), optional_attribute_error},
      {parse_attributes("406300"), unrecognized_well_known_attribute}};
  for (const auto& [update, expected_failure] : cases) {
    ASSERT_FALSE(update) << "case " << &update - &cases[0].first;
    EXPECT_EQ(update.error().failure, expected_failure) << update.error().reason;
  }
}

TEST(BgpUpdateTest, SetCountsAsOneAsAndHostBitsAreCleared) {
  const Parsed<Update> update = parse_attributes(
      add_mandatory_attributes("40020c 0201 fdf2 0103 0001 0002 0003"), "170a0001", false);

  EXPECT_THAT(update.value().path.as_path, testing::ElementsAre(65'010, 1));
  EXPECT_THAT(update->announced, testing::ElementsAre(make_prefix("10.0.0.0/23")));
}

TEST(BgpUpdateTest, EndOfRibIsRecognized) {
  for (const AddressFamily family : all_families) {
    const Bytes message = encode_end_of_rib(family);
    EXPECT_EQ(parse_update(ByteSpan(message).subspan(header_size), true)->end_of_rib, family);
  }
  EXPECT_EQ(parse_attributes("800f04 000201 00", "")->end_of_rib, std::nullopt);
}

std::vector<IpPrefix> generate_prefixes(bool is_ipv4) {
  SeededRandom random(*rc::gen::arbitrary<std::uint64_t>());
  std::vector<IpPrefix> prefixes(*rc::gen::inRange<std::size_t>(1, 1500));
  for (IpPrefix& prefix : prefixes) {
    Bytes bytes(is_ipv4 ? 4 : 16);
    random.fill_bytes(bytes);
    prefix.length =
        static_cast<std::uint8_t>(random.generate_integer<std::uint8_t>() % (is_ipv4 ? 33 : 129));
    prefix.address = IpAddress::from_bytes(bytes)->fill_host_bits(prefix.length, false);
  }
  return prefixes;
}

TEST(BgpUpdateTest, EncodedRoutesParseToThemselves) {
  EXPECT_TRUE(rc::check([](bool is_ipv4, bool has_four_byte_as, std::uint32_t med) {
    const std::vector<IpPrefix> prefixes = generate_prefixes(is_ipv4);
    const Path path{*rc::gen::container<std::vector<std::uint32_t>>(
                        *rc::gen::inRange<std::size_t>(1, max_as_path_length + 1),
                        rc::gen::nonZero<std::uint32_t>()),
                    med};
    Bytes output;
    append_announcements(output, prefixes, path, prefixes[0].address, has_four_byte_as);
    append_withdrawals(output, prefixes);

    Update total;
    for (ByteSpan stream = output; !stream.empty();) {
      const Update update =
          parse_update(take_message(stream).value().value().body, has_four_byte_as).value();
      RC_ASSERT(update.announced.empty() || update.path == path);
      std::ranges::copy(update.announced, std::back_inserter(total.announced));
      std::ranges::copy(update.withdrawn, std::back_inserter(total.withdrawn));
    }
    const bool is_equal = total.announced == prefixes && total.withdrawn == prefixes;
    RC_ASSERT(is_equal);
  }));
}

}  // namespace
}  // namespace ipsecgw::bgp
