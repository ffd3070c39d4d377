#pragma once

#include <map>

#include "data_plane/steering/steering_table.h"
#include "shared/packet/datagram.h"

namespace ipsecgw::simulator {

// Stands in for the BPF program of a direct front end. It runs the same steering function, on the
// agent's own table, and does not police.
class SteeringProgram final : public SteeringMirror {
 public:
  // link_output must outlive this object.
  SteeringProgram(const IncarnationId& frontend, DatagramOutput& link_output);

  // Sends datagram to its worker. Returns false if it is for the agent instead.
  [[nodiscard]] bool steer_datagram(const SteeringTable& table, const ReceivedDatagram& datagram,
                                    bool is_from_tenant);

  void add_worker(LinkMemberId worker, std::uint32_t /*slot*/, const Endpoint& endpoint) override {
    links_[worker].endpoint = endpoint;
  }
  void remove_worker(LinkMemberId /*worker*/) override {}
  void set_worker_kind(LinkMemberId /*worker*/,
                       std::optional<ProbeResponseKind> /*kind*/) override {}
  void set_network_entry(Vni /*vni*/, const NetworkEntry* /*entry*/) override {}
  void set_network_value(const NetworkKey& /*key*/, const NetworkValue* /*value*/) override {}
  void set_commitment(TunnelIndex /*index*/, const TunnelCommitment* /*commitment*/) override {}
  void set_limits(TunnelIndex /*index*/, const TunnelLimits* /*limits*/) override {}
  void set_target(TunnelIndex /*index*/, std::uint32_t /*target*/) override {}
  void start_fence() override {}
  bool poll_fence(TimePoint /*current_time*/) override { return true; }

 private:
  struct Link {
    Endpoint endpoint;
    std::uint32_t counter = 0U - 100;  // It wraps early in a run.
  };

  LinkMemberId local_id_;
  DatagramOutput& link_output_;
  std::map<LinkMemberId, Link> links_;
};

}  // namespace ipsecgw::simulator
