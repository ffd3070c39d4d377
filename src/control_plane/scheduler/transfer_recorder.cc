#include "control_plane/scheduler/transfer_recorder.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Limits of one transaction. Its last group may exceed the first.
constexpr int max_batch_transfer_count = 12'000;
constexpr std::size_t max_batch_group_count = Transaction::max_operation_count / 2;

// A copy that has fallen behind may show a failover together with the deletion of its source.
std::string get_node_name(const ClusterState& state, const proto::WorkerId& worker) {
  const proto::NodeRecord* record = state.nodes.find_record(to_owner_id(worker.owner()));
  return record == nullptr ? "unknown" : record->node().name();
}

}  // namespace

TransferRecorder::TransferRecorder(ControllerContext& context)
    : context_(context),
      group_subscription_(context.state.transfer_groups.watch_entries(
          [this](std::uint32_t /*number*/, const auto* /*previous*/, const auto* current) {
            if (current == nullptr) return;
            const proto::TransferGroupRecord& group = current->record;
            const int count = std::min(group.epochs_size(), group.tunnel_indexes_size());
            for (int index = 0; index < count; ++index) {
              Epoch& epoch = stored_epochs_[group.tunnel_indexes(index)];
              epoch = std::max(epoch, group.epochs(index));
            }
          })),
      placement_subscription_(context.state.placements.add_listener(
          [this](TunnelIndex index, const auto* previous, const auto* current) {
            if (current != nullptr && (previous == nullptr || !previous->record.is_active() ||
                                       previous->record.epoch() != current->record.epoch())) {
              record_transfer(index, current->record);
            }
          })) {
  load_unstored_transfers();
}

void TransferRecorder::load_unstored_transfers() {
  const auto& groups = context_.state.transfer_groups.get_entries();
  // Once groups have expired, a transfer that precedes the newest group may have been in them.
  std::int64_t min_unix_milliseconds = 0;
  if (get_last_group_number({}) > max_group_count) {
    for (const auto& [number, group] : groups) {
      min_unix_milliseconds = std::max(min_unix_milliseconds, group.record.unix_milliseconds() + 1);
    }
  }
  for (const auto& [index, placement] : context_.state.placements.get_entries()) {
    if (placement.record.activation_unix_milliseconds() >= min_unix_milliseconds) {
      record_transfer(index, placement.record);
    }
  }
  std::ranges::stable_sort(unstored_transfers_, {}, &Transfer::unix_milliseconds);
}

void TransferRecorder::record_transfer(TunnelIndex index, const proto::PlacementRecord& placement) {
  if (!placement.is_active() || !placement.has_previous_worker() ||
      to_worker_id(placement.previous_worker()) == to_worker_id(placement.worker()) ||
      is_stored(index, placement.epoch())) {
    return;
  }
  // The history could not hold more.
  if (unstored_transfers_.size() == std::size_t{max_group_count} * max_group_tunnel_count) {
    unstored_transfers_.pop_front();
  }
  unstored_transfers_.push_back(
      {.index = index,
       .is_failover = placement.is_failover(),
       .epoch = placement.epoch(),
       .unix_milliseconds = placement.activation_unix_milliseconds(),
       .source_node = get_node_name(context_.state, placement.previous_worker()),
       .target_node = get_node_name(context_.state, placement.worker())});
  schedule_write();
}

bool TransferRecorder::is_stored(TunnelIndex index, Epoch epoch) const {
  const auto entry = stored_epochs_.find(index);
  return entry != stored_epochs_.end() && entry->second >= epoch;
}

std::uint32_t TransferRecorder::get_last_group_number(const Groups& changed_groups) const {
  const auto& stored_groups = context_.state.transfer_groups.get_entries();
  return std::max(stored_groups.empty() ? 0 : stored_groups.rbegin()->first,
                  changed_groups.empty() ? 0 : changed_groups.rbegin()->first);
}

proto::TransferGroupRecord& TransferRecorder::select_group(const Transfer& transfer,
                                                           Groups& changed_groups) const {
  const auto can_extend = [&](const proto::TransferGroupRecord& group) {
    return group.source_node() == transfer.source_node &&
           group.is_failover() == transfer.is_failover &&
           std::abs(transfer.unix_milliseconds - group.unix_milliseconds()) <=
               max_group_gap / 1ms &&
           group.tunnel_indexes_size() < max_group_tunnel_count;
  };
  for (auto& [number, group] : changed_groups) {
    if (can_extend(group)) return group;
  }
  for (const auto& [number, group] : context_.state.transfer_groups.get_entries()) {
    if (!changed_groups.contains(number) && can_extend(group.record)) {
      return changed_groups[number] = group.record;
    }
  }
  proto::TransferGroupRecord& group = changed_groups[get_last_group_number(changed_groups) + 1];
  group.set_is_failover(transfer.is_failover);
  group.set_source_node(transfer.source_node);
  return group;
}

void TransferRecorder::schedule_write() {
  if (!timer_.is_pending()) timer_.start_once(write_delay, [this] { write_groups(); });
}

// Until the state shows a write, the next call repeats its first group, so only one can commit.
void TransferRecorder::write_groups() {
  std::erase_if(unstored_transfers_, [this](const Transfer& transfer) {
    return is_stored(transfer.index, transfer.epoch);
  });
  if (!unstored_transfers_.empty()) schedule_write();
  if (!lease_ || !context_.is_store_reachable) return;

  Groups changed_groups;
  int transfer_count = 0;
  for (const Transfer& transfer : unstored_transfers_) {
    const std::size_t previous_group_count = changed_groups.size();
    proto::TransferGroupRecord& group = select_group(transfer, changed_groups);
    if (!absl::c_linear_search(group.target_nodes(), transfer.target_node)) {
      group.add_target_nodes(transfer.target_node);
    }
    group.add_tunnel_indexes(transfer.index);
    group.add_epochs(transfer.epoch);
    group.set_unix_milliseconds(std::max(group.unix_milliseconds(), transfer.unix_milliseconds));
    transfer_count +=
        changed_groups.size() > previous_group_count ? group.tunnel_indexes_size() : 1;
    if (transfer_count >= max_batch_transfer_count ||
        changed_groups.size() + 1 == max_batch_group_count) {
      break;
    }
  }
  if (changed_groups.empty()) return;

  const auto& table = context_.state.transfer_groups;
  Transaction transaction = lease_->create_transaction();
  for (const auto& [number, group] : changed_groups) table.add_put(transaction, number, group);
  const std::uint32_t last_number = get_last_group_number(changed_groups);
  for (const auto& [number, group] : table.get_entries()) {
    if (number + max_group_count <= last_number && !changed_groups.contains(number) &&
        transaction.conditions.size() < Transaction::max_operation_count) {
      table.add_delete(transaction, number);
    }
  }
  context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
}

}  // namespace ipsecgw
