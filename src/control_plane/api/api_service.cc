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
  wait_for_mirror(
      [this, waiting](bool is_synchronized) { run_request(std::move(*waiting), is_synchronized); });
}

void ApiService::refresh_tokens(Task on_refresh) {
  wait_for_mirror([on_refresh = std::move(on_refresh)](bool /*is_synchronized*/) { on_refresh(); });
}

// A current mirror has every revocation of a token, and every change that a read must show.
void ApiService::wait_for_mirror(Store::SynchronizeCallback callback) {
  const auto pending_callback = std::make_shared<Store::SynchronizeCallback>(std::move(callback));
  const auto finish_wait = [this, pending_callback](bool is_synchronized) {
    if (!*pending_callback) return;
    backend_.add_job([callback = std::exchange(*pending_callback, nullptr), is_synchronized] {
      callback(is_synchronized);
      return false;
    });
  };
  backend_.context.loop.post_task(backend_.scope.bind_callback([this, finish_wait] {
    backend_.context.store.synchronize_watch(backend_.scope.bind_callback(finish_wait));
    backend_.context.loop.post_delayed_task(
        synchronization_timeout,
        backend_.scope.bind_callback([finish_wait] { finish_wait(/*is_synchronized=*/false); }));
  }));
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
    if (!principal) return call->send_error(make_invalid_token_error());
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
