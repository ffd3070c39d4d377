#include "control_plane/api/api_service.h"

#include "shared/common/document.h"

namespace ipsecgw {
namespace {

// Covers an election in the store, and is shorter than the first timeout of ApiClient.
constexpr Duration synchronization_timeout = 1500ms;

}  // namespace

ApiService::ApiService(ControllerContext& context, AdminClient& admin_client)
    : backend_(context, admin_client), tokens_(context.state), router_(get_api_operations()) {}

void ApiService::handle_request(HttpRequest request, Responder send_response,
                                std::string token_digest) {
  auto body = parse_json_document(request.body.empty() ? "{}" : std::string_view(request.body),
                                  max_request_body_size);
  const auto waiting = std::make_shared<WaitingRequest>(WaitingRequest{
      std::move(request), std::move(send_response), std::move(token_digest), std::move(body)});
  backend_.context.loop.post_task(
      backend_.scope.bind_callback([this, waiting] { wait_for_mirror(waiting); }));
}

// A current mirror has every revocation of a token, and every change that a read must show.
void ApiService::wait_for_mirror(const WaitingHandle& waiting) {
  ControllerContext& context = backend_.context;
  context.store.synchronize_watch(backend_.scope.bind_callback(
      [this, waiting](bool is_synchronized) { resume_request(waiting, is_synchronized); }));
  context.loop.post_delayed_task(synchronization_timeout,
                                 backend_.scope.bind_callback([this, waiting] {
                                   resume_request(waiting, /*is_synchronized=*/false);
                                 }));
}

void ApiService::resume_request(const WaitingHandle& waiting, bool is_synchronized) {
  if (std::exchange(waiting->is_resumed, true)) return;
  backend_.add_job([this, waiting, is_synchronized] {
    run_request(std::move(*waiting), is_synchronized);
    return false;
  });
}

void ApiService::run_request(WaitingRequest waiting, bool is_synchronized) {
  const bool is_stale = !is_synchronized && waiting.request.method == "GET";
  const auto call = std::make_shared<ApiCall>(
      backend_, std::move(waiting.request),
      [is_stale, send_response = std::move(waiting.send_response)](HttpResponse response) {
        response.is_stale = is_stale;
        send_response(std::move(response));
      });
  call->is_store_available = is_synchronized;
  if (!waiting.token_digest.empty()) {
    const std::optional<Principal> principal = tokens_.find_principal(waiting.token_digest);
    if (!principal) {
      return call->send_error({ErrorCode::unauthenticated, "", "the token is not valid"});
    }
    call->principal = *principal;
    // A stale mirror may lack the token's revocation.
    if (const Expected<void> availability = call->check_store_available(); !availability) {
      return call->send_error(availability.error());
    }
  }
  const Expected<void> result = router_.dispatch_call(*call, std::move(waiting.body));
  if (!result) call->send_error(result.error());
}

}  // namespace ipsecgw
