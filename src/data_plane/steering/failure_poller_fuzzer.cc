// A node's answer to a poll.
#include "data_plane/steering/failure_poller.h"
#include "fuzz/fuzz_target.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::fuzz {
namespace {

constexpr OwnerId suspect{1, 1};
constexpr OwnerId sender{1, 2};
constexpr OwnerId other_node{1, 3};

}  // namespace

std::vector<Bytes> make_seeds() {
  proto::FailureReport report;
  report.set_poll_number(1);
  *report.mutable_witness() = to_proto(IncarnationId{2, 2});
  proto::WitnessVote& vote = *report.add_votes();
  *vote.mutable_owner() = to_proto(suspect);
  vote.set_is_silent(true);
  *vote.add_witness_sets()->add_witnesses()->mutable_incarnation() = report.witness();
  *report.add_failed_owners()->mutable_owner() = to_proto(other_node);
  const std::string payload = report.SerializeAsString();
  return {Bytes(payload.begin(), payload.end())};
}

void run_input(ByteSpan input) {
  Bytes payload(input.begin(), input.end());
  ReceivedRecord record;
  record.payload = payload;
  const auto report = parse_failover_message<proto::FailureReport>(record);
  if (!report) return;
  FailurePoller poller{LivenessTimings(300ms)};
  for (const OwnerId& owner : {suspect, sender, other_node}) poller.add_node(owner);
  poller.set_silent(suspect, true);
  for (TimePoint time{1h}; time < TimePoint(1h + 3s); time += 1s) {
    std::ignore = poller.take_due_polls(time);
    poller.handle_report(sender, *report, time);
  }
  // One node of three is no majority, so only a failure that the report names can result.
  const auto& failures = report->failed_owners();
  for (const OwnerId& owner : poller.take_failed_owners()) {
    IPSECGW_CHECK(
        std::any_of(failures.begin(), failures.end(),
                    [&](const auto& failure) { return to_owner_id(failure.owner()) == owner; }),
        "one vote fails owner {}", owner.to_string());
  }
}

}  // namespace ipsecgw::fuzz
