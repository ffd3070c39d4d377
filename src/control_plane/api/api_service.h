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

  // Calls on_refresh once on the event loop, when get_tokens() has every token that was created
  // before this call, or when the store has failed to answer. Thread-safe.
  void refresh_tokens(Task on_refresh);
  [[nodiscard]] const TokenDirectory& get_tokens() const { return tokens_; }

 private:
  struct WaitingRequest {
    HttpRequest request;
    Responder send_response;
    std::string token_digest;
    Expected<nlohmann::json> body;
  };

  // Thread-safe. Calls callback once, as a job of the backend.
  void wait_for_mirror(Store::SynchronizeCallback callback);
  void run_request(WaitingRequest waiting, bool is_synchronized);

  ApiBackend backend_;
  TokenDirectory tokens_;
  Router router_;
};

}  // namespace ipsecgw
