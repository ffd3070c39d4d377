// Sequences of link segments: records are in bounds, and a repeated segment yields none.
#include "data_plane/packet_io/link/link_port.h"
#include "fuzz/fuzz_target.h"
#include "shared/packet/testing/recording_output.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {
namespace {

constexpr LinkMemberId sender_id{1};
constexpr LinkMemberId receiver_id{2};

struct LinkEnd {
  LinkEnd(LinkMemberId local_id, LinkMemberId remote_id)
      : port(local_id, min_link_mtu, output, drops) {
    port.add_member(remote_id, endpoint);
  }

  const Endpoint endpoint = make_endpoint("10.0.0.1:1");
  RecordingOutput output;
  DropCounters drops;
  LinkPort port;
};

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  for (const std::size_t payload_size : {std::size_t{8}, min_link_mtu}) {
    for (const LinkRecordType type : {LinkRecordType::esp_packet, LinkRecordType::tenant_packet}) {
      LinkEnd sender(sender_id, receiver_id);
      sender.port.write_record(receiver_id, {.type = type, .endpoint = sender.endpoint},
                               Bytes(payload_size));
      sender.port.write_record(receiver_id, {.type = LinkRecordType::end_marker, .epoch = 3});
      sender.port.write_record(receiver_id, {.type = LinkRecordType::probe_request});
      sender.port.flush_segments();
      std::vector<Step> steps;
      for (const auto& datagram : sender.output.take_datagrams()) {
        steps.push_back({.payload = datagram.payload});
      }
      seeds.push_back(encode_steps(steps));
    }
  }
  return seeds;
}

void run_input(ByteSpan input) {
  LinkEnd receiver(receiver_id, sender_id);
  for (Step& step : decode_steps(input)) {
    const ReceivedDatagram segment{.source = receiver.endpoint, .payload = step.payload};
    for (const ReceivedRecord& record : receiver.port.read_segments({&segment, 1})) {
      IPSECGW_CHECK(record.payload.size() <= max_link_payload_size, "payload of {} bytes",
                    record.payload.size());
      // Reads every byte, so that ASan checks the bounds.
      std::ignore = copy_to_string(record.payload);
    }
    const std::size_t record_count = receiver.port.read_segments({&segment, 1}).size();
    IPSECGW_CHECK(record_count == 0, "a duplicate segment yields {} records", record_count);
  }
}

}  // namespace ipsecgw::fuzz
