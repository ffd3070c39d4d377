// Single gRPC calls to the members of an etcd cluster.
#pragma once

#include <functional>
#include <memory>

#include "control_plane/store/etcd_store.h"
#include "proto/etcd.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

inline constexpr std::string_view store_full_message =
    "the store is full (etcd's quota is exceeded); run `ipsecgw store repair`";

// Returns a transaction that changes nothing, and that a full store accepts. It passes through the
// log, so the member that answers it has applied every earlier write. A linearizable read does not
// ensure that before etcd 3.4.42, 3.5.28 and 3.6.9.
[[nodiscard]] proto::etcd::TxnRequest make_barrier_request();

[[nodiscard]] bool has_space_alarm(const proto::etcd::StatusResponse& status);
// Whether etcd has refused a write for its quota.
[[nodiscard]] bool is_store_full_error(const Error& error);

// member_index is taken modulo the number of members. Callbacks run on the event loop, and not
// after the connection is destroyed. A member in standby fails calls with failed_precondition.
// A range at a revision that the store does not have fails with not_found.
class EtcdConnection {
 public:
  template <typename Response>
  using Callback = std::function<void(Expected<Response>)>;

  // Deadline of a range or transaction call.
  static constexpr Duration call_timeout = 2s;

  [[nodiscard]] static std::unique_ptr<EtcdConnection> create(EventLoop& loop,
                                                              const EtcdOptions& options);
  virtual ~EtcdConnection() = default;

  virtual void call_range(std::size_t member_index, const proto::etcd::RangeRequest& request,
                          Callback<proto::etcd::RangeResponse> callback) = 0;
  virtual void call_txn(std::size_t member_index, const proto::etcd::TxnRequest& request,
                        Callback<proto::etcd::TxnResponse> callback) = 0;
  virtual void call_status(std::size_t member_index,
                           Callback<proto::etcd::StatusResponse> callback) = 0;

  // Replaces the previous watch. Calls callback with each response, and last with an error.
  virtual void start_watch(std::size_t member_index, const proto::etcd::WatchRequest& request,
                           Callback<proto::etcd::WatchResponse> callback) = 0;
  virtual void cancel_watch() = 0;
};

}  // namespace ipsecgw
