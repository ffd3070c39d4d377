#include "control_plane/scheduler/member_roster.h"

#include "control_plane/store/colocation.h"

namespace ipsecgw {
namespace {

constexpr Duration retry_delay = 1s;

}  // namespace

Change plan_awaited_nodes(const ClusterState& state, const std::set<std::string>& names) {
  Change change;
  for (const std::string& name : names) {
    if (!state.is_node_draining(name)) continue;
    proto::ExpectedMemberRecord record;
    record.set_is_awaited(true);
    for (const auto& [owner, entry] : state.nodes.get_entries()) {
      const proto::NodeDescriptor& node = entry.record.node();
      if (node.name() == name) record.set_failure_domain(node.failure_domain());
    }
    state.expected_nodes.add_put(change.transaction, name, record);
  }
  return change;
}

MemberRoster::MemberRoster(ControllerContext& context, Lease lease)
    : context_(context), lease_(std::move(lease)), timer_(context.loop) {
  const auto on_change = [this](const auto&... /*change*/) { schedule_write(0s); };
  const ClusterState& state = context.state;
  subscriptions_ = {state.nodes.add_listener(on_change),
                    state.node_settings.add_listener(on_change),
                    state.frontends.add_listener(on_change)};
  schedule_write(0s);
  confirmation_timer_.start_periodic(retry_delay, [this] { confirm_awaited_nodes(); });
}

void MemberRoster::confirm_awaited_nodes() {
  const ClusterState& state = context_.state;
  const TimePoint time = context_.loop.get_time();
  const auto previous_times = std::exchange(awaited_active_times_, {});
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    const proto::NodeDescriptor& node = entry.record.node();
    const proto::ExpectedMemberRecord* expected = state.expected_nodes.find_record(node.name());
    if (expected == nullptr || !expected->is_awaited() || !state.is_owner_active(owner)) continue;
    const auto previous = previous_times.find(owner);
    awaited_active_times_[owner] = previous == previous_times.end() ? time : previous->second;
    if (time < awaited_active_times_[owner] + min_active_time) continue;
    proto::ExpectedMemberRecord record;
    record.set_failure_domain(node.failure_domain());
    Transaction transaction = lease_.create_transaction();
    state.expected_nodes.add_put(transaction, node.name(), record);
    context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
  }
}

void MemberRoster::schedule_write(Duration delay) {
  if (!is_writing_ && !timer_.is_pending()) timer_.start_once(delay, [this] { write_changes(); });
}

// A front end can outlive its node by a moment, so it stays retired while that has no record.
void MemberRoster::update_retired_frontends() {
  const ClusterState& state = context_.state;
  std::erase_if(retired_frontends_,
                [&](const auto& id) { return state.frontends.find_entry(id) == nullptr; });
  std::set<std::pair<std::string_view, std::string_view>> active_nodes;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    if (state.is_owner_active(owner))
      active_nodes.emplace(entry.record.node().name(), entry.record.node().failure_domain());
  }
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    const std::string name = get_colocated_node_name(entry.record.name());
    if (!active_nodes.contains({name, entry.record.failure_domain()})) continue;
    const proto::NodeSettingsRecord* settings = state.node_settings.find_record(name);
    if (settings != nullptr && settings->scaling_phase() >= proto::SCALING_PHASE_DRAINING) {
      retired_frontends_.insert(incarnation);
    } else {
      retired_frontends_.erase(incarnation);
    }
  }
}

void MemberRoster::write_changes() {
  const ClusterState& state = context_.state;
  Transaction transaction = lease_.create_transaction();
  // Two processes with one name may both have a record.
  const auto may_write = [&](const auto& table, const std::string& name) {
    return transaction.conditions.size() < Transaction::max_operation_count &&
           std::ranges::count(transaction.writes, table.get_condition(name).key,
                              &StoreWrite::key) == 0;
  };
  const auto expect_member = [&](const auto& table, const auto& member) {
    if (table.find_entry(member.name()) != nullptr || !may_write(table, member.name())) return;
    proto::ExpectedMemberRecord record;
    record.set_failure_domain(member.failure_domain());
    table.add_put(transaction, member.name(), record);
  };
  update_retired_frontends();
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    const std::string& name = entry.record.name();
    if (!retired_frontends_.contains(incarnation)) {
      expect_member(state.expected_frontends, entry.record);
    } else if (state.expected_frontends.find_entry(name) != nullptr &&
               may_write(state.expected_frontends, name)) {
      state.expected_frontends.add_delete(transaction, name);
    }
  }
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    // A joining owner has no tunnels, and may stem from the last report of a stopped process.
    if (entry.record.state() == proto::OWNER_STATE_JOINING) continue;
    const proto::NodeDescriptor& node = entry.record.node();
    if (!state.is_node_draining(node.name())) expect_member(state.expected_nodes, node);
  }
  for (const auto& [name, entry] : state.expected_nodes.get_entries()) {
    const bool is_undrain_pending =
        entry.record.is_awaited() &&
        entry.mod_revision > state.node_settings.get_condition(name).mod_revision;
    if (state.is_node_draining(name) && !is_undrain_pending &&
        may_write(state.expected_nodes, name)) {
      state.expected_nodes.add_delete(transaction, name);
    }
  }
  is_writing_ = !transaction.writes.empty();
  if (!is_writing_) return;
  context_.store.commit_transaction(
      std::move(transaction), scope_.bind_callback([this](CommitOutcome outcome) {
        is_writing_ = false;
        schedule_write(outcome == CommitOutcome::committed ? Duration(0) : retry_delay);
      }));
}

}  // namespace ipsecgw
