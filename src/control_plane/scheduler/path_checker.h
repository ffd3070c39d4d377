#pragma once

#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Has the front ends of a tunnel's group probe VTEPs, and collects what each of them has seen.
class PathChecker {
 public:
  // By front end. One that has not answered in time has no response.
  using Responses = std::map<IncarnationId, std::optional<proto::PathCheckResponse>>;
  using Callback = std::function<void(const Responses&)>;

  explicit PathChecker(ControllerContext& context) : context_(context) {}

  // Sets the request_id of request, which has probe_routes. Calls callback once, and later.
  void check_path(const std::string& frontend_group, proto::PathCheckRequest request,
                  Callback callback);
  void handle_response(const IncarnationId& frontend, const proto::PathCheckResponse& response);

 private:
  struct Check {
    Responses responses;
    Callback callback;
  };

  void send_request(const proto::PathCheckRequest& request, std::size_t max_recipient_count);
  void finish_check(std::uint64_t request_id);

  ControllerContext& context_;
  std::map<std::uint64_t, Check> checks_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
