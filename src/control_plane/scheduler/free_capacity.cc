#include "control_plane/scheduler/free_capacity.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <set>

#include "control_plane/placement/tenant_quota.h"
#include "control_plane/scheduler/admission.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

void add_reserve_shortages(const NodePool& pool, proto::FreeCapacityRecord& record) {
  for (const Expected<void>& status :
       {check_failure_reserve(pool), check_shared_commitments(pool, /*restartable_count=*/0)}) {
    if (!status) record.add_reserve_shortages(status.error().message);
  }
  for (const auto& [name, group] : pool.get_frontend_groups().get_groups()) {
    // A withdrawn or absent front end is a reason of its own.
    if (group.get_frontend_count() == 0 || group.holds_commitments_if_all_active()) continue;
    record.add_reserve_shortages(fmt::format(
        "front-end group '{}' lacks the capacity for its commitments and failure reserve", name));
  }
}

// Omits each capacity that has room for the default quota and for as much headroom.
proto::FreeCapacityRecord describe_free_capacity(const NodePool& pool) {
  proto::FreeCapacityRecord record;
  if (pool.get_nodes().empty()) return record;
  add_reserve_shortages(pool, record);
  const Rate max_rate = default_quotas.committed + default_quotas.committed;
  const PoolNode& node = pool.get_nodes().front();
  if (const double worker_count = count_free_workers(pool);
      !max_rate.fits_within(node.total.get_capacity(), worker_count)) {
    *record.mutable_reference_node() = to_proto(node.owner);
    record.set_worker_count(worker_count);
  }
  for (const auto& [name, group] : pool.get_frontend_groups().get_groups()) {
    const double frontend_count = group.count_free_frontends();
    if (group.get_utilization(max_rate) > frontend_count) {
      (*record.mutable_frontend_counts())[name] = frontend_count;
    }
  }
  return record;
}

bool has_writable_token(const ClusterState& state, const std::string& tenant) {
  const auto& tokens = state.tokens.get_entries();
  return std::any_of(tokens.lower_bound({tenant, ""}), tokens.lower_bound({tenant + '\0', ""}),
                     [](const auto& entry) { return !entry.second.record.is_read_only(); });
}

// Returns the highest totals, up to the default quotas, that leave the tenant's headroom free.
Rate find_default_rate_quota(const ClusterState& state, const proto::TenantRecord& tenant) {
  const Rate& max_total = default_quotas.committed;
  const proto::FreeCapacityRecord* record = state.free_capacity.find_record("");
  if (record == nullptr || record->ByteSizeLong() == 0) return max_total;
  const auto visit_keys = [&](const auto& keys_by_name, const auto& visit_key) {
    std::for_each(keys_by_name.lower_bound({tenant.name(), ""}),
                  keys_by_name.lower_bound({tenant.name() + '\0', ""}),
                  [&](const auto& entry) { visit_key(entry.second); });
  };
  QuotaUsage usage;
  visit_keys(state.get_tunnels_by_name(),
             [&](TunnelIndex index) { usage.add_tunnel(*state.tunnels.find_record(index)); });
  std::set<std::string> groups;
  visit_keys(state.get_networks_by_name(),
             [&](Vni vni) { groups.insert(state.networks.find_record(vni)->frontend_group()); });
  if (groups.empty()) groups.insert("");  // Only the pool limits it.
  const auto is_admissible = [&](const Rate& total) {
    const Rate headroom =
        compute_quota_headroom(tenant, {.committed = total}, /*has_writable_token=*/true);
    return std::ranges::all_of(groups, [&](const std::string& group) {
      return fits_free_capacity(state, group, total - usage.committed + headroom);
    });
  };
  if (is_admissible(max_total)) return max_total;

  const Rate& shape = usage.committed.bits_per_second > 0 ? usage.committed : max_total;
  const auto scale_shape = [&](std::uint64_t bits_per_second) {
    const double packets_per_second = static_cast<double>(shape.packets_per_second) *
                                      static_cast<double>(bits_per_second) /
                                      static_cast<double>(shape.bits_per_second);
    return Rate{bits_per_second, std::min(static_cast<std::uint64_t>(packets_per_second),
                                          max_total.packets_per_second)};
  };
  const std::uint64_t first_refused_rate = *std::partition_point(
      boost::make_counting_iterator(std::uint64_t{1}),
      boost::make_counting_iterator(max_total.bits_per_second + 1),
      [&](std::uint64_t bits_per_second) { return is_admissible(scale_shape(bits_per_second)); });
  return scale_shape(first_refused_rate - 1);
}

}  // namespace

FreeCapacityPublisher::FreeCapacityPublisher(ControllerContext& context, Lease lease,
                                             const ReservationTable& reservations,
                                             std::function<bool()> is_loaded)
    : context_(context),
      lease_(std::move(lease)),
      pool_(reservations.get_pool()),
      is_loaded_(std::move(is_loaded)),
      timer_(context.loop) {
  // A new fallback ends the previous reason for unreadiness, so a shortage must follow it at once.
  subscription_ = context.state.assignments.add_listener(
      [this](TunnelIndex /*index*/, const auto* previous, const auto* /*current*/) {
        if (previous == nullptr || repair_timer_.is_pending()) return;
        const auto is_active = [this](const proto::WorkerId& worker) {
          return context_.state.is_owner_active(to_owner_id(worker.owner()));
        };
        if (is_active(previous->record.worker()) && is_active(previous->record.fallback())) return;
        repair_timer_.start_once(0s, [this] { write_record(); });
      });
  timer_.start_periodic(interval, [this] { write_record(); });
}

void FreeCapacityPublisher::write_record() {
  if (is_writing_ || !is_loaded_()) return;
  const auto& table = context_.state.free_capacity;
  const proto::FreeCapacityRecord record = describe_free_capacity(pool_);
  const proto::FreeCapacityRecord* stored = table.find_record("");
  if (google::protobuf::util::MessageDifferencer::Equals(
          record, stored == nullptr ? proto::FreeCapacityRecord::default_instance() : *stored)) {
    return;
  }
  Transaction transaction = lease_.create_transaction();
  table.add_put(transaction, "", record);
  is_writing_ = true;
  context_.store.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this](CommitOutcome /*outcome*/) { is_writing_ = false; }));
}

bool fits_free_capacity(const ClusterState& state, const std::string& frontend_group,
                        const Rate& rate) {
  const proto::FreeCapacityRecord* record = state.free_capacity.find_record("");
  if (record == nullptr) return true;
  const proto::NodeRecord* node = state.nodes.find_record(to_owner_id(record->reference_node()));
  if (node != nullptr &&
      !rate.fits_within(
          CapacityModel::from_node(node->node()).divide_link(node->node().workers_size()),
          record->worker_count())) {
    return false;
  }
  const auto frontend_count = record->frontend_counts().find(frontend_group);
  if (frontend_count == record->frontend_counts().end()) return true;
  return std::ranges::all_of(state.frontends.get_entries(), [&](const auto& entry) {
    const proto::FrontendRecord& frontend = entry.second.record;
    return frontend.group().name() != frontend_group ||
           CapacityModel::from_frontend(frontend).get_utilization(
               rate.bits_per_second, rate.packets_per_second) <= frontend_count->second;
  });
}

EnforcedQuotas compute_enforced_quotas(const ClusterState& state,
                                       const proto::TenantRecord& tenant) {
  EnforcedQuotas quotas;
  if (has_writable_token(state, tenant.name())) {
    const Rate rate = find_default_rate_quota(state, tenant);
    quotas = {default_quotas.tunnel_count, rate.bits_per_second, rate.packets_per_second};
  }
  if (tenant.has_max_tunnels()) quotas.tunnel_count = tenant.max_tunnels();
  if (tenant.has_max_committed_rate()) quotas.bits_per_second = tenant.max_committed_rate();
  if (tenant.has_max_committed_packet_rate()) {
    quotas.packets_per_second = tenant.max_committed_packet_rate();
  }
  return quotas;
}

}  // namespace ipsecgw
