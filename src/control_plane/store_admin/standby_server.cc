#include "control_plane/store_admin/standby_server.h"

#include <grpc/grpc.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <mutex>

#include "shared/rpc/rpc_listener.h"

namespace ipsecgw {
namespace {

// One unary call. It deletes itself when gRPC has finished with it.
class UnaryReactor final : public grpc::ServerGenericBidiReactor {
 public:
  // Replaces the request in buffer with the response.
  using Handler = std::function<grpc::Status(grpc::ByteBuffer& buffer)>;

  explicit UnaryReactor(Handler handler) : handler_(std::move(handler)) { StartRead(&buffer_); }

 private:
  void OnReadDone(bool is_ok) override {
    const grpc::Status status = is_ok ? handler_(buffer_) : grpc::Status::CANCELLED;
    if (!status.ok()) return Finish(status);
    StartWriteAndFinish(&buffer_, {}, status);
  }
  void OnDone() override { delete this; }

  Handler handler_;
  grpc::ByteBuffer buffer_;
};

class GrpcStandbyServer final : public StandbyServer, private grpc::CallbackGenericService {
 public:
  explicit GrpcStandbyServer(proto::StandbyStatus status) : status_(std::move(status)) {}
  ~GrpcStandbyServer() override {
    listener_->stop_listening();
    if (server_) server_->Shutdown(std::chrono::system_clock::now());
  }

  Expected<void> start_listening(const StoreConfig& config) {
    grpc::ServerBuilder builder;
    listener_ = RpcListener::create(builder, config.tls.credentials);
    builder.RegisterCallbackGenericService(this);
    server_ = builder.BuildAndStart();
    if (!server_) {
      return make_field_error(ErrorCode::invalid_argument, "tls",
                              "the certificate and key are invalid");
    }
    return listener_->start_listening(config.local_member.client_endpoint)
        .map_error([](Error error) {
          error.field = "client_endpoint";
          return error;
        });
  }

  void set_status(proto::StandbyStatus status) override {
    const std::scoped_lock lock(mutex_);
    status_ = std::move(status);
  }

  proto::StandbyRequest get_repair_request() override {
    const std::scoped_lock lock(mutex_);
    return Clock::now() < expiry_time_ ? repair_request_ : proto::StandbyRequest();
  }

  std::optional<proto::StoreDisk> find_reported_log(const std::string& name) override {
    constexpr Duration log_report_lifetime = 5s;
    const std::scoped_lock lock(mutex_);
    const auto entry = log_reports_.find(name);
    if (entry == log_reports_.end()) return std::nullopt;
    const auto& [report, arrival_time] = entry->second;
    if (report.token() != status_.log_report_token() ||
        Clock::now() > arrival_time + log_report_lifetime) {
      return std::nullopt;
    }
    return report.disk();
  }

 private:
  grpc::ServerGenericBidiReactor* CreateReactor(
      grpc::GenericCallbackServerContext* context) override {
    listener_->record_authenticated_peer(context->peer());
    return new UnaryReactor([this, method = context->method()](grpc::ByteBuffer& buffer) {
      return handle_call(method, buffer);
    });
  }

  grpc::Status handle_call(const std::string& method, grpc::ByteBuffer& buffer) {
    const std::scoped_lock lock(mutex_);
    if (method != standby_method.path) {
      return {grpc::StatusCode::FAILED_PRECONDITION,
              fmt::format("{} is in standby: {}", status_.name(), status_.wait_reason())};
    }
    proto::StandbyRequest request;
    grpc::Status status =
        grpc::SerializationTraits<proto::StandbyRequest>::Deserialize(&buffer, &request);
    if (status.ok() && !request.lost_members().empty()) {
      repair_request_ = request;
      expiry_time_ = Clock::now() + lost_members_lifetime;
    }
    if (status.ok() && request.has_log_report()) {
      log_reports_[request.log_report().name()] = {request.log_report(), Clock::now()};
    }
    const grpc::Slice response(status_.SerializeAsString());
    buffer = grpc::ByteBuffer(&response, 1);
    return status;
  }

  std::mutex mutex_;
  proto::StandbyStatus status_;
  proto::StandbyRequest repair_request_;
  TimePoint expiry_time_;
  std::map<std::string, std::pair<proto::LogReport, TimePoint>> log_reports_;  // By sender.
  std::unique_ptr<RpcListener> listener_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace

Expected<std::unique_ptr<StandbyServer>> StandbyServer::start(const StoreConfig& config,
                                                              proto::StandbyStatus status) {
  auto server = std::make_unique<GrpcStandbyServer>(std::move(status));
  RETURN_IF_ERROR(server->start_listening(config));
  return server;
}

}  // namespace ipsecgw
