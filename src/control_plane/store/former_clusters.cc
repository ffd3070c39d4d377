#include "control_plane/store/former_clusters.h"

#include "proto/store_admin.pb.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration poll_interval = 1s;
// The first ranges, and the first responses after a stall, wait this long for a silent member,
// which may be the one that was repaired.
constexpr Duration first_poll_timeout = 500ms;
// A longer time between two polls is a stall of the process, in which it may have missed a repair.
constexpr Duration max_poll_gap = 2 * poll_interval;
constexpr Duration stall_poll_interval = 100ms;

class FilteredConnection final : public EtcdConnection {
 public:
  FilteredConnection(EventLoop& loop, std::unique_ptr<EtcdConnection> connection,
                     std::size_t member_count)
      : member_count_(member_count),
        poll_timer_(loop),
        release_timer_(loop),
        loop_(loop),
        connection_(std::move(connection)) {
    release_timer_.start_once(first_poll_timeout, [this] { release_ranges(); });
    poll_timer_.start_periodic(poll_interval, [this] {
      if (!detect_stall()) poll_members();
    });
    poll_members();
  }

  void call_range(std::size_t member_index, const etcd::RangeRequest& request,
                  Callback<etcd::RangeResponse> callback) override {
    if (!is_released_) {
      deferred_ranges_.emplace_back([=, this] { call_range(member_index, request, callback); });
      return;
    }
    connection_->call_range(member_index, request, filter_response(std::move(callback)));
  }

  void call_txn(std::size_t member_index, const etcd::TxnRequest& request,
                Callback<etcd::TxnResponse> callback) override {
    connection_->call_txn(member_index, request, filter_response(std::move(callback)));
  }

  void call_status(std::size_t member_index, Callback<etcd::StatusResponse> callback) override {
    connection_->call_status(member_index, filter_response(std::move(callback)));
  }

  void start_watch(std::size_t member_index, const etcd::WatchRequest& request,
                   Callback<etcd::WatchResponse> callback) override {
    auto handle_response = [this, watch_id = ++watch_id_, callback = std::move(callback)](
                               Expected<etcd::WatchResponse> response) {
      if (watch_id == watch_id_) callback(std::move(response));
    };
    connection_->start_watch(member_index, request,
                             filter_response<etcd::WatchResponse>(std::move(handle_response)));
  }

  void cancel_watch() override {
    ++watch_id_;
    connection_->cancel_watch();
  }

 private:
  template <typename Response>
  Callback<Response> filter_response(Callback<Response> callback) {
    return [this, callback = std::move(callback)](Expected<Response> response) {
      detect_stall();
      if (!resume_time_) return deliver_response(callback, std::move(response));
      held_responses_.emplace_back([this, callback, response = std::move(response)]() mutable {
        deliver_response(callback, std::move(response));
      });
    };
  }

  template <typename Response>
  void deliver_response(const Callback<Response>& callback, Expected<Response> response) const {
    const Expected<void> status =
        response ? former_clusters_.check_header(response->header()) : Expected<void>();
    if (!status) return callback(make_unexpected(status.error()));
    callback(std::move(response));
  }

  void poll_members() {
    last_poll_time_ = loop_.get_time();
    for (std::size_t index = 0; index < member_count_; ++index) {
      connection_->call_range(
          index, FormerClusterSet::make_request(),
          std::bind_front(&FilteredConnection::finish_poll, this, index, last_poll_time_));
    }
  }

  void finish_poll(std::size_t member_index, TimePoint start_time,
                   const Expected<etcd::RangeResponse>& response) {
    if (response) former_clusters_.record_response(*response);
    if (++finished_poll_count_ == member_count_) release_ranges();
    detect_stall();
    if (!response || !resume_time_ || start_time < *resume_time_) return;
    answered_members_.insert(member_index);
    if (answered_members_.size() == member_count_) release_responses();
  }

  // Returns whether a stall has just ended. Responses are then held until every member is polled.
  bool detect_stall() {
    if (loop_.get_time() <= last_poll_time_ + max_poll_gap) return false;
    resume_time_ = loop_.get_time();
    answered_members_.clear();
    repeat_poll();
    return true;
  }

  void repeat_poll() {
    poll_members();
    stall_timer_.start_once(stall_poll_interval, [this] {
      if (detect_stall()) return;
      if (resume_time_ && loop_.get_time() < *resume_time_ + first_poll_timeout)
        return repeat_poll();
      release_responses();
    });
  }

  void release_responses() {
    resume_time_.reset();
    stall_timer_.cancel();
    for (const Task& deliver_held_response : std::exchange(held_responses_, {}))
      deliver_held_response();
  }

  void release_ranges() {
    is_released_ = true;
    for (const Task& send_range : std::exchange(deferred_ranges_, {})) send_range();
  }

  std::size_t member_count_;
  FormerClusterSet former_clusters_;
  std::size_t finished_poll_count_ = 0;
  bool is_released_ = false;
  std::vector<Task> deferred_ranges_;
  Timer poll_timer_;
  Timer release_timer_;
  EventLoop& loop_;
  TimePoint last_poll_time_;
  std::optional<TimePoint> resume_time_;    // Set while responses are held after a stall.
  std::set<std::size_t> answered_members_;  // Since resume_time_.
  std::vector<Task> held_responses_;
  std::uint64_t watch_id_ = 0;
  Timer stall_timer_{loop_};
  std::unique_ptr<EtcdConnection> connection_;
};

}  // namespace

etcd::RangeRequest FormerClusterSet::make_request() {
  etcd::RangeRequest request;
  request.set_key(std::string(former_clusters_key));
  request.set_serializable(true);
  return request;
}

void FormerClusterSet::record_response(const etcd::RangeResponse& response) {
  proto::FormerClusters clusters;
  if (response.kvs().empty() || !clusters.ParseFromString(response.kvs(0).value())) return;
  cluster_ids_.insert(clusters.cluster_ids().begin(), clusters.cluster_ids().end());
}

Expected<void> FormerClusterSet::check_header(const etcd::ResponseHeader& header) const {
  if (!cluster_ids_.contains(header.cluster_id())) return {};
  return make_error(ErrorCode::failed_precondition, "{}", former_cluster_message);
}

std::unique_ptr<EtcdConnection> exclude_former_clusters(EventLoop& loop,
                                                        std::unique_ptr<EtcdConnection> connection,
                                                        std::size_t member_count) {
  return std::make_unique<FilteredConnection>(loop, std::move(connection), member_count);
}

}  // namespace ipsecgw
