#include "control_plane/api/hourly_usage.h"

#include <algorithm>
#include <vector>

#include "control_plane/api/api_call.h"
#include "control_plane/store/usage_log.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_concurrent_read_count = 16;

// The constructor fixes the set of batches. A closed one never changes, so later reads of them give
// the sums of that revision.
class SumJob : public std::enable_shared_from_this<SumJob> {
 public:
  using Callback = std::function<void(Expected<std::shared_ptr<const HourlyUsage>>)>;

  SumJob(ApiBackend& backend, HourlyUsageQuery query, Callback callback)
      : backend_(backend), callback_(std::move(callback)) {
    const ClusterState& state = backend.context.state;
    const UnixHour hour = query.hour;
    usage_->query = std::move(query);
    for (const auto& [key, entry] : state.traffic.get_entries()) {
      add_batches(entry.record.open_usage());
    }
    for (const auto& [number, entry] : state.usage_index.get_entries()) {
      if (std::ranges::count(entry.record.unix_hours(), hour) == 0) continue;
      unread_numbers_.push_back(number);
      usage_->read_byte_count += entry.record.byte_count();
    }
    usage_->read_record_count = unread_numbers_.size();
    usage_->revision = state.get_revision();
    usage_->is_final = batches_.empty() && hour < get_usage_status(state).first_open_hour();
  }

  void resume_job() {
    backend_.add_job([job = shared_from_this()] { return job->run_step(); });
  }

 private:
  bool run_step() {
    if (!status_) {
      callback_(make_unexpected(status_.error()));
    } else if (!batches_.empty()) {
      status_ = add_rows(batches_.back());
      batches_.pop_back();
      return true;
    } else if (!unread_numbers_.empty()) {
      start_reads();
    } else {
      callback_(usage_);
    }
    return false;
  }

  // The last read resumes the job.
  void start_reads() {
    const ControllerContext& context = backend_.context;
    while (!unread_numbers_.empty() && pending_read_count_ < max_concurrent_read_count) {
      const std::uint32_t number = unread_numbers_.back();
      unread_numbers_.pop_back();
      ++pending_read_count_;
      read_usage_record(context.store, context.state, number,
                        backend_.scope.bind_callback(
                            std::bind_front(&SumJob::handle_record, shared_from_this())));
    }
  }

  void handle_record(const Expected<proto::UsageRecord>& record) {
    if (record) {
      add_batches(record->batches());
    } else {
      status_ = make_unexpected(record.error());
    }
    if (--pending_read_count_ == 0) resume_job();
  }

  void add_batches(const google::protobuf::RepeatedPtrField<proto::UsageBatch>& batches) {
    for (const proto::UsageBatch& batch : batches) {
      if (batch.unix_hour() == usage_->query.hour) batches_.push_back(batch);
    }
  }

  Expected<void> add_rows(const proto::UsageBatch& batch) {
    const HourlyUsageQuery& query = usage_->query;
    const bool is_per_tunnel = query.grouping == UsageGrouping::tunnel;
    ASSIGN_OR_RETURN(const proto::UsageRows rows, decompress_usage_rows(batch));
    for (const proto::UsageRow& row : rows.rows()) {
      if (!query.tenant.empty() && row.tenant() != query.tenant) continue;
      HourlyUsage::Sum& sum = usage_->sums[{row.tenant(), is_per_tunnel ? row.name() : ""}];
      if (is_per_tunnel) sum.user = row.user();
      add_counters(sum.counters, row.counters());
    }
    return {};
  }

  ApiBackend& backend_;
  Callback callback_;
  std::shared_ptr<HourlyUsage> usage_ = std::make_shared<HourlyUsage>();
  std::vector<proto::UsageBatch> batches_;
  std::vector<std::uint32_t> unread_numbers_;
  std::size_t pending_read_count_ = 0;
  Expected<void> status_;
};

}  // namespace

std::optional<UnixHour> find_usage_hour(const ClusterState& state, UnixHour first_hour) {
  std::optional<UnixHour> result;
  const auto visit_hour = [&](UnixHour hour) {
    if (hour >= first_hour && (!result || hour < *result)) result = hour;
  };
  for (const auto& [key, entry] : state.traffic.get_entries()) {
    for (const proto::UsageBatch& batch : entry.record.open_usage()) visit_hour(batch.unix_hour());
  }
  for (const auto& [number, entry] : state.usage_index.get_entries()) {
    std::ranges::for_each(entry.record.unix_hours(), visit_hour);
  }
  return result;
}

void compute_hourly_usage(
    ApiBackend& backend, HourlyUsageQuery query,
    std::function<void(Expected<std::shared_ptr<const HourlyUsage>>)> callback) {
  std::make_shared<SumJob>(backend, std::move(query), std::move(callback))->resume_job();
}

}  // namespace ipsecgw
