#include "control_plane/store/store_generation.h"

#include <set>

#include "control_plane/store/record_codec.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration generation_poll_interval = 500ms;
// A poll waits this long for a silent member, which may be the one that was repaired.
constexpr Duration generation_poll_timeout = 500ms;
static_assert(generation_poll_interval + generation_poll_timeout < generation_validity);
constexpr std::string_view obsolete_generation_prefix = "the member has store generation";

class PollingConnection final : public FilteredConnection {
 public:
  PollingConnection(EventLoop& loop, std::unique_ptr<EtcdConnection> connection,
                    std::size_t member_count, std::uint32_t min_number)
      : loop_(loop),
        member_count_(member_count),
        filter_(min_number),
        poll_timer_(loop),
        connection_(std::move(connection)) {
    start_poll();
    poll_timer_.start_periodic(generation_poll_interval, [this] { start_poll(); });
  }

  void call_range(std::size_t member_index, const etcd::RangeRequest& request,
                  Callback<etcd::RangeResponse> callback) override {
    connection_->call_range(
        member_index, request,
        filter_response<etcd::RangeResponse>([this, callback](Expected<etcd::RangeResponse> range) {
          if (range) range_cluster_id_ = range->header().cluster_id();
          callback(std::move(range));
        }));
  }

  void call_txn(std::size_t member_index, const etcd::TxnRequest& request,
                Callback<etcd::TxnResponse> callback) override {
    connection_->call_txn(member_index, request, filter_response(callback));
  }

  void call_status(std::size_t member_index, Callback<etcd::StatusResponse> callback) override {
    connection_->call_status(member_index, filter_response(callback));
  }

  void start_watch(std::size_t member_index, const etcd::WatchRequest& request,
                   Callback<etcd::WatchResponse> callback) override {
    watch_scope_.cancel_callbacks();
    connection_->start_watch(
        member_index, request,
        filter_response<etcd::WatchResponse>(watch_scope_.bind_callback(std::move(callback))));
  }

  void cancel_watch() override {
    watch_scope_.cancel_callbacks();
    connection_->cancel_watch();
  }

  GenerationFilter& get_filter() override { return filter_; }
  [[nodiscard]] std::uint64_t get_range_cluster_id() const override { return range_cluster_id_; }
  [[nodiscard]] bool has_every_member_answered() const override {
    return has_every_member_answered_;
  }

 private:
  struct Poll {
    TimePoint start_time;
    std::size_t pending_count = 0;
    bool has_failure = false;
    std::set<std::uint64_t> cluster_ids;
  };

  // At the start and after a stall of this process, responses wait in their order for a poll.
  template <typename Response>
  Callback<Response> filter_response(const Callback<Response>& callback) {
    const auto deliver_response = [this, callback](Expected<Response> response) {
      const Expected<void> status =
          response ? check_cluster(response->header().cluster_id()) : Expected<void>();
      status ? callback(std::move(response)) : callback(make_unexpected(status.error()));
    };
    return [this, deliver_response](Expected<Response> response) {
      if (held_responses_.empty() && loop_.get_time() < expiry_time_) {
        return deliver_response(std::move(response));
      }
      held_responses_.emplace_back([deliver_response, response = std::move(response)]() mutable {
        deliver_response(std::move(response));
      });
    };
  }

  // The caller retries a call that fails, by which time the generation is known.
  Expected<void> check_cluster(std::uint64_t cluster_id) {
    if (!filter_.has_cluster(cluster_id)) {
      if (latest_poll_->pending_count == 0) start_poll();
      return make_error(ErrorCode::unavailable, "the member's store generation is not yet known");
    }
    Expected<void> status = filter_.check_cluster(cluster_id);
    if (!status && reported_cluster_ids_.insert(cluster_id).second) {
      log_error("refusing a store member: {}", status.error().message);
    }
    return status;
  }

  void start_poll() {
    const auto poll = std::make_shared<Poll>(Poll{loop_.get_time(), member_count_});
    latest_poll_ = poll;
    loop_.post_delayed_task(generation_poll_timeout,
                            scope_.bind_callback([this, poll] { finish_poll(*poll); }));
    for (std::size_t index = 0; index < member_count_; ++index) {
      connection_->call_range(index, make_generation_request(), [this, poll](const auto& response) {
        record_answer(*poll, response);
      });
    }
  }

  void record_answer(Poll& poll, const Expected<etcd::RangeResponse>& response) {
    if (response) {
      filter_.record_response(*response);
      poll.cluster_ids.insert(response->header().cluster_id());
    } else {
      poll.has_failure = true;
    }
    if (--poll.pending_count > 0) return;
    if (!poll.has_failure) {
      has_every_member_answered_ = true;
      // The answers of an earlier poll may precede a repair that a later one has found.
      if (&poll == latest_poll_.get()) filter_.retain_clusters(poll.cluster_ids);
    }
    finish_poll(poll);
  }

  void finish_poll(const Poll& poll) {
    expiry_time_ = std::max(expiry_time_, poll.start_time + generation_validity);
    if (loop_.get_time() >= expiry_time_) return;
    for (const Task& deliver_response : std::exchange(held_responses_, {})) deliver_response();
  }

  EventLoop& loop_;
  std::size_t member_count_;
  GenerationFilter filter_;
  std::set<std::uint64_t> reported_cluster_ids_;
  std::shared_ptr<Poll> latest_poll_;
  TimePoint expiry_time_ = TimePoint::min();
  std::vector<Task> held_responses_;
  std::uint64_t range_cluster_id_ = 0;
  bool has_every_member_answered_ = false;
  Timer poll_timer_;
  CallbackScope scope_;
  CallbackScope watch_scope_;
  std::unique_ptr<EtcdConnection> connection_;
};

}  // namespace

proto::StoreGeneration decode_store_generation(std::uint64_t cluster_id, std::string_view value) {
  proto::StoreGeneration generation;
  if (decode_record(store_generation_key, value, generation) != RecordStatus::intact) {
    generation.Clear();
    generation.set_store_id(cluster_id);
  }
  return generation;
}

std::string encode_store_generation(const proto::StoreGeneration& generation) {
  return encode_record(store_generation_key, generation);
}

etcd::RangeRequest make_generation_request() {
  etcd::RangeRequest request;
  request.set_key(std::string(store_generation_key));
  request.set_serializable(true);
  return request;
}

proto::StoreGeneration read_store_generation(const etcd::RangeResponse& response) {
  return decode_store_generation(response.header().cluster_id(),
                                 response.kvs().empty() ? "" : response.kvs(0).value());
}

// A member that lags can answer with an earlier generation than another of its cluster.
void GenerationFilter::record_response(const etcd::RangeResponse& response) {
  const proto::StoreGeneration generation = read_store_generation(response);
  proto::StoreGeneration& known = generations_[response.header().cluster_id()];
  if (generation.number() >= known.number()) known = generation;
}

void GenerationFilter::record_report(const proto::GenerationReport& report) {
  proto::StoreGeneration& known = reported_generations_[report.etcd_cluster_id()];
  known.set_store_id(report.store_id());
  known.set_number(std::max(known.number(), report.store_generation()));
}

void GenerationFilter::adopt_report(const proto::GenerationReport& report) {
  record_report(report);
  generations_.try_emplace(report.etcd_cluster_id(),
                           reported_generations_.at(report.etcd_cluster_id()));
}

// The entry of a replaced cluster stays, because a client's mirror may be from it.
void GenerationFilter::retain_clusters(const std::set<std::uint64_t>& cluster_ids) {
  reported_generations_.clear();
  for (auto& [id, generation] : generations_) {
    if (!cluster_ids.contains(id)) generation.clear_number();
  }
}

proto::GenerationReport GenerationFilter::make_report(std::uint64_t cluster_id) const {
  proto::GenerationReport report;
  const auto entry = generations_.find(cluster_id);
  if (entry == generations_.end()) return report;
  const auto* latest = &*entry;
  for (const auto* generations : {&generations_, &reported_generations_}) {
    for (const auto& other : *generations) {
      if (other.first != cluster_id && is_superseded(latest->second, other.second)) latest = &other;
    }
  }
  report.set_store_id(latest->second.store_id());
  report.set_store_generation(latest->second.number());
  report.set_etcd_cluster_id(latest->first);
  return report;
}

Expected<void> GenerationFilter::check_cluster(std::uint64_t cluster_id) const {
  const auto entry = generations_.find(cluster_id);
  if (entry == generations_.end()) return {};
  const std::uint32_t number = entry->second.number();
  if (make_report(cluster_id).store_generation() > number) {
    return make_error(ErrorCode::failed_precondition,
                      "{} {}, whose data `store repair --lost` gave up; restart it",
                      obsolete_generation_prefix, number);
  }
  if (number >= min_number_) return {};
  return make_error(ErrorCode::failed_precondition,
                    "{} {}, and store_generation requires {}; start the repaired members and "
                    "restart this one, or run `store restore` if every disk was emptied",
                    obsolete_generation_prefix, number, min_number_);
}

bool is_obsolete_generation_error(const Error& error) {
  return error.message.starts_with(obsolete_generation_prefix);
}

std::unique_ptr<FilteredConnection> filter_generations(EventLoop& loop,
                                                       std::unique_ptr<EtcdConnection> connection,
                                                       std::size_t member_count,
                                                       std::uint32_t min_number) {
  return std::make_unique<PollingConnection>(loop, std::move(connection), member_count, min_number);
}

}  // namespace ipsecgw
