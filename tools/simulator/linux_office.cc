#include "simulator/linux_office.h"

namespace ipsecgw::simulator {

LinuxOffice::LinuxOffice(Cluster& cluster, const proto::TunnelRecord& tunnel,
                         Duration child_lifetime)
    : site(cluster, tunnel), cluster_(cluster), timer_(cluster.loop) {
  site.has_linux_policies = true;
  ike::Policy& policy = site.device.policy;
  policy.esp.groups = {ike::DhGroup::none};
  policy.child_lifetime = child_lifetime;
  policy.liveness_interval = 30s;
  policy.retransmission_timeout = 4s;
  policy.set_request_timeout(165s);
  policy.inbound_linger_time = 1s;
  timer_.start_periodic(100ms, [this] { run_daemon(); });
}

void LinuxOffice::load_prefixes(std::vector<IpPrefix> office_prefixes,
                                std::vector<IpPrefix> cloud_prefixes) {
  site.device.policy.local_prefixes = std::move(office_prefixes);
  site.device.policy.remote_prefixes = std::move(cloud_prefixes);
  site.run_step(&ike::Session::apply_policy);
}

void LinuxOffice::create_child() {
  site.run_command([](ike::SessionHost& device) { device.start_child_creation(); });
}

void LinuxOffice::delete_child(SaId child_id) {
  site.run_command([=](ike::SessionHost& device) { device.start_child_deletion(child_id); });
}

void LinuxOffice::add_ike_sa() {
  if (!site.device.session.is_connecting()) site.start_handshake();
}

void LinuxOffice::restart_daemon(bool sends_initial_contact) {
  site.device.session = {};
  site.device.policy.sends_initial_contact = sends_initial_contact;
  site.start_handshake();
}

bool LinuxOffice::accepts_flow(const ScriptedSite::Flow& flow) const {
  const auto has_address = [](const std::vector<IpPrefix>& prefixes, const IpAddress& address) {
    return std::ranges::any_of(prefixes,
                               [&](const IpPrefix& prefix) { return prefix.contains(address); });
  };
  return has_address(site.device.policy.local_prefixes, flow.office_host) &&
         has_address(site.device.policy.remote_prefixes, flow.cloud_host);
}

void LinuxOffice::run_daemon() {
  if (site.device.session.needs_handshake()) return site.start_handshake();
  expire_children();
  for (const ike::Event& event : std::exchange(site.device.events, {})) {
    cluster_.trace.print_event("device: {} by the {}: {}", to_string(event.kind),
                               event.initiator == ike::Side::local ? "device" : "gateway",
                               event.reason);
    if (event.kind == ike::EventKind::child_deleted && event.reason == "the peer deleted it")
      create_child();
  }
}

void LinuxOffice::expire_children() {
  const TimePoint current_time = cluster_.loop.get_time();
  const Duration hard_lifetime = *site.device.policy.child_lifetime * 11 / 10;
  for (const proto::ChildSaParameters& child : site.device.session.get_children()) {
    const TimePoint creation_time =
        creation_times_.try_emplace(child.sa_id(), current_time).first->second;
    const bool is_deleted = child.outbound_rank() == 0;
    if (is_deleted || current_time < creation_time + hard_lifetime ||
        !site.expired_child_ids.insert(child.sa_id()).second) {
      continue;
    }
    cluster_.trace.print_event("device: child {:#x} expires", child.inbound_spi());
    cluster_.trace.count_event("prefix runs: expired children");
    delete_child(child.sa_id());
  }
}

}  // namespace ipsecgw::simulator
