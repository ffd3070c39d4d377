#include "control_plane/ike/negotiation.h"

#include <gmock/gmock.h>

namespace ipsecgw::ike {
namespace {

constexpr Cipher triple_des{3};

Proposal make_esp_proposal(std::uint8_t number, Cipher cipher, std::vector<DhGroup> groups = {}) {
  return {.number = number,
          .protocol = Protocol::esp,
          .spi = 1000U + number,
          .ciphers = {cipher},
          .groups = std::move(groups),
          .esn_modes = {Esn::disabled}};
}

TEST(NegotiationTest, SelectsTheLastOfSixProposalsWithoutGroup) {
  std::vector offered{
      make_esp_proposal(1, triple_des),          make_esp_proposal(2, Cipher::aes_256_cbc),
      make_esp_proposal(3, Cipher::aes_192_gcm), make_esp_proposal(4, Cipher::aes_256_gcm),
      make_esp_proposal(5, Cipher::aes_256_gcm), make_esp_proposal(6, Cipher::aes_128_gcm)};
  offered[3].unknown_transform_types = {6};
  offered[4].protocol = Protocol{2};  // AH.
  EXPECT_EQ(select_proposal(EspPolicy(), offered, DhGroup::none).value().proposal, offered[5]);
}

TEST(NegotiationTest, RefusalNamesAnUnknownTransformType) {
  Bytes body = encode_proposals(std::vector{make_esp_proposal(1, Cipher::aes_256_gcm)});
  body[body.size() - 4] = 13;  // The type of the last transform.

  const auto selection = select_proposal(EspPolicy(), parse_proposals(body).value(), DhGroup::none);

  ASSERT_FALSE(selection);
  EXPECT_THAT(selection.error().reason,
              testing::HasSubstr("offered aes256gcm16-unsupported_transform_type_13;"));
}

TEST(NegotiationTest, PrefersTheGroupOfTheKePayload) {
  const std::vector offered{
      make_esp_proposal(1, Cipher::aes_256_gcm),
      make_esp_proposal(2, Cipher::aes_256_gcm, {DhGroup::x25519, DhGroup::modp_2048})};
  EXPECT_EQ(select_proposal(EspPolicy(), offered, DhGroup::modp_2048).value().proposal,
            make_esp_proposal(2, Cipher::aes_256_gcm, {DhGroup::modp_2048}));
}

TEST(NegotiationTest, RequestsAnAllowedGroup) {
  const std::vector offered{
      make_esp_proposal(1, Cipher::aes_256_gcm, {DhGroup::modp_1024, DhGroup::p_256})};
  const auto selection = select_proposal(EspPolicy(), offered, DhGroup::modp_1024);
  ASSERT_FALSE(selection.has_value());
  EXPECT_EQ(selection.error().notify.type, NotifyType::invalid_ke_payload);
  EXPECT_EQ(selection.error().notify.data, (Bytes{0, 19}));
}

TEST(NegotiationTest, RepeatsAnExplicitNoneTransform) {
  Proposal offered = make_esp_proposal(1, Cipher::aes_256_gcm, {DhGroup::modp_1024, DhGroup::none});
  offered.integrity_algorithms = {Integrity::none};
  const Proposal selected =
      select_proposal(EspPolicy(), {&offered, 1}, DhGroup::modp_1024).value().proposal;
  EXPECT_EQ(selected.groups, std::vector{DhGroup::none});
  EXPECT_EQ(selected.integrity_algorithms, std::vector{Integrity::none});
}

TEST(NegotiationTest, RefusesCbcWithoutAnAllowedIntegrityAlgorithm) {
  for (const Integrity integrity : {Integrity::none, Integrity::hmac_sha1}) {
    const Proposal offered{.ciphers = {Cipher::aes_256_cbc},
                           .integrity_algorithms = {integrity},
                           .prfs = {Prf::hmac_sha256},
                           .groups = {DhGroup::x25519}};
    const auto selection = select_proposal(IkePolicy(), {&offered, 1}, DhGroup::x25519);
    ASSERT_FALSE(selection.has_value());
    EXPECT_EQ(selection.error().notify.type, NotifyType::no_proposal_chosen);
  }
}

TEST(NegotiationTest, NarrowingKeepsPortsAndDropsTheSelectorOfTheTriggeringPacket) {
  const auto make_range = [](std::string_view first, std::string_view last) {
    return TrafficSelector{IpAddress::parse(first).value(), IpAddress::parse(last).value()};
  };
  const IpAddress host = IpAddress::parse("10.0.0.5").value();
  const TrafficSelector https{host, host, 6, 443, 443};
  const TrafficSelector subnet = make_range("10.0.0.0", "10.0.0.255");
  const ChildSelectors offered{{https, make_range("10.0.0.3", "10.0.7.0")},
                               {https, make_range("::", "ffff::")}};
  EXPECT_EQ(offered.narrow_to({{subnet}, {subnet}}).to_string(),
            "local 10.0.0.3-10.0.0.255, remote 10.0.0.5/32[6/443-443]");
}

}  // namespace
}  // namespace ipsecgw::ike
