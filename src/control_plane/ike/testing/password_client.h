// A remote client that signs in with EAP-MSCHAPv2. It verifies nothing about the gateway.
#pragma once

#include <algorithm>

#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/key_agreement.h"
#include "proto/types.pb.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::ike {

class PasswordClient {
 public:
  PasswordClient(std::uint64_t seed, std::string user_name, std::string password);

  [[nodiscard]] Bytes make_sa_init_request(const Path& path, const Bytes& cookie = {});
  // Returns the next request, or nullopt if the sign-in has ended.
  [[nodiscard]] std::optional<Bytes> handle_response(ByteSpan message);

  // Returns the answer to an EAP request.
  [[nodiscard]] Bytes make_eap_response(ByteSpan request) const;

  // For an exchange after the sign-in. Pass the response to handle_response().
  [[nodiscard]] Bytes encrypt_request(const Payloads& payloads,
                                      ExchangeType exchange_type = ExchangeType::ike_auth);

  // Returns the response, or nullopt if message is no request of the gateway that fits the window.
  [[nodiscard]] std::optional<Bytes> answer_request(ByteSpan message);

  // Call it before the sign-in. address is an IPv4 address.
  void request_address(const IpAddress& address);
  [[nodiscard]] bool is_established() const {
    return std::ranges::any_of(
        responses, [](const Payloads& response) { return !response.proposals.empty(); });
  }
  // Each requires is_established(), and no exchange after the sign-in. The child has no selectors.
  [[nodiscard]] proto::ChildSaParameters derive_child() const;
  [[nodiscard]] IpAddress get_assigned_address() const;
  [[nodiscard]] const IkeSaKeys& get_keys() const { return keys_; }

  // Without IDr. It asks for an IPv4 address.
  Payloads first_request;
  std::vector<Payloads> responses;  // The encrypted ones.
  bool is_deleted = false;          // By a request of the gateway.

 private:
  SeededRandom random_;
  std::string user_name_;
  std::string password_;
  KeyShare key_share_;
  IkeSaKeys keys_;
  Transcript transcript_;
  MessageId next_gateway_message_id_ = 0;
};

}  // namespace ipsecgw::ike
