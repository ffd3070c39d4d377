#include "data_plane/node/standby_copies.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_reports_per_cycle = 128;
// It bounds the controllers' work for each status, whatever the number of tunnels.
constexpr std::size_t max_copies_per_report = 8;

}  // namespace

void StandbyCopies::apply_command(const proto::AcquireCommand& command, SharedRoutes routes) {
  if (!command.has_sa_set() && find_copy(command) == nullptr) return;
  const bool is_update = command.has_sa_set() && find_copy(command) != nullptr;
  WorkerCommands::Acquire& copy = copies_[command.tunnel_index()];
  WorkerCommands::Acquire other{command, std::move(routes)};
  if (std::pair(command.epoch(), command.spec().revision()) >=
      std::pair(copy.command.epoch(), copy.command.spec().revision())) {
    std::swap(copy, other);
  }
  if (is_update) merge_sa_sets(other.command, copy.command);
  if (!copy.command.has_sa_set()) copies_.erase(command.tunnel_index());
}

std::vector<WorkerCommands::Acquire> StandbyCopies::take_copies(const OwnerId& owner) {
  std::vector<WorkerCommands::Acquire> copies;
  for (auto position = copies_.begin(); position != copies_.end();) {
    const auto& predecessors = position->second.command.predecessors();
    if (predecessors.empty() || to_owner_id(predecessors[0].worker().owner()) != owner) {
      ++position;
      continue;
    }
    copies.push_back(std::move(position->second));
    position = copies_.erase(position);
  }
  return copies;
}

void StandbyCopies::add_sa_sets(proto::AcquireCommand& command) const {
  if (const proto::AcquireCommand* copy = find_copy(command)) merge_sa_sets(*copy, command);
}

proto::TunnelStatus StandbyCopies::get_status(const proto::AcquireCommand& command) const {
  proto::TunnelStatus status;
  status.set_tunnel_index(command.tunnel_index());
  status.set_epoch(command.epoch());
  *status.mutable_worker() = command.worker();
  if (const proto::AcquireCommand* copy = find_copy(command)) {
    status.set_sa_set_version(copy->sa_set().version());
    status.set_spec_revision(copy->spec().revision());
    for (const proto::SaSet& proposal : copy->proposed_sa_sets()) {
      status.add_proposed_record_ids(proposal.record_id());
    }
  }
  return status;
}

void StandbyCopies::report_next_copies(proto::TunnelStatuses& statuses) {
  auto position = copies_.upper_bound(last_reported_index_);
  for (std::size_t count = 0;
       count < max_copies_per_report && count * max_reports_per_cycle < copies_.size();
       ++count, ++position) {
    if (position == copies_.end()) position = copies_.begin();
    *statuses.add_standbys() = get_status(position->second.command);
    last_reported_index_ = position->first;
  }
}

const proto::AcquireCommand* StandbyCopies::find_copy(const proto::AcquireCommand& command) const {
  const auto position = copies_.find(command.tunnel_index());
  if (position == copies_.end()) return nullptr;
  const proto::AcquireCommand& copy = position->second.command;
  const bool is_match = copy.epoch() == command.epoch() &&
                        to_worker_id(copy.worker()) == to_worker_id(command.worker());
  return is_match ? &copy : nullptr;
}

}  // namespace ipsecgw
