#include "shared/rpc/grpc_transport.h"

#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <map>

#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"
#include "shared/common/version.h"
#include "shared/rpc/control_stream.h"
#include "shared/rpc/grpc_channel.h"
#include "shared/rpc/message_permissions.h"
#include "shared/rpc/relaying_transport.h"
#include "shared/rpc/rpc_listener.h"

namespace ipsecgw {
namespace {

constexpr std::uint32_t protocol_version = 3;
constexpr int keepalive_interval_ms = 2000;
// A node's statuses already reveal a broken connection, by staying unacknowledged. Each ping costs
// an idle node more CPU time than a status.
constexpr int node_keepalive_interval_ms = 30'000;
// Nodes are many, and each attempt to connect costs about a millisecond of CPU time.
constexpr int max_node_backoff_ms = 750;
constexpr Duration reconnect_delay = 100ms;
constexpr Duration connect_warning_interval = 10s;

Expected<Role> parse_role(const std::string& common_name) {
  if (common_name == "controller") return Role::controller;
  if (common_name == "node") return Role::node;
  if (common_name == "frontend") return Role::frontend;
  return make_error(ErrorCode::unauthenticated,
                    "certificate has common name '{}', expected controller, node or frontend",
                    common_name);
}

class GrpcTransport final : public Transport, private ControlStream::Listener {
 public:
  GrpcTransport(EventLoop& loop, const GrpcTransportOptions& options)
      : loop_(loop),
        local_member_{options.incarnation, options.role, options.member.name,
                      options.member.failure_domain, get_program_version()},
        cluster_generation_(options.cluster_generation),
        on_other_generation_(options.on_other_generation),
        generations_(options.generations),
        on_hello_(options.on_hello),
        tls_(options.member.tls),
        siblings_(options.siblings),
        warning_timer_(loop) {}

  ~GrpcTransport() override {
    for (const auto& [stream, connection] : connections_) stream->close_stream();
    if (!server_) return;
    listener_->stop_listening();
    server_->Shutdown(std::chrono::system_clock::now());
    queue_->drain_operations();  // The completion of an accepted call uses the server.
  }

  Expected<void> start_connections(const GrpcTransportOptions& options) {
    if (options.listen_endpoint) {
      RETURN_IF_ERROR(start_server(*options.listen_endpoint, options.member.tls));
    } else {
      queue_.emplace(loop_, std::make_unique<grpc::CompletionQueue>());
    }
    const bool is_node = options.role == Role::node;
    for (const Endpoint& endpoint : options.member.controllers) {
      channels_[endpoint] =
          create_tls_channel(endpoint, options.member.tls, "controller",
                             is_node ? node_keepalive_interval_ms : keepalive_interval_ms,
                             is_node ? max_node_backoff_ms : default_max_backoff_ms);
      connect_stream(endpoint);
    }
    warning_timer_.start_periodic(connect_warning_interval, [this] { log_missing_connections(); });
    return {};
  }

  [[nodiscard]] const Member& get_local_member() const override { return local_member_; }
  void set_message_handler(MessageHandler handler) override { handler_ = std::move(handler); }

  void send_message(const IncarnationId& recipient, proto::ControlMessage message) override {
    if (recipient == local_member_.incarnation) {
      loop_.post_task(scope_.bind_callback(
          [this, message = std::move(message)] { handler_(local_member_, message); }));
    } else if (const auto route = routes_.find(recipient); route != routes_.end()) {
      route->second.streams.back()->send_message(std::move(message));
    }
  }

  void send_to_controllers(const proto::ControlMessage& message) override {
    if (local_member_.role == Role::controller) send_message(local_member_.incarnation, message);
    for (const auto& [incarnation, route] : routes_) {
      if (route.role == Role::controller && incarnation != local_member_.incarnation) {
        route.streams.back()->send_message(message);
      }
    }
  }

  void send_to_siblings(const proto::ControlMessage& message) override {
    for (const Endpoint& endpoint : siblings_) {
      if (channels_.contains(endpoint)) continue;
      channels_[endpoint] = create_tls_channel(endpoint, tls_, "frontend", keepalive_interval_ms,
                                               default_max_backoff_ms);
      connect_stream(endpoint);
    }
    for (const auto& [stream, connection] : connections_) {
      if (connection.server_endpoint && connection.peer &&
          connection.peer->role == Role::frontend) {
        stream->send_message(message);
      }
    }
  }

 private:
  struct Connection {
    std::shared_ptr<ControlStream> stream;
    std::optional<Endpoint> server_endpoint;  // Set if this process is the client.
    std::optional<Member> peer;               // Set by the peer's Hello.
  };

  // Two controllers each connect to the other, so a peer can have several streams. The newest is
  // used.
  struct Route {
    Role role = Role::node;
    std::vector<ControlStream*> streams;
  };

  Expected<void> start_server(const Endpoint& endpoint, const TlsCredentials& tls) {
    grpc::ServerBuilder builder;
    listener_ = RpcListener::create(builder, tls);
    builder.RegisterAsyncGenericService(&service_);
    builder.SetMaxReceiveMessageSize(ControlStream::max_envelope_size);
    builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive_interval_ms);
    builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, keepalive_timeout_ms);
    builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
    builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
    queue_.emplace(loop_, builder.AddCompletionQueue());
    server_ = builder.BuildAndStart();
    if (!server_) {
      return make_error(ErrorCode::unavailable,
                        "cannot serve control RPC on {}: the TLS certificate and key are invalid",
                        endpoint.to_string());
    }
    accept_stream();
    return listener_->start_listening(endpoint).map_error([](Error error) {
      error.field = "control_endpoint";
      return error;
    });
  }

  void accept_stream() {
    const auto stream = ControlStream::accept_stream(*queue_, *this, service_);
    connections_[stream.get()] = {.stream = stream};
  }

  void connect_stream(const Endpoint& endpoint) {
    const auto stream = ControlStream::connect_stream(*queue_, *this, channels_.at(endpoint));
    connections_[stream.get()] = {.stream = stream, .server_endpoint = endpoint};
  }

  void log_missing_connections() const {
    for (const auto& [stream, connection] : connections_) {
      if (connection.server_endpoint && !connection.peer &&
          std::ranges::count(siblings_, *connection.server_endpoint) == 0) {
        log_warning("no connection to controller {}", connection.server_endpoint->to_string());
      }
    }
  }

  void handle_open(ControlStream& stream) override {
    if (!connections_.at(&stream).server_endpoint) {
      listener_->record_authenticated_peer(stream.get_peer_uri());
      accept_stream();
    }
    proto::Envelope envelope;
    envelope.set_protocol_version(protocol_version);
    envelope.set_cluster_generation(cluster_generation_);
    *envelope.mutable_hello()->mutable_incarnation() = to_proto(local_member_.incarnation);
    envelope.mutable_hello()->set_name(local_member_.name);
    envelope.mutable_hello()->set_failure_domain(local_member_.failure_domain);
    envelope.mutable_hello()->set_version(local_member_.version);
    *envelope.mutable_hello()->mutable_generations() = generations_;
    stream.send_hello(envelope);
  }

  void handle_envelope(ControlStream& stream, const proto::Envelope& envelope) override {
    Connection& connection = connections_.at(&stream);
    if (const auto result = accept_envelope(connection, envelope); !result) {
      log_warning("closing control stream of '{}': {}",
                  connection.peer ? connection.peer->name : envelope.hello().name(),
                  result.error().message);
      return stream.close_stream();
    }
    for (const proto::ControlMessage& message : envelope.messages()) {
      const bool has_controller_end =
          local_member_.role == Role::controller || connection.peer->role == Role::controller;
      if (has_controller_end != message.has_sibling_message() &&
          is_message_permitted(connection.peer->role, message.body_case())) {
        handler_(*connection.peer, message);
      } else {
        log_warning("ignoring message of kind {}, which the role of '{}' may not send",
                    static_cast<int>(message.body_case()), connection.peer->name);
      }
    }
  }

  Expected<void> accept_envelope(Connection& connection, const proto::Envelope& envelope) {
    if (envelope.protocol_version() != protocol_version) {
      return make_error(
          ErrorCode::failed_precondition,
          "it runs release {} with protocol_version {}, but this process runs release {} with "
          "protocol_version {}; stop every process of the older release and upgrade it",
          quote_text(envelope.hello().version()), envelope.protocol_version(),
          local_member_.version, protocol_version);
    }
    if (!connection.peer) {
      RETURN_IF_ERROR(parse_role(connection.stream->get_peer_common_name()));
      on_hello_(envelope.hello());
    }
    if (cluster_generation_ == 0 && connection.server_endpoint) {
      cluster_generation_ = envelope.cluster_generation();
      generations_ = envelope.hello().generations();
    }
    if (envelope.cluster_generation() != 0 &&
        envelope.cluster_generation() != cluster_generation_) {
      if (connection.stream->get_peer_common_name() == "controller") {
        report_other_generation(envelope);
      }
      return make_error(ErrorCode::failed_precondition,
                        "cluster_generation is {:016x}, expected {:016x}",
                        envelope.cluster_generation(), cluster_generation_);
    }
    if (connection.peer) return {};
    ASSIGN_OR_RETURN(const Role role, parse_role(connection.stream->get_peer_common_name()));
    const proto::Hello& hello = envelope.hello();
    const IncarnationId incarnation = to_incarnation_id(hello.incarnation());
    Route& route = routes_.try_emplace(incarnation, Route{role}).first->second;
    if (route.role != role) {
      return make_error(ErrorCode::unauthenticated, "incarnation {} belongs to another role",
                        incarnation.to_string());
    }
    route.streams.push_back(connection.stream.get());
    connection.peer =
        Member{incarnation, role, hello.name(), hello.failure_domain(), hello.version()};
    return {};
  }

  void report_other_generation(const proto::Envelope& envelope) const {
    const bool has_controller = std::any_of(routes_.begin(), routes_.end(), [](const auto& route) {
      return route.second.role == Role::controller;
    });
    const bool has_same_store =
        generations_.store_id() != 0 &&
        generations_.store_id() == envelope.hello().generations().store_id();
    if (local_member_.role == Role::controller || (!has_controller && !has_same_store) ||
        envelope.cluster_generation() > cluster_generation_) {
      on_other_generation_();
    }
  }

  void handle_close(ControlStream& stream) override {
    const Connection connection = std::move(connections_.extract(&stream).mapped());
    if (connection.peer) {
      const auto route = routes_.find(connection.peer->incarnation);
      std::erase(route->second.streams, &stream);
      if (route->second.streams.empty()) {
        routes_.erase(route);
        if (local_member_.role == Role::controller) {
          proto::ControlMessage message;
          message.mutable_connection_closed();
          handler_(*connection.peer, message);
        }
      }
    }
    if (const auto endpoint = connection.server_endpoint) {
      loop_.post_delayed_task(
          reconnect_delay, scope_.bind_callback([this, endpoint] { connect_stream(*endpoint); }));
    }
  }

  EventLoop& loop_;
  Member local_member_;
  std::uint64_t cluster_generation_;
  Task on_other_generation_;
  proto::GenerationReport generations_;
  std::function<void(const proto::Hello&)> on_hello_;
  TlsCredentials tls_;
  std::vector<Endpoint> siblings_;
  MessageHandler handler_ = [](const Member&, const proto::ControlMessage&) {};
  // gRPC requires the service and the queue to outlive the server.
  grpc::AsyncGenericService service_;
  std::optional<CompletionQueue> queue_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<RpcListener> listener_;
  std::map<Endpoint, std::shared_ptr<grpc::Channel>> channels_;
  std::map<ControlStream*, Connection> connections_;
  std::map<IncarnationId, Route> routes_;
  Timer warning_timer_;
  CallbackScope scope_;
};

}  // namespace

void leave_generation() { restart_process("a controller has another cluster generation"); }

Expected<std::unique_ptr<Transport>> create_grpc_transport(EventLoop& loop,
                                                           const GrpcTransportOptions& options) {
  auto transport = std::make_unique<GrpcTransport>(loop, options);
  RETURN_IF_ERROR(transport->start_connections(options));
  return std::make_unique<RelayingTransport>(loop, std::move(transport),
                                             options.member.failure_timeout);
}

}  // namespace ipsecgw
