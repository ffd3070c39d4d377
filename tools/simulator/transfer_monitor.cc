#include "simulator/transfer_monitor.h"

#include "shared/common/proto_conversion.h"
#include "shared/crypto/aes_gcm_key.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw::simulator {

std::optional<proto::TransferBatch> parse_transfer_datagram(const ReceivedDatagram& datagram) {
  // Only these datagrams both start and end at the ledger socket of a worker.
  if (std::min(datagram.source.port, datagram.destination.port) < MemoryNode::first_ledger_port)
    return std::nullopt;
  const ByteSpan payload =
      datagram.payload.subspan(NodeChannel::overhead_size - AesGcmKey::tag_size,
                               datagram.payload.size() - NodeChannel::overhead_size);
  proto::TransferBatch batch;
  const bool is_parsed = batch.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  IPSECGW_CHECK(is_parsed, "the datagram from {} is no TransferBatch", datagram.source.to_string());
  return batch;
}

TransferMonitor::TransferMonitor(Cluster& cluster) : cluster_(cluster) {
  cluster.network.add_datagram_observer(std::bind_front(&TransferMonitor::record_releases, this));
  cluster.network.add_message_observer([this](const Member& sender, const Member& /*recipient*/,
                                              const proto::ControlMessage& message) {
    if (cluster_.store.has_rolled_back()) return;
    for (const auto& command : message.tunnel_commands().acquires()) record_acquire(command);
    for (const auto& status : message.tunnel_statuses().statuses())
      check_status(sender.name, status);
  });
}

void TransferMonitor::record_releases(const ReceivedDatagram& datagram) {
  const std::optional<proto::TransferBatch> batch = parse_transfer_datagram(datagram);
  if (!batch) return;
  for (const proto::ReleaseResponse& response : batch->responses()) {
    release_times_[{to_worker_id(response.source()), response.tunnel_index()}].emplace(
        response.epoch(), cluster_.loop.get_time());
  }
}

void TransferMonitor::record_acquire(const proto::AcquireCommand& command) {
  const WorkerId target = to_worker_id(command.worker());
  const std::pair key(command.tunnel_index(), command.epoch());
  if (targets_.try_emplace(key, target).first->second != target) {
    cluster_.trace.count_event("conflicting acquires");
  }
}

void TransferMonitor::check_status(const std::string& node_name,
                                   const proto::TunnelStatus& status) {
  if (status.phase() > proto::TUNNEL_PHASE_ACTIVE) return;
  if (status.is_takeover()) cluster_.trace.count_event("standby activations");
  for (const auto& [epoch, time] :
       release_times_[{to_worker_id(status.worker()), status.tunnel_index()}]) {
    // Within one instant, the status may have been queued before the release.
    if (epoch >= status.epoch() && time < cluster_.loop.get_time()) {
      cluster_.trace.report_violation(
          "release fencing", "{} holds tunnel index {} at epoch {} after releasing it to epoch {}",
          node_name, status.tunnel_index(), status.epoch(), epoch);
    }
  }
}

}  // namespace ipsecgw::simulator
