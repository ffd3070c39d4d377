// Repeats each request to an endpoint's RADIUS servers until one answers.
#pragma once

#include <set>

#include "control_plane/radius/packet.h"
#include "control_plane/radius/service_channel.h"
#include "control_plane/radius/unclaimed_replies.h"

namespace ipsecgw::radius {

// Adds one of the events that `endpoint events` shows. kind is a string literal.
using EventReporter = std::function<void(const proto::RemoteEndpointRecord&, std::string_view kind,
                                         std::string_view message)>;

inline constexpr std::string_view timeout_event = "radius_timeout";

struct Request {
  // The source port and the identifier follow from key. A server takes equal requests with one key
  // for retransmissions, whichever controller sends them.
  [[nodiscard]] static Request create(const proto::RemoteEndpointRecord& endpoint, Code code,
                                      std::uint64_t key);

  Vni vni = 0;
  std::uint64_t endpoint_uid = 0;
  std::uint16_t source_port = 0;
  Packet packet;
  // The server that has the conversation's State. Without one, each server is tried.
  std::optional<Endpoint> server;
  // If set, every controller has this Accounting-Request, and sends it only while this holds.
  std::function<bool()> is_sender;
};

struct Reply {
  Endpoint server;
  Bytes bytes;  // A packet that has passed verify_response().
};

class Client {
 public:
  // Of each tenant, on one controller.
  static constexpr std::size_t max_access_request_count = 256;
  static constexpr std::size_t max_accounting_request_count = 4'096;
  // A server answers the first request of a conversation without waiting for a person.
  static constexpr std::size_t transmissions_per_server = 3;
  static constexpr Duration min_interval = 1s;
  static constexpr Duration min_first_request_timeout = 9s;
  // FreeRADIUS repeats a lost reply only for 5 s.
  static constexpr Duration max_conversation_interval = 3s;
  static constexpr Duration max_accounting_interval = 30s;
  static constexpr Duration accounting_timeout = 5min;
  // For this long, a server that has missed a first request is tried after the others.
  static constexpr Duration silent_server_hold_time = 1min;

  // The error of a timeout has ErrorCode::unavailable.
  using Callback = std::function<void(const Expected<Reply>&)>;

  Client(ControllerContext& context, ServiceChannel& channel, EventReporter report_event)
      : context_(context), channel_(channel), report_event_(std::move(report_event)) {}

  // Returns false, and does nothing, if the tenant is at its limit. callback runs after this
  // returns, unless another controller sends the request.
  [[nodiscard]] bool start_request(const std::string& tenant, Request request, Callback callback);
  void handle_response(const ServiceChannel::Input& input);

  [[nodiscard]] std::size_t count_access_requests() const;

 private:
  // The VNI, source port and identifier, and then a number that is unique.
  using Key = std::tuple<Vni, std::uint16_t, std::uint8_t, std::uint64_t>;
  enum class Budget : std::uint8_t { access, accounting, standby };

  struct PendingRequest {
    explicit PendingRequest(EventLoop& loop) : timer(loop) {}

    [[nodiscard]] bool is_accounting() const {
      return request.packet.code == Code::accounting_request;
    }

    Request request;
    Callback callback;
    std::pair<std::string, Budget> account;
    TimePoint start_time;
    Duration interval = min_interval;
    std::vector<Endpoint> servers;  // In the order of their use.
    std::size_t transmission_count = 0;
    std::string discard_reason;  // Of the latest invalid reply.
    Timer timer;
  };

  // Returns whether input has ended a request.
  bool match_response(const ServiceChannel::Input& input);
  void advance_request(Key key);
  [[nodiscard]] Expected<void> send_request(const proto::RemoteEndpointRecord& endpoint,
                                            PendingRequest& pending);
  [[nodiscard]] std::vector<Endpoint> list_servers(const proto::RemoteEndpointRecord& endpoint,
                                                   const Request& request);
  void mark_silent_server(const proto::RemoteEndpointRecord& endpoint, const Endpoint& server);
  [[nodiscard]] static Duration get_timeout(const proto::RemoteEndpointRecord& endpoint,
                                            const PendingRequest& pending);
  [[nodiscard]] static Error make_timeout_error(const proto::RemoteEndpointRecord& endpoint,
                                                const PendingRequest& pending);
  // Returns the request's callback.
  Callback remove_request(const Key& key);

  ControllerContext& context_;
  ServiceChannel& channel_;
  EventReporter report_event_;
  std::map<Key, PendingRequest> requests_;
  std::uint64_t last_request_number_ = 0;
  std::map<std::pair<std::string, Budget>, std::size_t> request_counts_;  // None is zero.
  std::set<std::pair<std::uint64_t, Endpoint>> silent_servers_;  // With the endpoint's uid.
  UnclaimedReplies unclaimed_replies_{context_.loop};
  // Those that arrived before this controller had seen the session's change.
  UnclaimedReplies early_accounting_replies_{context_.loop};
  CallbackScope scope_;
};

}  // namespace ipsecgw::radius
