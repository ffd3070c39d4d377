// Datagrams between nodes, and the authenticated updates and acknowledgements inside them.
#include "fuzz/fuzz_target.h"
#include "shared/common/message_validation.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/ledger/claim_tally.h"
#include "shared/ledger/ledger_witness.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw::fuzz {
namespace {

constexpr IncarnationId incarnation{1, 1};
constexpr OwnerId owner{2, 2};

enum Selector : std::uint8_t {
  datagram,
  update,
  acknowledgement,
  seal,
  claim_response,
  authority_notice,
  selector_count
};

struct Channel {
  SeededRandom random{1};
  RecordingOutput output;
  NodeChannel channel{incarnation, Bytes(32), 1472, random, output};
};

Bytes encode_update(const UpdateHeader& header, const std::vector<LedgerRecord>& records) {
  Bytes payload(UpdateHeader::encoded_size);
  write_update_header(header, payload);
  for (const LedgerRecord& record : records) append_record(record, payload);
  return payload;
}

Bytes make_authentic_datagram() {
  Channel sender;
  sender.channel.queue_message(NodeMessageKind::ledger_update, {incarnation},
                               encode_update({}, {}));
  sender.channel.flush_messages();
  return sender.output.take_datagrams().at(0).payload;
}

void check_datagram(NodeChannel& channel, Bytes& bytes) {
  static const Bytes authentic_datagram = make_authentic_datagram();
  const bool is_accepted = channel.open_datagram({.payload = bytes}).has_value();
  IPSECGW_CHECK(is_accepted == (bytes == authentic_datagram), "unexpected is_accepted={}",
                is_accepted);
}

void check_acknowledgement(ByteSpan payload) {
  const auto parsed = parse_acknowledgement(payload);
  IPSECGW_CHECK(!parsed || parse_acknowledgement(encode_acknowledgement(*parsed)) == parsed,
                "an acknowledgement of {} bytes does not round-trip", payload.size());
}

}  // namespace

std::vector<Bytes> make_seeds() {
  const LedgerRecord ipv4_record{1, 1, 10, 4096, 0, Endpoint::parse("192.0.2.9:4500").value()};
  const LedgerRecord ipv6_record{1, 2, 20, 8192, 7, Endpoint::parse("[2001:db8::9]:4500").value()};
  const auto encoded = encode_acknowledgement({.worker = {owner, 0}, .received = {2, 3}});
  proto::AuthorityNotice notice;
  *notice.mutable_worker() = to_proto(WorkerId{owner, 0});
  notice.set_version(1);
  notice.add_sets()->set_generation(1);
  const std::string notice_payload = notice.SerializeAsString();
  return {
      encode_steps({{datagram, make_authentic_datagram()}}),
      encode_steps({{acknowledgement, {encoded.begin(), encoded.end()}}}),
      encode_steps({{authority_notice, Bytes(notice_payload.begin(), notice_payload.end())},
                    {update, encode_update({{owner, 0}, 1, 1, 1, 0}, {ipv4_record, ipv6_record})},
                    {update, encode_update({{owner, 0}, 1, 2, 3, 2}, {ipv4_record})},
                    {seal}})};
}

void run_input(ByteSpan input) {
  Channel receiver;
  LedgerWitness witness(300ms, TimePoint{});
  std::optional<std::uint32_t> sealed_entry_count;
  proto::Claim claim;
  *claim.mutable_source() = to_proto(WorkerId{owner, 0});
  claim.set_tenure(1);
  claim.set_claimant(2);
  proto::WitnessSet set;
  set.set_generation(1);
  *set.add_witnesses()->mutable_incarnation() = to_proto(incarnation);
  ClaimTally tally({set});
  for (Step& step : decode_steps(input)) {
    switch (step.selector % selector_count) {
      case datagram:
        check_datagram(receiver.channel, step.payload);
        break;
      case acknowledgement:
        check_acknowledgement(step.payload);
        break;
      case update:
        std::ignore = witness.handle_update(
            {NodeMessageKind::ledger_update, {incarnation}, step.payload}, TimePoint{});
        witness.send_acknowledgements(receiver.channel);
        break;
      case authority_notice:
        std::ignore =
            witness.handle_notice({NodeMessageKind::ledger_authority, {incarnation}, step.payload});
        break;
      case claim_response:
        if (proto::ClaimResponse part;
            part.ParseFromString(copy_to_string(step.payload)) && has_valid_addresses(part)) {
          tally.add_response(incarnation, part);
          std::ignore = tally.find_result();
        }
        break;
      default:
        const proto::ClaimResponse response = witness.handle_claim(claim).at(0);
        tally.add_response(incarnation, response);
        const std::uint32_t entry_count = response.entry_count();
        IPSECGW_CHECK(entry_count == sealed_entry_count.value_or(entry_count),
                      "a sealed ledger changed to entry_count={}", entry_count);
        sealed_entry_count = entry_count;
    }
  }
}

}  // namespace ipsecgw::fuzz
