// Ends the sessions that a RADIUS server's Disconnect-Request names (RFC 5176).
#pragma once

#include <absl/container/btree_set.h>

#include "control_plane/radius/client.h"
#include "control_plane/store/admin_submitter.h"

namespace ipsecgw::radius {

// Of the controllers, the holder of the shard that the network's VNI selects answers.
class DisconnectServer {
 public:
  static constexpr Duration max_timestamp_error = 5min;  // RFC 5176, section 6.3.
  static constexpr Duration response_lifetime = 30s;

  DisconnectServer(ControllerContext& context, ServiceChannel& channel,
                   AdminSubmitter submit_request, EventReporter report_event);

  void handle_request(const ServiceChannel::Input& input);

 private:
  // RFC 5176, section 3.5.
  enum class ErrorCause : std::uint16_t {
    none = 0,
    missing_attribute = 402,
    nas_identification_mismatch = 403,
    unsupported_extension = 406,
    session_context_not_found = 503,
    resources_unavailable = 506,
  };
  using Sessions = std::vector<const proto::TunnelRecord*>;
  // The endpoint's uid and the request's source. A request without an Event-Timestamp can equal an
  // earlier one, and only its source port then shows that it is new (RFC 5176, section 2.3).
  using RequestKey = std::tuple<std::uint64_t, Endpoint, Authenticator>;

  // It stays for retransmissions, which would otherwise find no session, or a newer one.
  struct Deletion {
    std::size_t pending_count = 0;
    ErrorCause cause = ErrorCause::none;
  };

  [[nodiscard]] Expected<Packet> authenticate_request(const ServiceChannel::Input& input) const;
  [[nodiscard]] Expected<Sessions, ErrorCause> find_sessions(
      const proto::RemoteEndpointRecord& endpoint, const Packet& request) const;
  void delete_sessions(const ServiceChannel::Input& input, const Packet& request,
                       const Sessions& sessions);
  void send_response(const proto::RemoteEndpointRecord& endpoint, const Endpoint& destination,
                     const Packet& request, ErrorCause cause);

  ControllerContext& context_;
  ServiceChannel& channel_;
  AdminSubmitter submit_request_;
  EventReporter report_event_;
  absl::btree_set<std::tuple<Vni, std::string, TunnelIndex>> sessions_by_user_;
  std::map<RequestKey, Deletion> deletions_;
  std::uint64_t response_count_ = 0;
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw::radius
