#include "control_plane/scheduler/open_usage.h"

#include "control_plane/store/tunnel_names.h"
#include "control_plane/store/usage_log.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// Closes a batch even while a node with a wrong clock or a backlog keeps its hour open.
constexpr Duration max_batch_age = 70min;

std::uint64_t get_generation(const ClusterState& state) {
  const proto::ClusterRecord* cluster = state.cluster.find_record("");
  return cluster == nullptr ? 0 : cluster->generation();
}

}  // namespace

OpenUsage::OpenUsage(const ControllerContext& context, std::uint32_t chunk_key)
    : context_(context), chunk_key_(chunk_key) {
  const proto::TrafficRecord* record = context.state.traffic.find_record(chunk_key);
  if (record == nullptr) return;
  closing_count_ = record->closing_count();
  for (const proto::UsageBatch& stored_batch : record->open_usage()) {
    Expected<proto::UsageRows> rows = decompress_usage_rows(stored_batch);
    if (!rows) {
      log_error("omitting usage: {reason}", rows.error().message);
      continue;
    }
    Batch& batch = batches_[{stored_batch.generation(), stored_batch.unix_hour()}];
    batch = {stored_batch, std::move(*rows)};
    batch.header.clear_compressed_rows();
    for (int index = 0; index < batch.rows.rows_size(); ++index) {
      const proto::UsageRow& row = batch.rows.rows(index);
      batch.row_indexes[{row.tenant_uid(), row.tenant(), row.name()}] = index;
    }
  }
}

bool OpenUsage::is_closing_due(const ControllerContext& context, const proto::UsageBatch& batch) {
  const WallTime opening_time(batch.opening_unix_milliseconds() * 1ms);
  return batch.unix_hour() < get_usage_status(context.state).first_open_hour() ||
         batch.generation() != get_generation(context.state) ||
         std::chrono::abs(context.loop.get_wall_time() - opening_time) > max_batch_age;
}

// Two hours are open at a time. With the longest names, the rows of a full chunk fit a transaction.
bool OpenUsage::has_room(std::size_t tunnel_count) const {
  std::size_t row_count = closing_row_count_;
  for (const auto& [key, batch] : batches_) row_count += batch.rows.rows_size();
  return row_count <= 2 * tunnel_count + max_report_tunnel_count;
}

void OpenUsage::add_increment(UnixHour hour, const proto::TunnelRecord& tunnel,
                              const proto::TunnelTraffic& increment) {
  if (increment.inbound_packets() == 0 && increment.outbound_packets() == 0) return;
  const std::uint64_t generation = get_generation(context_.state);
  const auto [entry, is_new_batch] = batches_.try_emplace({generation, hour});
  Batch& batch = entry->second;
  if (is_new_batch) {
    batch.header.set_id(context_.random.generate_integer<std::uint64_t>());
    batch.header.set_unix_hour(hour);
    batch.header.set_generation(generation);
    batch.header.set_opening_unix_milliseconds(context_.loop.get_wall_time().time_since_epoch() /
                                               1ms);
  }
  const std::uint64_t tenant_uid = get_tenant_uid(context_.state, tunnel);
  const auto [row_index, is_new_row] = batch.row_indexes.try_emplace(
      {tenant_uid, tunnel.tenant(), tunnel.name()}, batch.rows.rows_size());
  if (is_new_row) {
    proto::UsageRow& row = *batch.rows.add_rows();
    row.set_tenant_uid(tenant_uid);
    row.set_tenant(tunnel.tenant());
    row.set_name(tunnel.name());
    row.set_user(tunnel.remote_session().user());
  }
  add_counters(*batch.rows.mutable_rows(row_index->second)->mutable_counters(), increment);
}

void OpenUsage::prepare_write(std::size_t tunnel_count, proto::TrafficRecord& record,
                              proto::UsageRecord& closed_usage) {
  release_stored_batches();
  const bool may_close = closing_usage_.batches().empty();
  const bool is_full = !has_room(tunnel_count);
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const Batch& batch = entry->second;
    const bool is_closing = may_close && (is_full || is_closing_due(context_, batch.header));
    proto::UsageBatch& stored_batch =
        is_closing ? *closing_usage_.add_batches() : *record.add_open_usage();
    stored_batch = batch.header;
    stored_batch.set_compressed_rows(compress_usage_rows(batch.rows));
    if (!is_closing) {
      ++entry;
      continue;
    }
    stored_batch.clear_generation();
    stored_batch.clear_opening_unix_milliseconds();
    closing_row_count_ += batch.rows.rows_size();
    entry = batches_.erase(entry);
  }
  if (may_close && !closing_usage_.batches().empty()) ++closing_count_;
  record.set_closing_count(closing_count_);
  closed_usage.MergeFrom(closing_usage_);
}

void OpenUsage::release_stored_batches() {
  const proto::TrafficRecord* record = context_.state.traffic.find_record(chunk_key_);
  if (record == nullptr || record->closing_count() != closing_count_) return;
  closing_usage_ = {};
  closing_row_count_ = 0;
}

}  // namespace ipsecgw
