// The API without sockets and rate limits.
#pragma once

#include "control_plane/api/access/token_directory.h"
#include "control_plane/api/router.h"

namespace ipsecgw {

class ApiService {
 public:
  // Both arguments must outlive this object.
  ApiService(ControllerContext& context, AdminClient& admin_client);

  // Calls send_response once on the event loop, unless this object is destroyed first. Any thread
  // may call it, and that thread parses the body. An empty token_digest means that the caller has
  // verified the token of the configuration file.
  void handle_request(HttpRequest request, Responder send_response, std::string token_digest = "");

  [[nodiscard]] const TokenDirectory& get_tokens() const { return tokens_; }

 private:
  struct WaitingRequest {
    HttpRequest request;
    Responder send_response;
    std::string token_digest;
    Expected<nlohmann::json> body;
    bool is_resumed = false;
  };
  using WaitingHandle = std::shared_ptr<WaitingRequest>;

  void wait_for_mirror(const WaitingHandle& waiting);
  // Does nothing if the request has already been resumed.
  void resume_request(const WaitingHandle& waiting, bool is_synchronized);
  void run_request(WaitingRequest waiting, bool is_synchronized);

  ApiBackend backend_;
  TokenDirectory tokens_;
  Router router_;
};

}  // namespace ipsecgw
