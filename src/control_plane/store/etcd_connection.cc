#include "control_plane/store/etcd_connection.h"

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <mutex>
#include <set>

#include "shared/rpc/completion_queue.h"
#include "shared/rpc/grpc_channel.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// etcd closes a connection that pings more often than every 5 s.
constexpr int keepalive_interval_ms = 10'000;

ErrorCode to_error_code(const grpc::Status& status) {
  if (status.error_code() == grpc::FAILED_PRECONDITION) return ErrorCode::failed_precondition;
  return status.error_code() == grpc::OUT_OF_RANGE ? ErrorCode::not_found : ErrorCode::unavailable;
}

class GrpcEtcdConnection final : public EtcdConnection {
 public:
  GrpcEtcdConnection(EventLoop& loop, const EtcdOptions& options)
      : queue_(loop, std::make_unique<grpc::CompletionQueue>()) {
    for (const Endpoint& endpoint : options.endpoints) {
      channels_.push_back(
          create_tls_channel(endpoint, options.tls, "store", keepalive_interval_ms));
    }
  }

  ~GrpcEtcdConnection() override {
    cancel_watch();
    for (grpc::ClientContext* context : active_contexts_) context->TryCancel();
  }

  void call_range(std::size_t member_index, const etcd::RangeRequest& request,
                  Callback<etcd::RangeResponse> callback) override {
    call_method(member_index, "/etcdserverpb.KV/Range", request, std::move(callback));
  }

  void call_txn(std::size_t member_index, const etcd::TxnRequest& request,
                Callback<etcd::TxnResponse> callback) override {
    call_method(member_index, "/etcdserverpb.KV/Txn", request, std::move(callback));
  }

  void call_status(std::size_t member_index, Callback<etcd::StatusResponse> callback) override {
    call_method(member_index, "/etcdserverpb.Maintenance/Status", etcd::Empty(),
                std::move(callback));
  }

  void start_watch(std::size_t member_index, const etcd::WatchRequest& request,
                   Callback<etcd::WatchResponse> callback) override {
    cancel_watch();
    watch_ = std::make_shared<Watch>();
    watch_->callback = std::move(callback);
    watch_->stream =
        grpc::TemplatedGenericStub<etcd::WatchRequest, etcd::WatchResponse>(
            get_channel(member_index))
            .PrepareCall(&watch_->context, "/etcdserverpb.Watch/Watch", queue_.get_queue());
    watch_->stream->StartCall(create_watch_tag([this, request] {
      watch_->stream->Write(request, create_watch_tag([this] { read_watch_response(watch_); }));
    }));
  }

  void cancel_watch() override {
    const std::shared_ptr<Watch> watch = std::exchange(watch_, nullptr);
    if (!watch) return;
    const std::lock_guard lock(watch->mutex);
    watch->is_cancelled = true;
    watch->context.TryCancel();
  }

 private:
  struct Watch {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncReaderWriter<etcd::WatchRequest, etcd::WatchResponse>> stream;
    etcd::WatchResponse response;
    Callback<etcd::WatchResponse> callback;
    std::mutex mutex;
    bool is_cancelled = false;  // Guarded by mutex. No read may start once the queue shuts down.
  };

  template <typename Response>
  struct UnaryCall {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
    Response response;
    grpc::Status status;
  };

  [[nodiscard]] const std::shared_ptr<grpc::Channel>& get_channel(std::size_t member_index) const {
    return channels_[member_index % channels_.size()];
  }

  template <typename Request, typename Response>
  void call_method(std::size_t member_index, const std::string& method, const Request& request,
                   Callback<Response> callback) {
    const auto call = std::make_shared<UnaryCall<Response>>();
    call->context.set_deadline(gpr_time_from_nanos(call_timeout.count(), GPR_TIMESPAN));
    active_contexts_.insert(&call->context);
    call->reader = grpc::TemplatedGenericStub<Request, Response>(get_channel(member_index))
                       .PrepareUnaryCall(&call->context, method, request, queue_.get_queue());
    call->reader->StartCall();
    void* tag = queue_.create_tag([this, call, callback = std::move(callback)](bool /*is_ok*/) {
      active_contexts_.erase(&call->context);
      if (call->status.ok()) return callback(std::move(call->response));
      callback(make_error(to_error_code(call->status), "{}", call->status.error_message()));
    });
    call->reader->Finish(&call->response, &call->status, tag);
  }

  // Returns a tag that runs next_step, unless the watch has failed or been replaced.
  void* create_watch_tag(Task next_step) {
    return queue_.create_tag([this, watch = watch_, next_step = std::move(next_step)](bool is_ok) {
      if (!is_ok) return fail_watch(watch);
      if (watch == watch_) next_step();
    });
  }

  void fail_watch(const std::shared_ptr<Watch>& watch) {
    if (watch != watch_) return;
    cancel_watch();
    watch->callback(make_error(ErrorCode::unavailable, "watch stream closed"));
  }

  // The queue's thread starts each next read. If the event loop did, it would apply one revision
  // per pass over hundreds of control streams, and fall behind the store when it is busiest.
  void read_watch_response(const std::shared_ptr<Watch>& watch) {
    const auto continue_watch = [this, watch] {
      const std::lock_guard lock(watch->mutex);
      if (watch->is_cancelled) return true;
      queue_.post_task(
          [this, watch,
           response = std::make_shared<etcd::WatchResponse>(std::move(watch->response))] {
            if (watch == watch_) watch->callback(std::move(*response));
          });
      read_watch_response(watch);
      return true;
    };
    watch->stream->Read(
        &watch->response,
        queue_.create_tag([this, watch](bool /*is_ok*/) { fail_watch(watch); }, continue_watch));
  }

  CompletionQueue queue_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::set<grpc::ClientContext*> active_contexts_;
  std::shared_ptr<Watch> watch_;
};

}  // namespace

etcd::TxnRequest make_barrier_request() {
  etcd::TxnRequest request;
  request.add_success()->mutable_delete_range()->set_key("absent");
  return request;
}

bool has_space_alarm(const etcd::StatusResponse& status) {
  return std::any_of(status.errors().begin(), status.errors().end(), [](const std::string& error) {
    return error.find("NOSPACE") != std::string::npos;
  });
}

bool is_store_full_error(const Error& error) {
  return error.message.ends_with("database space exceeded") ||
         error.message.find(store_full_message) != std::string::npos;
}

std::unique_ptr<EtcdConnection> EtcdConnection::create(EventLoop& loop,
                                                       const EtcdOptions& options) {
  return std::make_unique<GrpcEtcdConnection>(loop, options);
}

}  // namespace ipsecgw
