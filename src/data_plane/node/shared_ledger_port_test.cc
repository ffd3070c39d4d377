#include "data_plane/node/shared_ledger_port.h"

#include <gmock/gmock.h>

#include "data_plane/packet_io/udp_sender.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

// Records the payloads of each GSO message.
struct MessageRecorder final : DatagramOutput {
  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    while (!datagrams.empty()) {
      std::vector<Bytes>& message = messages.emplace_back();
      for (const OutgoingDatagram& datagram : datagrams.first(get_gso_run_length(datagrams))) {
        message.emplace_back(datagram.payload.begin(), datagram.payload.end());
      }
      datagrams = datagrams.subspan(message.size());
    }
  }

  std::vector<std::vector<Bytes>> messages;
};

TEST(SharedLedgerPortTest, SendsEachAcknowledgementOnceBehindTheUpdateForItsEndpoint) {
  MessageRecorder socket;
  SharedLedgerPort port(socket);
  const std::array nodes{make_endpoint("10.0.0.1:1"), make_endpoint("10.0.0.2:1"),
                         make_endpoint("10.0.0.3:1")};
  const Bytes update = make_payload(500, 3);
  const std::array answers{make_payload(100, 0), make_payload(100, 1), make_payload(100, 2)};
  for (const int index : {2, 0, 1}) {
    port.get_witness_output().send_datagram(nodes.at(index), Bytes(answers.at(index)));
  }
  port.send_batch(std::array{OutgoingDatagram{.destination = nodes[0], .payload = update},
                             OutgoingDatagram{.destination = nodes[1], .payload = update}});
  port.send_batch({});
  EXPECT_EQ(socket.messages, (std::vector<std::vector<Bytes>>{
                                 {update, answers[0]}, {update, answers[1]}, {answers[2]}}));
}

}  // namespace
}  // namespace ipsecgw
