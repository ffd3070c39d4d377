#include "control_plane/scheduler/transfer_recorder.h"

#include <algorithm>

#include "control_plane/store/activated_worker.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_batch_size = 128'000;

// A copy that has fallen behind may show a failover together with the deletion of its source.
std::string get_node_name(const ClusterState& state, const OwnerId& owner) {
  const proto::NodeRecord* record = state.nodes.find_record(owner);
  return record == nullptr ? "unknown" : record->node().name();
}

}  // namespace

TransferRecorder::TransferRecorder(ControllerContext& context, Lease lease)
    : context_(context),
      lease_(std::move(lease)),
      subscription_(context.state.placements.add_listener(
          [this](TunnelIndex index, const auto* previous, const auto* current) {
            if (previous == nullptr || current == nullptr) return;
            const auto source = find_activated_worker(&previous->record);
            const auto target = find_activated_worker(&current->record);
            if (source && target && source != target) {
              record_transfer(index, source->owner, target->owner);
            }
          })),
      timer_(context.loop) {
  const auto& stored_groups = context.state.transfer_groups.get_entries();
  if (!stored_groups.empty()) last_group_number_ = stored_groups.rbegin()->first;
}

void TransferRecorder::record_transfer(TunnelIndex index, const OwnerId& source,
                                       const OwnerId& target) {
  const ClusterState& state = context_.state;
  const TimePoint current_time = context_.loop.get_time();
  const bool is_failover = !state.is_owner_active(source);
  auto entry = std::ranges::find_if(groups_, [&](const auto& other) {
    const Group& group = other.second;
    return group.source == source && group.record.is_failover() == is_failover &&
           current_time - group.last_transfer_time <= max_group_gap &&
           group.record.tunnel_indexes_size() < max_group_tunnel_count;
  });
  if (entry == groups_.end()) {
    entry = groups_.emplace(++last_group_number_, Group{source}).first;
    entry->second.record.set_is_failover(is_failover);
    entry->second.record.set_source_node(get_node_name(state, source));
  }
  entry->second.last_transfer_time = current_time;
  proto::TransferGroupRecord& record = entry->second.record;
  const std::string target_name = get_node_name(state, target);
  if (std::count(record.target_nodes().begin(), record.target_nodes().end(), target_name) == 0) {
    record.add_target_nodes(target_name);
  }
  record.add_tunnel_indexes(index);
  record.set_unix_milliseconds(context_.loop.get_wall_time().time_since_epoch() / 1ms);
  schedule_write();
}

void TransferRecorder::schedule_write() {
  if (!timer_.is_pending()) timer_.start_once(write_delay, [this] { write_groups(); });
}

// The next call repeats each write that the state does not show.
void TransferRecorder::write_groups() {
  const auto& table = context_.state.transfer_groups;
  const auto is_expired = [this](std::uint32_t number) {
    return number + max_group_count <= last_group_number_;
  };
  const auto is_stored = [&](std::uint32_t number, const Group& group) {
    const proto::TransferGroupRecord* stored = table.find_record(number);
    return stored != nullptr && stored->tunnel_indexes_size() == group.record.tunnel_indexes_size();
  };
  std::erase_if(groups_, [&](const auto& entry) {
    return is_expired(entry.first) ||
           (is_stored(entry.first, entry.second) &&
            context_.loop.get_time() - entry.second.last_transfer_time > max_group_gap);
  });
  Transaction transaction = lease_.create_transaction();
  const auto has_space = [&] {
    return transaction.conditions.size() < Transaction::max_operation_count &&
           get_byte_count(transaction) < max_batch_size;
  };
  for (const auto& [number, entry] : table.get_entries()) {
    if (is_expired(number) && has_space()) table.add_delete(transaction, number);
  }
  for (const auto& [number, group] : groups_) {
    if (!is_stored(number, group) && has_space()) table.add_put(transaction, number, group.record);
  }
  if (!groups_.empty()) schedule_write();
  if (transaction.writes.empty()) return;
  context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
}

}  // namespace ipsecgw
