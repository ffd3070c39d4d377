// An office whose device behaves as strongSwan on Linux does.
#pragma once

#include "simulator/scripted_site.h"

namespace ipsecgw::simulator {

// The device follows LinuxPolicies, ends a child at 1.1 lifetimes whatever its rekey does, and
// gives up a request after 165 s. It reconnects, and reopens each child that the gateway deletes.
class LinuxOffice {
 public:
  // As ScriptedSite's constructor. The device connects by itself.
  LinuxOffice(Cluster& cluster, const proto::TunnelRecord& tunnel, Duration child_lifetime);

  // Each acts as the device's administrator would.
  void load_prefixes(std::vector<IpPrefix> office_prefixes, std::vector<IpPrefix> cloud_prefixes);
  void create_child();
  void delete_child(SaId child_id);
  void add_ike_sa();
  void restart_daemon(bool sends_initial_contact);

  [[nodiscard]] bool accepts_flow(const ScriptedSite::Flow& flow) const;

  ScriptedSite site;

 private:
  void run_daemon();
  void expire_children();

  Cluster& cluster_;
  std::map<SaId, TimePoint> creation_times_;
  Timer timer_;
};

}  // namespace ipsecgw::simulator
