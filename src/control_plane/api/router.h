// Matches calls to operations by method and path, and authorizes them.
#pragma once

#include "control_plane/api/api_call.h"

namespace ipsecgw {

class Router {
 public:
  // operations must outlive this object.
  explicit Router(const std::vector<ApiOperation>& operations);

  // Completes call, which has its request and principal, and runs its handler. body is the result
  // of parsing the request's body. An error has not been sent yet.
  [[nodiscard]] Expected<void> dispatch_call(ApiCall& call, Expected<nlohmann::json> body) const;

 private:
  struct Route {
    const ApiOperation* operation;
    std::vector<std::string> segments;
  };

  std::vector<Route> routes_;
};

}  // namespace ipsecgw
