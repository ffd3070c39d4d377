#include "peer/password_authenticator.h"

#include <gtest/gtest.h>

#include "control_plane/ike/eap_authenticator.h"
#include "shared/common/testing/hex.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::peer {
namespace {

class PasswordAuthenticatorTest : public testing::Test {
 protected:
  PasswordAuthenticatorTest() {
    ike::Payloads request;
    laptop_.start_authentication(request);
  }

  Expected<Bytes> answer_packet(Bytes packet) {
    ASSIGN_OR_RETURN(const auto request,
                     laptop_.handle_response({}, {}, {.eap_body = std::move(packet)}));
    return request.value().eap_body;
  }

  // Returns the gateway's MS-CHAP-V2 success request.
  Bytes exchange_until_success_request() {
    const auto find_password = [](const std::string& identity) {
      EXPECT_EQ(identity, "alice");
      return crypto::compute_nt_password_hash("correct").value();
    };
    Bytes packet = gateway_.make_identity_request();
    for (int round = 0; round < 2; ++round) {
      packet = gateway_.handle_response(answer_packet(packet).value(), find_password).value();
    }
    return packet;
  }

  SeededRandom random_{1};
  PasswordAuthenticator laptop_{"alice", "correct", random_};
  ike::EapAuthenticator gateway_{Bytes(crypto::mschap_challenge_size, 7)};
};

TEST_F(PasswordAuthenticatorTest, AcknowledgesTheProofOfThePassword) {
  const Bytes acknowledgement = answer_packet(exchange_until_success_request()).value();
  ASSERT_TRUE(gateway_.handle_response(acknowledgement, nullptr));
  EXPECT_TRUE(gateway_.has_succeeded());
}

TEST_F(PasswordAuthenticatorTest, RefusesEveryTruncatedOrAlteredProof) {
  constexpr std::size_t proof_offset = 9;
  constexpr std::size_t proof_end = proof_offset + 42;
  const Bytes packet = exchange_until_success_request();
  for (std::size_t index = 0; index < proof_end; ++index) {
    EXPECT_FALSE(answer_packet(Bytes(packet.begin(), packet.begin() + std::ptrdiff_t(index))))
        << index;
    if (index < proof_offset) continue;
    Bytes altered = packet;
    altered[index] ^= 1U;
    EXPECT_FALSE(answer_packet(altered)) << index;
  }
}

TEST_F(PasswordAuthenticatorTest, RefusesSuccessWithoutAProof) {
  EXPECT_FALSE(answer_packet(decode_hex("03000004")));
}

}  // namespace
}  // namespace ipsecgw::peer
