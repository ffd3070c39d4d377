#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

// Two more nodes carry 3.28 Gbit/s with AES-GCM, and half of that with AES-CBC.
class LargeCommitmentTest : public ApiServiceTest {
 protected:
  LargeCommitmentTest() {
    proto::CostModel model;
    model.set_cpu_share(1);
    for (const auto cipher : {proto::ESP_CIPHER_AES_256_GCM, proto::ESP_CIPHER_AES_CBC_SHA256}) {
      proto::CipherCost& cost = *model.add_costs();
      cost.set_cipher(cipher);
      cost.set_nanoseconds_per_byte(cipher == proto::ESP_CIPHER_AES_256_GCM ? 1 : 2);
    }
    add_nodes(2, {.cost_model = model});
  }
};

TEST_F(LargeCommitmentTest, KeepsAesCbcIfItFits) {
  EXPECT_EQ(post_json(tunnels_path, make_tunnel(R"({"committed_rate": "1.6G"})"))["esp_ciphers"],
            nlohmann::json({"aes256gcm16", "aes128gcm16", "aes256"}));
}

TEST_F(LargeCommitmentTest, OmitsAesCbcIfOnlyThatLetsItFit) {
  EXPECT_EQ(post_json(tunnels_path, make_tunnel(R"({"committed_rate": "2G"})"))["esp_ciphers"],
            nlohmann::json({"aes256gcm16", "aes128gcm16"}));
}

TEST_F(LargeCommitmentTest, RequestedAesCbcIsNeverOmitted) {
  for (const char* patch : {R"({"committed_rate": "2G", "esp_ciphers": ["aes256gcm16", "aes256"]})",
                            R"({"committed_rate": "2G", "esp_hashes": ["sha256"]})"}) {
    EXPECT_THAT(send_request("POST", tunnels_path, make_tunnel(patch)).body,
                testing::HasSubstr("it fits if esp_ciphers has only AES-GCM"));
  }
}

}  // namespace
}  // namespace ipsecgw
