#include "control_plane/controller/mirror_transfer.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

class MirrorTransferTest : public testing::Test {
 protected:
  static constexpr TunnelIndex session_count = 300;  // They fill several pages.

  MirrorTransferTest() {
    for (TunnelIndex index = 1; index <= session_count; ++index) {
      Transaction transaction;
      first_.state.sessions.add_put(transaction, index, make_session(1));
      store_.apply_transaction(transaction);
    }
    store_.apply_transaction({.writes = {{"ipsecgw/tokens/acme/damaged", "garbage"}}});
    loop_.run_for(1s);
    for (TestController* source : {&first_, &second_}) {
      source->context.is_store_reachable = false;
      source->store.set_history_mark({2, "ipsecgw/clients/first/0", "mark"});
      source->transport->set_message_handler([this, source](const Member& sender, auto& message) {
        if (source == &first_ && first_answer_budget_-- <= 0) return;
        answer_mirror_request(source->context, sender.incarnation, message.mirror_request());
      });
    }
  }

  static proto::SessionRecord make_session(std::uint64_t version) {
    proto::SessionRecord session;
    session.set_sa_set_version(version);
    session.set_encrypted_state(std::string(10'000, 's'));
    return session;
  }

  // Returns the controller whose mirror copy_ has after 10 s, or null.
  const TestController* receive_mirror() {
    const TestController* source = nullptr;
    const MirrorReceiver receiver(
        loop_, *starting_.transport, [&](const IncarnationId& sender, const StoreUpdate& mirror) {
          source = sender == first_.transport->get_local_member().incarnation ? &first_ : &second_;
          EXPECT_EQ(mirror.events.back().value, "mark");
          EXPECT_TRUE(copy_.apply_update(mirror));
        });
    loop_.run_for(10s);
    return source;
  }

  void advance_revision(TestController& controller) {
    ASSERT_TRUE(controller.state.apply_update({controller.state.get_revision() + 1}));
  }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  TestController first_{loop_, store_, network_, 1};
  TestController second_{loop_, store_, network_, 2};
  TestController starting_{loop_, store_, network_, 3};
  int first_answer_budget_ = 1000;
  ClusterState copy_;
};

TEST_F(MirrorTransferTest, CopiesTheLatestMirrorWithItsUnstoredAndDamagedRecords) {
  advance_revision(second_);
  second_.state.sessions.apply_unstored(7, make_session(2));
  second_.state.sessions.apply_unstored(session_count + 1, make_session(1));

  ASSERT_EQ(receive_mirror(), &second_);

  EXPECT_EQ(copy_.get_revision(), second_.state.get_revision());
  EXPECT_EQ(copy_.count_damaged_records(), 1);
  EXPECT_EQ(copy_.sessions.get_unstored_keys(), second_.state.sessions.get_unstored_keys());
  ASSERT_EQ(copy_.sessions.get_entries().size(), session_count + 1);
  for (const auto& [index, expected] : second_.state.sessions.get_entries()) {
    const auto& entry = *copy_.sessions.find_entry(index);
    EXPECT_EQ(entry.record.SerializeAsString(), expected.record.SerializeAsString());
    EXPECT_EQ(entry.create_revision, expected.create_revision);
    EXPECT_EQ(entry.mod_revision, expected.mod_revision);
  }
}

TEST_F(MirrorTransferTest, StartsAgainIfItsSourceFails) {
  advance_revision(first_);
  first_answer_budget_ = 3;

  ASSERT_EQ(receive_mirror(), &second_);

  EXPECT_EQ(copy_.get_revision(), second_.state.get_revision());
  EXPECT_EQ(copy_.sessions.get_entries().size(), session_count);
}

TEST_F(MirrorTransferTest, GetsNothingFromAControllerWithTheStoreOrWithoutAMark) {
  first_.context.is_store_reachable = true;
  second_.store.set_history_mark({});
  EXPECT_EQ(receive_mirror(), nullptr);
}

}  // namespace
}  // namespace ipsecgw
