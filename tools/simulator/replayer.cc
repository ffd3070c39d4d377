#include "simulator/replayer.h"

#include "data_plane/esp/esp_header.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::size_t max_esp_packet_count = 64;
constexpr std::size_t max_ike_message_count = 6;

}  // namespace

Replayer::Replayer(Cluster& cluster) : cluster_(cluster) {
  cluster.edge.add_observer(std::bind_front(&Replayer::capture_datagram, this));
  const ClusterState& state = cluster.store.get_state();
  placement_subscription_ = state.placements.add_listener(
      [this, &state](TunnelIndex index, const auto* /*previous*/, const auto* current) {
        const proto::SessionRecord* session = state.sessions.find_record(index);
        if (current == nullptr || !current->record.is_active() || session == nullptr) return;
        send_esp_packets(captures_[to_endpoint(session->peer()).address]);
      });
}

void Replayer::replay_esp_packets() {
  for (const auto& [address, capture] : captures_) send_esp_packets(capture);
}

void Replayer::replay_ike_messages() {
  for (const auto& [address, capture] : captures_) {
    for (const EdgeDatagram& message : capture.ike_messages)
      cluster_.edge.send_burst(external_address, {message});
    cluster_.trace.count_event("replayed IKE messages", capture.ike_messages.size());
  }
}

void Replayer::capture_datagram(const EdgeDatagram& datagram) {
  if (datagram.is_replay || datagram.destination != cluster_.edge.get_gateway().nat_t) return;
  const std::optional<esp::Header> header = esp::parse_header(datagram.payload);
  const bool is_esp = header && header->spi != 0;
  Capture& capture = captures_[datagram.source.address];
  std::deque<EdgeDatagram>& datagrams = is_esp ? capture.esp_packets : capture.ike_messages;
  datagrams.emplace_back(datagram).is_replay = true;
  if (datagrams.size() > (is_esp ? max_esp_packet_count : max_ike_message_count))
    datagrams.pop_front();
}

void Replayer::send_esp_packets(const Capture& capture) {
  if (capture.esp_packets.empty()) return;
  cluster_.edge.send_burst(external_address,
                           {capture.esp_packets.begin(), capture.esp_packets.end()});
  cluster_.trace.count_event("replayed ESP packets", capture.esp_packets.size());
}

}  // namespace ipsecgw::simulator
