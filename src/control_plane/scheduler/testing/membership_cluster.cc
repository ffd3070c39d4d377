#include "control_plane/scheduler/testing/membership_cluster.h"

#include "control_plane/membership/node_records.h"
#include "shared/common/liveness_timings.h"
#include "shared/common/log.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

MembershipCluster::MembershipCluster() {
  set_log_level(LogLevel::error);
  controller.transport->set_message_handler([this](const Member& sender, const auto& message) {
    if (membership_) membership_->handle_message(sender, message);
  });
  start_scheduler();
}

void MembershipCluster::start_scheduler() {
  membership_.reset();
  Transaction transaction;
  state.leases.add_put(transaction, scheduler_lease_index, {});
  IPSECGW_CHECK(store.apply_transaction(transaction), "the lease changed");
  loop.run_for(2ms);
  membership_ = std::make_unique<Membership>(
      controller.context, Lease{1, state.leases.get_condition(scheduler_lease_index)},
      default_failure_timeout);
}

SimulatedNode& MembershipCluster::start_node(const std::string& name,
                                             const std::string& failure_domain) {
  nodes[name] =
      std::make_unique<SimulatedNode>(loop, control_network, data_network, ++process_count_, name,
                                      failure_domain.empty() ? name : failure_domain);
  return *nodes[name];
}

MembershipCluster::Frontend& MembershipCluster::start_frontend(const std::string& name,
                                                               const std::string& failure_domain) {
  const Member member{IncarnationId::generate(controller.random), Role::frontend, name,
                      failure_domain.empty() ? name : failure_domain};
  frontends[name] = std::make_unique<Frontend>(loop);
  Frontend& frontend = *frontends[name];
  frontend.transport = control_network.create_transport(loop, member);
  proto::FrontendRecord& record = *frontend.status.mutable_frontend();
  *record.mutable_incarnation() = to_proto(member.incarnation);
  record.set_name(name);
  record.set_failure_domain(member.failure_domain);
  record.mutable_group()->set_name("default");
  frontend.timer.start_periodic(
      LivenessTimings(default_failure_timeout).heartbeat_interval, [this, &frontend] {
        frontend.status.set_sequence_number(frontend.status.sequence_number() + 1);
        proto::ControlMessage message;
        proto::FrontendStatus& status = *message.mutable_frontend_status() = frontend.status;
        for (const auto& [owner, entry] : state.nodes.get_entries()) {
          if (frontend.hears_joining_owners && entry.record.state() == proto::OWNER_STATE_JOINING &&
              std::ranges::count(status.silent_owners(), owner, to_owner_id) == 0) {
            *status.add_responsive_joining_owners() = to_proto(owner);
          }
        }
        frontend.transport->send_to_controllers(message);
      });
  return frontend;
}

bool MembershipCluster::start_pool(std::size_t node_count, std::size_t domain_count) {
  for (std::size_t index = 0; index < node_count; ++index) {
    start_node(fmt::format("node-{}", index), fmt::format("rack-{}", index % domain_count));
  }
  loop.run_for(100ms);
  return wait_until_stable();
}

bool MembershipCluster::is_stable() const {
  const auto is_running = [this](const proto::Witness& witness) {
    const auto node = nodes.find(witness.name());
    return node != nodes.end() && node->second->get_ledger().get_address().incarnation ==
                                      to_incarnation_id(witness.incarnation());
  };
  for (const auto& [name, node] : nodes) {
    if (!state.is_owner_active(node->get_owner())) return false;
    const proto::NodeRecord& record = get_record(name);
    const auto& witnesses = record.witness_set().witnesses();
    if (record.proposed_witness_set().generation() != 0 ||
        !std::all_of(witnesses.begin(), witnesses.end(), is_running)) {
      return false;
    }
  }
  const auto unsealed_count = std::ranges::count_if(
      state.nodes.get_entries(),
      [](const auto& entry) { return entry.second.record.state() <= proto::OWNER_STATE_FAILED; });
  return std::cmp_equal(unsealed_count, nodes.size());
}

bool MembershipCluster::wait_until_stable(Duration timeout) {
  const TimePoint deadline = loop.get_time() + timeout;
  while (!is_stable() && loop.get_time() < deadline) loop.run_for(10ms);
  return is_stable();
}

bool MembershipCluster::wait_for_state(const OwnerId& owner, proto::OwnerState expected_state,
                                       Duration timeout) {
  return loop.run_until(
      [&] {
        const proto::NodeRecord* record = state.nodes.find_record(owner);
        return record != nullptr && record->state() == expected_state;
      },
      timeout);
}

OwnerId MembershipCluster::place_tunnel(const std::string& name, SaId sa_count) {
  SimulatedNode& node = *nodes.at(name);
  LedgerReplicator& replicator = node.get_ledger().modify_replicator();
  for (SaId sa_id = 1; sa_id <= sa_count; ++sa_id) {
    replicator.raise_inbound_mark(replicator.open_sa_entry(test_tenure, sa_id), sa_id, {});
  }
  proto::PlacementRecord placement;
  *placement.mutable_worker()->mutable_owner() = to_proto(node.get_owner());
  Transaction transaction;
  state.placements.add_put(transaction, ++tunnel_count_, placement);
  store.apply_transaction(transaction);
  loop.run_for(10ms);
  IPSECGW_CHECK(replicator.get_committed_round() == replicator.get_required_round(),
                "node {} did not commit its entries", name);
  return node.get_owner();
}

void MembershipCluster::drain_node(const std::string& name) {
  proto::NodeSettingsRecord settings;
  settings.set_is_draining(true);
  Transaction transaction;
  state.node_settings.add_put(transaction, name, settings);
  store.apply_transaction(transaction);
}

void MembershipCluster::report_from_frontends(const OwnerId& owner) {
  for (const auto& [name, frontend] : frontends) {
    *frontend->status.add_silent_owners() = to_proto(owner);
  }
}

const proto::NodeRecord& MembershipCluster::get_record(const std::string& name) const {
  return state.nodes.get_entries().at(nodes.at(name)->get_owner()).record;
}

std::vector<std::string> MembershipCluster::get_witness_names(const std::string& name) const {
  std::vector<std::string> names;
  for (const proto::Witness& witness : get_record(name).witness_set().witnesses()) {
    names.push_back(witness.name());
  }
  return names;
}

std::vector<std::uint64_t> MembershipCluster::get_sealed_marks(const OwnerId& owner) const {
  const proto::NodeRecord& record = state.nodes.get_entries().at(owner).record;
  ClaimTally tally({record.witness_set(), record.proposed_witness_set()});
  for (const auto& [name, node] : nodes) {
    if (!node->get_ledger().is_paused()) node->get_ledger().claim_test_tenure({owner, 0}, tally);
  }
  std::vector<std::uint64_t> marks;
  const SealedTenure sealed = tally.find_result().value_or(SealedTenure{});
  for (const auto& [sa_id, entry] : sealed.entries) {
    marks.push_back(entry.inbound_mark);
  }
  return marks;
}

}  // namespace ipsecgw
