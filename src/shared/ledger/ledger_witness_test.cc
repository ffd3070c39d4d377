#include "shared/ledger/ledger_witness.h"

#include <gmock/gmock.h>

#include "proto/release.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr OwnerId owner{1, 2};

class LedgerWitnessTest : public testing::Test {
 protected:
  static Bytes encode_update(UpdateHeader header, const std::vector<LedgerRecord>& records) {
    header.plan_version = std::max<std::uint64_t>(header.plan_version, 1);
    Bytes payload(UpdateHeader::encoded_size);
    write_update_header(header, payload);
    for (const LedgerRecord& record : records) append_record(record, payload);
    return payload;
  }

  void deliver_notice(const WorkerId& worker, std::uint32_t version,
                      std::uint64_t retired_plan_version = 0) {
    proto::AuthorityNotice notice;
    *notice.mutable_worker() = to_proto(worker);
    notice.set_join_revision(10);
    notice.set_version(version);
    notice.add_sets()->set_generation(version);
    notice.set_retired_plan_version(retired_plan_version);
    const std::string payload = notice.SerializeAsString();
    ASSERT_TRUE(witness_.handle_notice({.payload = as_byte_span(payload)}));
  }

  void deliver_update(const UpdateHeader& header, const std::vector<LedgerRecord>& records = {}) {
    deliver_notice(header.worker, /*version=*/1);
    ASSERT_TRUE(witness_.handle_update({.payload = encode_update(header, records)}, time_));
  }

  void run_for(Duration duration) {
    time_ += duration;
    while (witness_.get_deadline() <= time_) witness_.detect_silent_owners(witness_.get_deadline());
  }

  void deliver_steady_updates() {
    for (int count = 0; count < 100; ++count) {
      run_for(10ms);
      deliver_update({.worker = {owner}});
    }
  }

  TimePoint time_{1h};
  LedgerWitness witness_{300ms, time_};
};

TEST_F(LedgerWitnessTest, UnknownLedgerIsNotEmptyAndStaysUnknown) {
  EXPECT_FALSE(witness_.seal_ledger(owner));
  deliver_update({.worker = {owner}});
  EXPECT_FALSE(witness_.seal_ledger(owner));

  const OwnerId idle_owner{3, 4};
  deliver_update({.worker = {idle_owner}});
  EXPECT_TRUE(witness_.seal_ledger(idle_owner));
}

TEST_F(LedgerWitnessTest, MergesReorderedUpdatesOfOneTenureByMaximum) {
  deliver_update({.worker = {owner}, .number = 2, .round = 2}, {{1, 7, 20, 100}, {2, 7, 50, 500}});
  deliver_update({.worker = {owner}, .number = 1, .round = 1}, {{1, 7, 10, 300, 5}});
  proto::Claim claim;
  *claim.mutable_source() = to_proto(WorkerId{owner});
  claim.set_tenure(1);
  const proto::ClaimResponse response = witness_.handle_claim(claim).at(0);
  ASSERT_EQ(response.entries_size(), 1);
  EXPECT_EQ(response.entries(0).inbound_mark(), 20);
  EXPECT_EQ(response.entries(0).outbound_limit(), 300);
  EXPECT_EQ(response.entries(0).serial_number(), 5);
  EXPECT_FALSE(response.entries(0).has_peer());
}

TEST_F(LedgerWitnessTest, LateDuplicateDoesNotRestoreDeletedEntry) {
  deliver_update({.worker = {owner}, .number = 1, .round = 1}, {{1, 7}, {1, 8}});
  deliver_update({.worker = {owner}, .number = 2, .round = 2}, {{1, 8}});
  deliver_update({.worker = {owner}, .round = 2, .checkpoint_round = 2});
  EXPECT_EQ(witness_.get_entry_count(), 1);
  deliver_update({.worker = {owner}, .number = 1, .round = 1}, {{1, 7}, {1, 8}});
  EXPECT_EQ(witness_.get_entry_count(), 1);
}

TEST_F(LedgerWitnessTest, FreesLedgerForGoodButOnlyByDirectiveAsNewAsOwnersJoin) {
  deliver_update({.worker = {owner}});
  witness_.free_ledger(owner, 9);
  EXPECT_THAT(witness_.get_witnessed_owners(), ElementsAre(owner));

  witness_.free_ledger(owner, 10);
  deliver_update({.worker = {owner}, .plan_version = 2});
  EXPECT_THAT(witness_.get_witnessed_owners(), IsEmpty());
}

TEST_F(LedgerWitnessTest, AcknowledgesAnUpdateOnlyWithItsAuthority) {
  SeededRandom random(1);
  RecordingOutput output;
  NodeChannel channel({}, Bytes(32), 1472, random, output);
  const auto get_answer = [&](UpdateNumber number, std::uint32_t authority_version) {
    deliver_update(
        {.worker = {owner}, .number = number, .round = 1, .authority_version = authority_version});
    witness_.send_acknowledgements(channel);
    Bytes datagram = output.take_datagrams().at(0).payload;
    return parse_acknowledgement(channel.open_datagram({.payload = datagram})->payload).value();
  };
  EXPECT_EQ(get_answer(2, /*authority_version=*/2).kind, AcknowledgementKind::unknown_authority);
  EXPECT_FALSE(get_answer(1, /*authority_version=*/1).received.contains(2));

  deliver_notice({owner}, /*version=*/2);

  EXPECT_TRUE(get_answer(2, /*authority_version=*/2).received.contains(2));
  EXPECT_EQ(witness_.list_witness_sets(owner).at(0).generation(), 2);
}

TEST_F(LedgerWitnessTest, RetirementFreesOnlyWhatPlansUpToItsOwnHaveSent) {
  const auto deliver_entry = [this](std::uint64_t plan_version) {
    deliver_update({.worker = {owner}, .plan_version = plan_version, .number = 1, .round = 1},
                   {{1, 7}});
  };
  deliver_entry(5);
  deliver_notice({owner}, /*version=*/2, /*retired_plan_version=*/4);
  EXPECT_EQ(witness_.get_entry_count(), 1);

  deliver_notice({owner}, /*version=*/2, /*retired_plan_version=*/5);
  deliver_entry(5);
  EXPECT_EQ(witness_.get_entry_count(), 0);

  deliver_entry(6);
  EXPECT_EQ(witness_.get_entry_count(), 1);
}

TEST_F(LedgerWitnessTest, ReportsOwnerWhileAnyWorkerIsSilent) {
  deliver_update({.worker = {owner, 1}});
  run_for(299ms);
  deliver_update({.worker = {owner, 0}});
  EXPECT_THAT(witness_.get_silent_owners(), IsEmpty());
  run_for(1ms);
  EXPECT_THAT(witness_.get_silent_owners(), ElementsAre(owner));
  deliver_update({.worker = {owner, 1}});
  run_for(100ms);
  EXPECT_THAT(witness_.get_silent_owners(), IsEmpty());
}

TEST_F(LedgerWitnessTest, ReportsSteadyWorkerAfterHalfTheTimeout) {
  deliver_steady_updates();
  run_for(149ms);
  EXPECT_THAT(witness_.get_silent_owners(), IsEmpty());
  run_for(1ms);
  EXPECT_THAT(witness_.get_silent_owners(), ElementsAre(owner));
}

TEST_F(LedgerWitnessTest, OneGapRestoresTheFullTimeout) {
  deliver_steady_updates();
  run_for(30ms);
  deliver_update({.worker = {owner}});
  run_for(299ms);
  EXPECT_THAT(witness_.get_silent_owners(), IsEmpty());
}

TEST_F(LedgerWitnessTest, StalledWitnessReportsNoSteadyWorker) {
  deliver_steady_updates();
  EXPECT_FALSE(witness_.detect_silent_owners(time_ + 10s));
}

TEST_F(LedgerWitnessTest, StalledWitnessReportsNoOwner) {
  deliver_update({.worker = {owner}});
  EXPECT_FALSE(witness_.detect_silent_owners(time_ + 10s));
  EXPECT_THAT(witness_.get_silent_owners(), IsEmpty());
}

TEST_F(LedgerWitnessTest, RejectsTruncatedUpdateWholly) {
  const LedgerRecord ipv4_record{1, 7};
  const Bytes payload = encode_update({.worker = {owner}, .number = 1, .round = 1},
                                      {ipv4_record, {1, 8, 1, 1, 1, *Endpoint::parse("[::1]:1")}});
  for (std::size_t size = 0; size < payload.size(); ++size) {
    if (size == UpdateHeader::encoded_size ||
        size == UpdateHeader::encoded_size + ipv4_record.get_encoded_size()) {
      continue;
    }
    const Bytes truncated(payload.data(), payload.data() + size);
    EXPECT_FALSE(witness_.handle_update({.payload = truncated}, time_)) << "size=" << size;
  }
  EXPECT_THAT(witness_.get_witnessed_owners(), IsEmpty());
}

}  // namespace
}  // namespace ipsecgw
