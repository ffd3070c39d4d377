// What a worker tells the shards about its tunnels.
#pragma once

#include "data_plane/node/tunnel_table.h"
#include "proto/transfer.pb.h"

namespace ipsecgw {

struct StatusBatch {
  std::vector<proto::TunnelStatus> answers;  // For the sender of the shard's latest command.
  std::vector<proto::TunnelStatus> alerts;   // For every controller, as the shard may have moved.
  std::vector<proto::RecordResponse> record_responses;

  [[nodiscard]] bool is_empty() const {
    return answers.empty() && alerts.empty() && record_responses.empty();
  }
};

class TunnelReporter {
 public:
  // tunnels must outlive this object. keepalives and mtu_prober share its scan.
  TunnelReporter(const WorkerId& worker, TunnelTable& tunnels, KeepaliveSender keepalives,
                 PathMtuProber mtu_prober)
      : worker_(worker), tunnels_(tunnels), keepalives_(keepalives), mtu_prober_(mtu_prober) {}

  // Does nothing while an active tunnel commits a new SA set, because that ends with a report.
  void report_tunnel(const HostedTunnel& tunnel);
  void report_discard(TunnelIndex index, Epoch epoch);
  void report_record(const proto::RecordRequest& request);

  // Examines a bounded number of tunnels, so that the packet path only has to set flags.
  void scan_tunnels(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const { return scan_time_; }

  [[nodiscard]] StatusBatch take_statuses() { return std::exchange(batch_, {}); }

 private:
  [[nodiscard]] proto::TunnelStatus make_status(TunnelIndex index, Epoch epoch,
                                                proto::TunnelPhase phase) const;
  [[nodiscard]] proto::TunnelStatus make_status(const HostedTunnel& tunnel) const;
  void scan_tunnel(HostedTunnel& tunnel);

  WorkerId worker_;
  TunnelTable& tunnels_;
  KeepaliveSender keepalives_;
  PathMtuProber mtu_prober_;
  StatusBatch batch_;
  TimePoint scan_time_;
  TunnelIndex last_scanned_index_ = 0;
};

}  // namespace ipsecgw
