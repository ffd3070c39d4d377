#include "control_plane/store/store_generation.h"

#include <set>

#include "control_plane/store/record_codec.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// The first ranges wait this long for a silent member, which may be the one that was repaired.
constexpr Duration first_generation_timeout = 500ms;
constexpr std::string_view obsolete_generation_prefix = "the member has store generation";

class FilteredConnection final : public EtcdConnection {
 public:
  FilteredConnection(EventLoop& loop, std::unique_ptr<EtcdConnection> connection,
                     std::size_t member_count, std::uint32_t min_number)
      : member_count_(member_count),
        filter_(min_number),
        release_timer_(loop),
        connection_(std::move(connection)) {
    release_timer_.start_once(first_generation_timeout, [this] { release_ranges(); });
    for (std::size_t index = 0; index < member_count; ++index) read_generation(index);
  }

  void call_range(std::size_t member_index, const etcd::RangeRequest& request,
                  Callback<etcd::RangeResponse> callback) override {
    if (!is_released_) {
      deferred_ranges_.emplace_back([=, this] { call_range(member_index, request, callback); });
      return;
    }
    connection_->call_range(member_index, request, filter_response(member_index, callback));
  }

  void call_txn(std::size_t member_index, const etcd::TxnRequest& request,
                Callback<etcd::TxnResponse> callback) override {
    connection_->call_txn(member_index, request, filter_response(member_index, callback));
  }

  void call_status(std::size_t member_index, Callback<etcd::StatusResponse> callback) override {
    connection_->call_status(member_index, filter_response(member_index, callback));
  }

  void start_watch(std::size_t member_index, const etcd::WatchRequest& request,
                   Callback<etcd::WatchResponse> callback) override {
    connection_->start_watch(member_index, request, filter_response(member_index, callback));
  }

  void cancel_watch() override { connection_->cancel_watch(); }

 private:
  // The caller retries a call that fails, by which time the generation is known.
  template <typename Response>
  Callback<Response> filter_response(std::size_t member_index, const Callback<Response>& callback) {
    return [this, member_index, callback](Expected<Response> response) {
      const Expected<void> status =
          response ? check_cluster(response->header().cluster_id()) : Expected<void>();
      if (status) return callback(std::move(response));
      read_generation(member_index % member_count_);
      callback(make_unexpected(status.error()));
    };
  }

  Expected<void> check_cluster(std::uint64_t cluster_id) {
    if (!filter_.has_cluster(cluster_id)) {
      return make_error(ErrorCode::unavailable, "the member's store generation is not yet known");
    }
    Expected<void> status = filter_.check_cluster(cluster_id);
    if (!status && reported_cluster_ids_.insert(cluster_id).second) {
      log_error("refusing a store member: {}", status.error().message);
    }
    return status;
  }

  void read_generation(std::size_t member_index) {
    if (!pending_members_.insert(member_index).second) return;
    connection_->call_range(member_index, make_generation_request(),
                            [this, member_index](const Expected<etcd::RangeResponse>& response) {
                              if (response) filter_.record_response(*response);
                              pending_members_.erase(member_index);
                              if (pending_members_.empty()) release_ranges();
                            });
  }

  void release_ranges() {
    is_released_ = true;
    for (const Task& send_range : std::exchange(deferred_ranges_, {})) send_range();
  }

  std::size_t member_count_;
  GenerationFilter filter_;
  std::set<std::size_t> pending_members_;
  std::set<std::uint64_t> reported_cluster_ids_;
  bool is_released_ = false;
  std::vector<Task> deferred_ranges_;
  Timer release_timer_;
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

Expected<void> GenerationFilter::check_cluster(std::uint64_t cluster_id) const {
  const auto entry = generations_.find(cluster_id);
  if (entry == generations_.end()) return {};
  const std::uint32_t number = entry->second.number();
  for (const auto& [other_id, other] : generations_) {
    if (!is_superseded(entry->second, other)) continue;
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

std::unique_ptr<EtcdConnection> filter_generations(EventLoop& loop,
                                                   std::unique_ptr<EtcdConnection> connection,
                                                   std::size_t member_count,
                                                   std::uint32_t min_number) {
  return std::make_unique<FilteredConnection>(loop, std::move(connection), member_count,
                                              min_number);
}

}  // namespace ipsecgw
