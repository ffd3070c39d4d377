// The API without sockets and rate limits.
#pragma once

#include "control_plane/api/access/token_directory.h"
#include "control_plane/api/router.h"

namespace ipsecgw {

// For a token that the mirror lacks. Only a synchronized mirror shows that it is invalid.
[[nodiscard]] Error make_unknown_token_error(bool is_synchronized);

class ApiService {
 public:
  // context and admin_client must outlive this object.
  ApiService(
      ControllerContext& context, AdminClient& admin_client,
      std::function<bool()> is_store_nearly_full = [] { return false; });

  // Calls send_response once on the event loop, unless this object is destroyed first. Any thread
  // may call it, and that thread parses the body. An empty token_digest means that the caller has
  // verified the token of the configuration file.
  void handle_request(HttpRequest request, Responder send_response, std::string token_digest = "");

  // Calls callback once on the event loop: with true when get_tokens() has every token that was
  // created before this call, or with false when the store has failed to answer. Thread-safe.
  void wait_for_mirror(Store::SynchronizeCallback callback);
  [[nodiscard]] const TokenDirectory& get_tokens() const { return tokens_; }

 private:
  struct WaitingRequest {
    HttpRequest request;
    Responder send_response;
    std::string token_digest;
    Expected<nlohmann::json> body;
  };

  void run_request(WaitingRequest waiting, bool is_synchronized);

  ApiBackend backend_;
  TokenDirectory tokens_;
  Router router_;
};

}  // namespace ipsecgw
