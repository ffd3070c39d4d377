#include "shared/ledger/node_channel.h"

#include <gtest/gtest.h>

#include <set>

#include "proto/membership.pb.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {
namespace {

constexpr IncarnationId sender_id{1, 1};
constexpr IncarnationId recipient_id{2, 2};

class NodeChannelTest : public testing::Test {
 protected:
  NodeChannel make_channel(const IncarnationId& incarnation, std::string_view key = "key") {
    return {incarnation, as_byte_span(key), 1472, random_, output_};
  }

  Bytes encode_datagram(NodeChannel& channel, std::string_view payload = "payload") {
    channel.queue_message(NodeMessageKind::transfer, {recipient_id}, as_byte_span(payload));
    channel.flush_messages();
    return output_.take_datagrams().at(0).payload;
  }

  SeededRandom random_{1};
  RecordingOutput output_;
  NodeChannel sender_ = make_channel(sender_id);
  NodeChannel recipient_ = make_channel(recipient_id);
};

TEST_F(NodeChannelTest, DeliversLargestPayloadWithItsSender) {
  const std::string payload(sender_.get_max_payload_size(), 'x');
  const Endpoint source = Endpoint::parse("192.0.2.1:7").value();
  Bytes datagram = encode_datagram(sender_, payload);
  EXPECT_EQ(datagram.size(), 1472);

  const auto message = recipient_.open_datagram({.source = source, .payload = datagram});
  ASSERT_TRUE(message);
  EXPECT_EQ(message->kind, NodeMessageKind::transfer);
  EXPECT_EQ(message->sender, (NodeAddress{sender_id, source}));
  EXPECT_EQ(as_string_view(message->payload), payload);
}

TEST_F(NodeChannelTest, RotatesKeysWhicheverEndSwitchesFirst) {
  const auto set_keys = [](NodeChannel& channel, Revision revision, const char* key,
                           const char* other_key = nullptr) {
    proto::NodeDirective directive;
    directive.set_revision(revision);
    directive.set_ledger_key(key);
    if (other_key != nullptr) directive.add_other_ledger_keys(other_key);
    channel.set_keys(directive);
  };
  for (const bool is_sender_first : {true, false}) {
    NodeChannel sender = make_channel(sender_id);
    NodeChannel recipient = make_channel(recipient_id);
    const auto is_accepted = [&](NodeChannel& channel) {
      Bytes datagram = encode_datagram(channel);
      return recipient.open_datagram({.payload = datagram}).has_value();
    };
    const auto ends =
        is_sender_first ? std::array{&sender, &recipient} : std::array{&recipient, &sender};
    for (NodeChannel* channel : ends) set_keys(*channel, 1, "key", "new key");
    for (NodeChannel* channel : ends) {
      set_keys(*channel, 2, "new key", "key");
      EXPECT_TRUE(is_accepted(sender));
      EXPECT_TRUE(is_accepted(sender_));
    }
    set_keys(recipient, 3, "new key");
    set_keys(recipient, 1, "key", "new key");

    EXPECT_TRUE(is_accepted(sender));
    EXPECT_FALSE(is_accepted(sender_));
  }
}

TEST_F(NodeChannelTest, RejectsEveryBitFlipAndTruncation) {
  const Bytes original = encode_datagram(sender_);
  for (std::size_t bit_index = 0; bit_index < original.size() * 8; ++bit_index) {
    Bytes datagram = original;
    datagram[bit_index / 8] ^= static_cast<std::uint8_t>(1U << (bit_index % 8));
    EXPECT_FALSE(recipient_.open_datagram({.payload = datagram})) << "bit_index=" << bit_index;
  }
  for (std::size_t size = 0; size < original.size(); ++size) {
    Bytes datagram(original.data(), original.data() + size);
    EXPECT_FALSE(recipient_.open_datagram({.payload = datagram})) << "size=" << size;
  }
}

TEST_F(NodeChannelTest, RejectsDatagramForAnotherIncarnationOrCluster) {
  Bytes datagram = encode_datagram(sender_);
  EXPECT_TRUE(make_channel({3, 3}).open_datagram({.payload = datagram}) ==
              make_unexpected(DropReason::wrong_incarnation));
  EXPECT_TRUE(make_channel(recipient_id, "other key").open_datagram({.payload = datagram}) ==
              make_unexpected(DropReason::unauthenticated_node_message));
}

TEST_F(NodeChannelTest, EqualMessagesHaveDistinctTagsAcrossManyChannels) {
  std::set<Bytes> tags;
  for (int channel_index = 0; channel_index < 300; ++channel_index) {
    NodeChannel channel = make_channel(sender_id);
    for (NodeChannel* sender : {&channel, &sender_}) {
      Bytes datagram = encode_datagram(*sender);
      tags.emplace(datagram.end() - 16, datagram.end());
      ASSERT_TRUE(recipient_.open_datagram({.payload = datagram}));
    }
  }
  EXPECT_EQ(tags.size(), 600);
}

}  // namespace
}  // namespace ipsecgw
