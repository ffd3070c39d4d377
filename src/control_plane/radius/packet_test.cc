#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "control_plane/radius/testing/test_packets.h"
#include "shared/common/text.h"

namespace ipsecgw::radius {
namespace {

using enum AttributeType;
using testing::ElementsAre;
using testing::HasSubstr;

const ByteSpan test_secret = as_byte_span("shared secret");
const Packet test_request{.code = Code::access_request, .identifier = 9, .authenticator = {1, 2}};

Packet parse_hex_packet(std::string_view digits) {
  return parse_packet(as_byte_span(parse_hex_digits(digits).value())).value();
}

Expected<AccessReply> read_test_reply(const Packet& response) {
  return read_access_reply(response, test_request.authenticator, test_secret);
}

// The exchange of RFC 2865, section 7.1.
TEST(RadiusPacketTest, RefusesValidResponseWithoutMessageAuthenticator) {
  const Packet request = parse_hex_packet("010000140f403f9473978057bd83d5cb98f4227a");
  const Packet response = parse_hex_packet(
      "0200002686fe220e7624ba2a1005f6bf9b55e0b2"
      "0606000000010f06000000000e06c0a80103");

  EXPECT_EQ(verify_response(response, request, as_byte_span("xyzzy5461")).error().message,
            "it has no Message-Authenticator");
  EXPECT_EQ(verify_response(response, request, as_byte_span("xyzzy5462")).error().message,
            "its authenticator does not match radius_secret");
}

TEST(RadiusPacketTest, SignedPacketVerifiesUntilAnyBitChanges) {
  EXPECT_TRUE(rc::check([] {
    Packet request{.code = *rc::gen::element(Code::access_request, Code::accounting_request,
                                             Code::disconnect_request),
                   .identifier = *rc::gen::arbitrary<std::uint8_t>(),
                   .authenticator = *rc::gen::arbitrary<Authenticator>()};
    const Bytes value = *rc::gen::container<Bytes>(*rc::gen::inRange<std::size_t>(0, 1'000),
                                                   rc::gen::arbitrary<std::uint8_t>());
    request.add_bytes(eap_message, value);
    Packet response = request;
    response.code = Code::access_challenge;
    Bytes request_bytes = encode_request(request, test_secret).value();
    Bytes response_bytes = encode_response(response, request, test_secret).value();
    const auto check_request = [](const Packet& packet) {
      return verify_request(packet, test_secret);
    };
    const auto check_response = [&](const Packet& packet) {
      return verify_response(packet, request, test_secret);
    };
    RC_ASSERT(parse_packet(request_bytes).value() == request);
    RC_ASSERT(parse_packet(request_bytes).and_then(check_request).has_value());
    RC_ASSERT(parse_packet(response_bytes).and_then(check_response).has_value());

    for (Bytes* bytes : {&request_bytes, &response_bytes}) {
      (*bytes)[*rc::gen::inRange<std::size_t>(0, bytes->size())] ^=
          static_cast<std::uint8_t>(1U << *rc::gen::inRange(0U, 8U));
    }
    RC_ASSERT(!parse_packet(request_bytes).and_then(check_request));
    RC_ASSERT(!parse_packet(response_bytes).and_then(check_response));
  }));
}

TEST(RadiusPacketTest, RefusesToEncodeAboveTheLimit) {
  Packet request = test_request;
  request.add_bytes(eap_message, Bytes(max_packet_size));
  EXPECT_THAT(encode_request(request, test_secret).error().message, HasSubstr("limit of 4096"));
}

TEST(AccessReplyTest, HasTheKeyOfAnyMethod) {
  EXPECT_TRUE(rc::check([] {
    const Bytes key = *rc::gen::container<Bytes>(2 * *rc::gen::inRange<std::size_t>(16, 65),
                                                 rc::gen::arbitrary<std::uint8_t>());
    const AccessReply reply =
        read_test_reply(make_acceptance(test_request, key, test_secret)).value();
    RC_ASSERT(std::ranges::equal(reply.master_session_key, key));
  }));
}

TEST(AccessReplyTest, TakesGroupsFromClassAndFilterId) {
  Packet response = make_acceptance(test_request, Bytes(32), test_secret);
  response.add_text(class_value, "OU=Contractors;");
  response.add_bytes(class_value, Bytes{0xc3, 0, 1});
  response.add_text(filter_id, "Domain Users ");
  response.add_text(filter_id, "contractors");

  const AccessReply reply = read_test_reply(response).value();

  EXPECT_THAT(reply.groups, ElementsAre("contractors", "domain users"));
  EXPECT_EQ(reply.classes.size(), 2U);
}

TEST(AccessReplyTest, RefusesWhatCouldGiveUnintendedAccess) {
  const Packet valid = make_acceptance(test_request, Bytes(32), test_secret);
  const auto get_error = [](const Packet& response) {
    const Expected<AccessReply> reply = read_test_reply(response);
    return reply ? "" : reply.error().message;
  };
  Packet response = valid;
  response.attributes.pop_back();
  EXPECT_THAT(get_error(response), HasSubstr("no valid MS-MPPE-Send-Key"));
  EXPECT_THAT(get_error(make_acceptance(test_request, Bytes(2), test_secret)),
              HasSubstr("no valid MS-MPPE-Recv-Key"));
  response = valid;
  response.code = Code::access_challenge;
  EXPECT_THAT(get_error(response), HasSubstr("no whole EAP-Message with code 1"));
  response = valid;
  response.add_text(session_timeout, "60");
  EXPECT_THAT(get_error(response), HasSubstr("Session-Timeout"));
  response = valid;
  for (int group = 0; group < 65; ++group) response.add_text(filter_id, std::to_string(group));
  EXPECT_THAT(get_error(response), HasSubstr("65 groups"));
}

}  // namespace
}  // namespace ipsecgw::radius
