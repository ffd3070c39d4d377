#include "data_plane/packet_io/link/link_port.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "data_plane/packet_io/link/record_assembler.h"
#include "shared/packet/testing/recording_output.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LinkPortTest : public testing::Test {
 protected:
  explicit LinkPortTest(std::size_t mtu = default_link_mtu)
      : sender_(sender_id_, mtu, output_, drops_) {
    sender_.add_member(receiver_id_, receiver_endpoint_);
    receiver_.add_member(sender_id_, sender_endpoint_);
  }

  std::vector<RecordedDatagram> send_payloads(const std::vector<Bytes>& payloads) {
    for (const Bytes& payload : payloads) {
      sender_.write_record(receiver_id_, {.type = LinkRecordType::esp_packet}, payload);
    }
    sender_.flush_segments();
    return output_.take_datagrams();
  }

  std::vector<Bytes> receive_payloads(std::vector<RecordedDatagram> segments) {
    std::vector<Bytes> payloads;
    for (const ReceivedRecord& record :
         receiver_.read_segments(to_received_datagrams(sender_endpoint_, segments))) {
      payloads.emplace_back(record.payload.begin(), record.payload.end());
    }
    return payloads;
  }

  const LinkMemberId sender_id_ = make_link_member_id(IncarnationId{1, 2});
  const LinkMemberId receiver_id_ = make_link_member_id(WorkerId{{3, 4}, 0});
  Endpoint sender_endpoint_ = make_endpoint("10.0.0.1:1000");
  const Endpoint receiver_endpoint_ = make_endpoint("10.0.0.2:2000");
  RecordingOutput output_;
  DropCounters drops_;
  LinkPort sender_;
  LinkPort receiver_{receiver_id_, default_link_mtu, output_, drops_};
};

TEST_F(LinkPortTest, CarriesTheFieldsOfEveryRecordType) {
  using enum LinkRecordType;
  const std::vector<LinkRecord> records = {
      {.type = esp_packet,
       .is_forwarded = true,
       .endpoint = make_endpoint("192.0.2.7:4500"),
       .network_uid = 0x0102'0304'0506'0708},
      {.type = tenant_packet,
       .tunnel_index = max_tunnel_index,
       .vni = 0xffffff,
       .network_uid = UINT64_MAX},
      {.type = peer_datagram, .endpoint = make_endpoint("[2001:db8::7]:4500"), .ds_field = 0xb9},
      {.type = vtep_datagram,
       .endpoint = make_endpoint("198.51.100.2:4789"),
       .allows_fragmentation = true},
      {.type = end_marker, .tunnel_index = 5, .epoch = 0x0102'0304'0506'0708},
      {.type = echo_request, .tunnel_index = 6, .epoch = 7},
      {.type = echo_response, .tunnel_index = 8, .epoch = 9},
      {.type = probe_request},
      {.type = probe_response}};
  for (const LinkRecord& record : records) sender_.write_record(receiver_id_, record);
  sender_.flush_segments();

  auto segments = output_.take_datagrams();
  ASSERT_EQ(segments.size(), 1U);
  EXPECT_EQ(segments[0].destination, receiver_endpoint_);
  const auto received = receiver_.read_segments(to_received_datagrams(sender_endpoint_, segments));
  EXPECT_EQ(std::vector<LinkRecord>(received.begin(), received.end()), records);
  EXPECT_EQ(received.front().sender, sender_id_);
}

TEST_F(LinkPortTest, FitsEspForA1400BytePacketIntoOneSegment) {
  EXPECT_EQ(send_payloads({make_payload(1436)}).size(), 1U);
}

TEST_F(LinkPortTest, FillsEverySegmentButTheLastWithoutPadding) {
  const auto segments = send_payloads(std::vector(20, make_payload(790)));

  ASSERT_EQ(segments.size(), 12U);  // 20 records of 800 bytes in bodies of 1,452 bytes.
  for (std::size_t index = 0; index < 11; ++index) EXPECT_EQ(segments[index].payload.size(), 1472U);
}

TEST_F(LinkPortTest, KeepsReservedPayloadsWritableUntilTheFlush) {
  std::vector<MutableByteSpan> reserved_payloads(500);
  for (MutableByteSpan& payload : reserved_payloads) {
    payload = sender_.reserve_record(receiver_id_, {.type = LinkRecordType::esp_packet}, 1000);
  }
  EXPECT_THAT(output_.take_datagrams(), IsEmpty());
  std::vector<Bytes> expected_payloads;
  for (const MutableByteSpan payload : reserved_payloads) {
    expected_payloads.push_back(make_payload(1000, expected_payloads.size()));
    std::ranges::copy(expected_payloads.back(), payload.begin());
  }

  EXPECT_EQ(receive_payloads(send_payloads({})), expected_payloads);
}

TEST_F(LinkPortTest, LosesOnlyTheRecordsThatALostSegmentOverlaps) {
  const std::vector payloads = {make_payload(1000, 1), make_payload(1000, 2), make_payload(1000, 3),
                                make_payload(1000, 4)};
  const auto segments = send_payloads(payloads);
  ASSERT_EQ(segments.size(), 3U);

  EXPECT_THAT(receive_payloads({segments[0], segments[2]}), ElementsAre(payloads[0], payloads[3]));
}

TEST_F(LinkPortTest, CountsEachFragmentThatItStopsWaitingFor) {
  const Bytes payload = make_payload(2000);
  for (std::size_t count = 0; count < RecordAssembler::max_fragment_count + 2; ++count) {
    ASSERT_THAT(receive_payloads({send_payloads({payload}).front()}), IsEmpty());
  }
  EXPECT_EQ(drops_.get_count(DropReason::incomplete_record), 2U);
  EXPECT_THAT(receive_payloads(send_payloads({payload})), ElementsAre(payload));
}

TEST_F(LinkPortTest, RejectsDuplicateAfterTheSenderRejoins) {
  const auto segments = send_payloads({make_payload(100)});
  ASSERT_EQ(receive_payloads(segments).size(), 1U);

  for (int round = 0; round < 2; ++round) {
    receiver_.remove_member(sender_id_);
    EXPECT_THAT(receive_payloads(segments), IsEmpty());
    receiver_.add_member(sender_id_, sender_endpoint_);
    receiver_.add_member(sender_id_, sender_endpoint_);
    EXPECT_THAT(receive_payloads(segments), IsEmpty());
  }
  EXPECT_EQ(drops_.get_count(DropReason::unknown_link), 2U);
  EXPECT_EQ(drops_.get_count(DropReason::duplicate_segment), 2U);
}

TEST_F(LinkPortTest, DeliversAfterTheRecipientRejoins) {
  ASSERT_EQ(receive_payloads(send_payloads({make_payload(100)})).size(), 1U);
  sender_.write_record(receiver_id_, {.type = LinkRecordType::esp_packet}, make_payload(7));

  sender_.remove_member(receiver_id_);
  EXPECT_FALSE(sender_.has_member(receiver_id_));
  sender_.add_member(receiver_id_, receiver_endpoint_);

  EXPECT_THAT(receive_payloads(send_payloads({make_payload(8)})),
              ElementsAre(make_payload(7), make_payload(8)));
}

TEST_F(LinkPortTest, RejectsSegmentForThePreviousOwnerOfItsEndpoint) {
  auto segments = send_payloads({make_payload(100)});
  LinkPort successor(make_link_member_id(WorkerId{{5, 6}, 0}), default_link_mtu, output_, drops_);
  successor.add_member(sender_id_, sender_endpoint_);

  EXPECT_TRUE(successor.read_segments(to_received_datagrams(sender_endpoint_, segments)).empty());
  EXPECT_EQ(drops_.get_count(DropReason::unknown_link), 1U);
}

TEST_F(LinkPortTest, RejectsSegmentFromAnotherEndpoint) {
  ++sender_endpoint_.port;

  EXPECT_THAT(receive_payloads(send_payloads({make_payload(100)})), IsEmpty());
  EXPECT_EQ(drops_.get_count(DropReason::unknown_link), 1U);
}

TEST_F(LinkPortTest, RejectsMalformedSegments) {
  const std::vector<std::pair<std::string, std::function<void(Bytes&)>>> cases = {
      {"truncated header", [](Bytes& segment) { segment.resize(17); }},
      {"unknown version", [](Bytes& segment) { segment[1] = 2; }},
      {"continuation beyond the end", [](Bytes& segment) { segment[2] = 1; }},
      {"record size 0", [](Bytes& segment) { segment[19] = 0; }},
      {"record shorter than its fields", [](Bytes& segment) { segment[19] = 9; }},
      {"unknown record type", [](Bytes& segment) { segment[20] = 99; }},
      {"truncated IPv6 endpoint", [](Bytes& segment) { segment[21] = 2; }}};
  std::uint64_t expected_count = 0;
  for (const auto& [name, corrupt_segment] : cases) {
    auto segments = send_payloads({make_payload(5)});
    corrupt_segment(segments.at(0).payload);

    EXPECT_THAT(receive_payloads(segments), IsEmpty()) << name;
    EXPECT_EQ(drops_.get_count(DropReason::malformed_segment), ++expected_count) << name;
  }
}

class LinkPortMtuTest : public testing::WithParamInterface<std::size_t>, public LinkPortTest {
 protected:
  LinkPortMtuTest() : LinkPortTest(GetParam()) {
    // Consecutive sizes put a segment boundary at every offset of a record header.
    for (std::size_t size = 8; size < 1600; ++size) payloads_.push_back(make_payload(size, size));
    payloads_.push_back(make_payload(max_link_payload_size));
  }

  std::vector<Bytes> payloads_;
};

TEST_P(LinkPortMtuTest, DeliversEverySizeInOrderWithinTheMtu) {
  EXPECT_EQ(receive_payloads(send_payloads(payloads_)), payloads_);

  std::vector<Bytes> received_payloads;
  for (const RecordedDatagram& segment : send_payloads(payloads_)) {
    EXPECT_LE(segment.payload.size() + 28, GetParam());
    std::ranges::move(receive_payloads({segment}), std::back_inserter(received_payloads));
  }
  EXPECT_EQ(received_payloads, payloads_);
  EXPECT_EQ(drops_.get_total_count(), 0U);
}

TEST_P(LinkPortMtuTest, LosesNothingToReordering) {
  std::mt19937 random(GetParam());
  std::vector<RecordedDatagram> segments = send_payloads(payloads_);
  for (std::size_t index = 0; index + 8 <= segments.size(); index += 8) {
    std::ranges::shuffle(std::span(segments).subspan(index, 8), random);
  }

  std::vector<Bytes> received_payloads = receive_payloads(segments);
  std::ranges::sort(received_payloads, {}, [](const Bytes& payload) { return payload.size(); });
  EXPECT_TRUE(received_payloads == payloads_) << received_payloads.size() << " records arrived";
}

TEST_P(LinkPortMtuTest, NeverRepeatsOrAltersARecordUnderLossDuplicationAndReordering) {
  std::mt19937 random(GetParam());
  std::vector<RecordedDatagram> segments;
  for (const RecordedDatagram& segment : send_payloads(payloads_)) {
    segments.insert(segments.end(), random() % 10 == 0 ? 0 : 1 + random() % 2, segment);
  }
  for (std::size_t count = 0; count < segments.size() / 20; ++count) {
    std::swap(segments[random() % segments.size()], segments[random() % segments.size()]);
  }

  std::multiset<std::string_view> undelivered_payloads;
  for (const Bytes& payload : payloads_) undelivered_payloads.insert(as_string_view(payload));
  for (const Bytes& payload : receive_payloads(segments)) {
    ASSERT_EQ(undelivered_payloads.erase(as_string_view(payload)), 1U) << "size=" << payload.size();
  }
  EXPECT_LT(undelivered_payloads.size(), payloads_.size() / 2);
}

INSTANTIATE_TEST_SUITE_P(, LinkPortMtuTest,
                         testing::Values(min_link_mtu, default_link_mtu, 9000, 32'800,
                                         max_link_mtu));

}  // namespace
}  // namespace ipsecgw
