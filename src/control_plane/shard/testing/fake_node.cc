#include "control_plane/shard/testing/fake_node.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

void CommandChecker::check_command(const proto::AcquireCommand& command) {
  for (const proto::ChildSa& child : command.sa_set().child_sas()) {
    const std::pair identity{child.parameters().sa_id(), child.parameters().origin().lineage()};
    const auto known =
        identities_by_key_.emplace(child.parameters().outbound_key(), identity).first;
    IPSECGW_CHECK(known->second == identity, "one key has two SA IDs or lineages");
    IPSECGW_CHECK(child.first_epoch() <= command.epoch(), "epoch {} gets an SA of epoch {}",
                  command.epoch(), child.first_epoch());
  }
}

void CommandChecker::check_commit(const proto::SaSet& parent, const proto::SaSet& sa_set) {
  for (const proto::ChildSa& child : sa_set.child_sas()) {
    const SaId sa_id = child.parameters().sa_id();
    const bool is_kept = absl::c_any_of(parent.child_sas(), [&](const proto::ChildSa& other) {
      return other.parameters().sa_id() == sa_id;
    });
    const bool is_new = committed_sa_ids_.insert(sa_id).second;
    IPSECGW_CHECK(is_new || is_kept, "version {} restores an SA", sa_set.version());
  }
}

FakeNode::FakeNode(EventLoop& loop, std::unique_ptr<Transport> transport, CommandChecker& checker,
                   NodeFinder find_node)
    : transport_(std::move(transport)),
      checker_(checker),
      find_node_(std::move(find_node)),
      repeat_timer_(loop) {
  transport_->set_message_handler([this](const Member& sender, const auto& message) {
    if (!is_paused) handle_commands(sender, message.tunnel_commands());
  });
  repeat_timer_.start_periodic(1s, [this] {
    for (const auto& [index, tunnel] : tunnels) {
      const proto::TunnelStatus status = get_status(index);
      if (tunnel.phase == proto::TUNNEL_PHASE_RELEASED || !status.expiring_sa_ids().empty()) {
        broadcast_status(status);
      }
    }
  });
}

proto::TunnelStatus FakeNode::get_status(TunnelIndex index) const {
  const auto& [command, phase, fence, missing_record_id] = tunnels.at(index);
  proto::TunnelStatus status;
  status.set_tunnel_index(index);
  status.set_epoch(phase == proto::TUNNEL_PHASE_DISCARDED ? fence : command.epoch());
  *status.mutable_worker() = command.worker();
  status.set_phase(phase);
  status.set_tunnel_uid(command.spec().tunnel_uid());
  if (phase == proto::TUNNEL_PHASE_RELEASED) status.set_fence(fence);
  status.set_lineage(command.lineage());
  status.set_sa_set_version(command.sa_set().version());
  if (phase == proto::TUNNEL_PHASE_ACTIVE) status.set_record_id(command.sa_set().record_id());
  status.set_missing_record_id(missing_record_id);
  status.set_spec_revision(command.spec().revision());
  for (const proto::ChildSa& child : command.sa_set().child_sas()) {
    if (child.parameters().sa_id() == expiring_sa_id) status.add_expiring_sa_ids(expiring_sa_id);
  }
  return status;
}

void FakeNode::broadcast_status(const proto::TunnelStatus& status) {
  proto::ControlMessage message;
  *message.mutable_tunnel_statuses()->add_statuses() = status;
  transport_->send_to_controllers(message);
}

void FakeNode::broadcast_inventory(const OwnerId& owner) {
  proto::ControlMessage message;
  proto::NodeInventory& inventory = *message.mutable_tunnel_statuses()->mutable_inventory();
  *inventory.mutable_owner() = to_proto(owner);
  for (const auto& [index, tunnel] : tunnels) {
    if (tunnel.phase <= proto::TUNNEL_PHASE_ACTIVE) *inventory.add_tenures() = get_status(index);
  }
  transport_->send_to_controllers(message);
}

void FakeNode::broadcast_digest(const OwnerId& owner) {
  proto::ControlMessage message;
  proto::NodeStatus& status = *message.mutable_node_status();
  *status.mutable_owner() = to_proto(owner);
  for (const auto& [index, tunnel] : tunnels) {
    if (tunnel.phase > proto::TUNNEL_PHASE_ACTIVE) continue;
    status.set_tenure_digest(
        status.tenure_digest() ^
        make_tenure_id(to_worker_id(tunnel.command.worker()), index, tunnel.command.epoch()));
  }
  transport_->send_to_controllers(message);
}

void FakeNode::handle_commands(const Member& sender, const proto::TunnelCommands& commands) {
  received_messages.push_back(commands);
  proto::ControlMessage response;
  proto::TunnelStatuses& statuses = *response.mutable_tunnel_statuses();
  for (const proto::AcquireCommand& command : commands.acquires()) {
    checker_.check_command(command);
    apply_acquire(command);
    if (tunnels[command.tunnel_index()].fence == 0) continue;
    *statuses.add_statuses() = get_status(command.tunnel_index());
  }
  for (const proto::AcquireCommand& command : commands.standbys()) {
    for (const proto::SaSet& proposal : command.proposed_sa_sets()) {
      statuses.add_standbys()->set_tunnel_index(command.tunnel_index());
      statuses.mutable_standbys()->rbegin()->add_proposed_record_ids(proposal.record_id());
    }
  }
  for (const proto::RecordRequest& request : commands.record_requests()) {
    proto::RecordResponse& answer = *statuses.add_record_responses();
    *answer.mutable_request() = request;
    const proto::SaSet& sa_set = tunnels[request.tunnel_index()].command.sa_set();
    if (sa_set.record_id() == request.record_id()) {
      answer.set_encrypted_record(sa_set.encrypted_record());
    }
  }
  for (const proto::DiscardCommand& command : commands.discards()) {
    Tunnel& tunnel = tunnels[command.tunnel_index()];
    if (tunnel.command.epoch() < command.epoch()) {
      tunnel = {.fence = std::max(tunnel.fence, command.epoch())};
      *tunnel.command.mutable_worker() = command.worker();
    }
    *statuses.add_statuses() = get_status(command.tunnel_index());
  }
  transport_->send_message(sender.incarnation, std::move(response));
}

void FakeNode::apply_acquire(const proto::AcquireCommand& command) {
  Tunnel& tunnel = tunnels[command.tunnel_index()];
  if (command.epoch() > tunnel.fence && command.spec().has_network()) {
    tunnel = {command, proto::TUNNEL_PHASE_ACQUIRING, command.epoch()};
  }
  if (command.epoch() != tunnel.fence || tunnel.phase > proto::TUNNEL_PHASE_ACTIVE) return;
  const proto::SaSet& sa_set = command.sa_set();
  const bool is_newer = sa_set.version() > tunnel.command.sa_set().version();
  if (tunnel.phase == proto::TUNNEL_PHASE_ACQUIRING) {
    if (is_newer || (sa_set.record_id() != 0 && sa_set.record_id() == tunnel.missing_record_id)) {
      *tunnel.command.mutable_sa_set() = sa_set;
    }
  } else if (is_newer && sa_set.parent_record_id() == tunnel.command.sa_set().record_id()) {
    checker_.check_commit(tunnel.command.sa_set(), sa_set);
    *tunnel.command.mutable_sa_set() = sa_set;
  }
  if (command.spec().revision() > tunnel.command.spec().revision()) {
    *tunnel.command.mutable_spec() = command.spec();
  }
  if (tunnel.phase != proto::TUNNEL_PHASE_ACTIVE) tunnel.command.set_lineage(command.lineage());
  *tunnel.command.mutable_predecessors() = command.predecessors();
  if (tunnel.phase == proto::TUNNEL_PHASE_ACQUIRING &&
      absl::c_all_of(command.predecessors(),
                     [&](const auto& source) { return collect_counters(command, source); })) {
    const std::uint64_t record_id = find_named_record(command);
    const bool is_missing =
        record_id != tunnel.command.sa_set().record_id() && record_id != command.lost_record_id();
    tunnel.missing_record_id = is_missing ? record_id : 0;
    if (tunnel.missing_record_id == 0) tunnel.phase = proto::TUNNEL_PHASE_ACTIVE;
    if (tunnel.phase == proto::TUNNEL_PHASE_ACTIVE && has_lost_counters(command)) {
      tunnel.command.set_lineage(
          make_tenure_id(to_worker_id(command.worker()), command.tunnel_index(), command.epoch()));
    }
  }
  if (tunnel.phase == proto::TUNNEL_PHASE_ACTIVE) {
    ledger_[{command.tunnel_index(), command.epoch()}] = tunnel.command.sa_set().record_id();
  }
  if (tunnel.phase != proto::TUNNEL_PHASE_ACTIVE) return;
  for (const proto::ChildSa& child : tunnel.command.sa_set().child_sas()) {
    if (child.parameters().origin().lineage() != tunnel.command.lineage()) continue;
    activation_epochs.emplace(child.parameters().inbound_spi(), command.epoch());
  }
}

// Whether a predecessor is lost, and no later one has been active.
bool FakeNode::has_lost_counters(const proto::AcquireCommand& command) const {
  bool is_lost = false;
  for (const proto::CounterSource& source : command.predecessors()) {
    is_lost = source.is_lost() ||
              (is_lost && !find_node_(to_owner_id(source.worker().owner()))
                               .ledger_.contains({command.tunnel_index(), source.epoch()}));
  }
  return is_lost;
}

std::uint64_t FakeNode::find_named_record(const proto::AcquireCommand& command) const {
  std::uint64_t record_id = 0;
  for (const proto::CounterSource& source : command.predecessors()) {
    if (source.is_lost()) return 0;
    const auto& ledger = find_node_(to_owner_id(source.worker().owner())).ledger_;
    const auto entry = ledger.find({command.tunnel_index(), source.epoch()});
    if (entry != ledger.end()) record_id = entry->second;
  }
  return record_id;
}

bool FakeNode::collect_counters(const proto::AcquireCommand& command,
                                const proto::CounterSource& source) {
  if (!source.has_live())
    return source.is_lost() || !find_node_(to_owner_id(source.worker().owner())).is_seal_delayed;
  if (to_worker_id(source.worker()) == to_worker_id(command.worker())) return true;
  FakeNode& predecessor = find_node_(to_owner_id(source.worker().owner()));
  if (predecessor.is_paused) return false;
  Tunnel& tunnel = predecessor.tunnels[command.tunnel_index()];
  if (tunnel.fence > command.epoch()) return false;
  tunnel.fence = command.epoch();
  tunnel.phase = std::max(tunnel.phase, proto::TUNNEL_PHASE_RELEASED);
  return true;
}

}  // namespace ipsecgw
