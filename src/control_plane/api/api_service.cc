#include "control_plane/api/api_service.h"

#include "shared/common/document.h"

namespace ipsecgw {
namespace {

// Covers an election in the store, and is shorter than the first timeout of ApiClient.
constexpr Duration synchronization_timeout = 1500ms;

}  // namespace

Error make_unknown_token_error(bool is_synchronized) {
  if (is_synchronized) return make_invalid_token_error();
  return {ErrorCode::unavailable, "",
          "the store does not answer, so the token was not verified and this attempt changed "
          "nothing"};
}

ApiService::ApiService(ControllerContext& context, AdminClient& admin_client,
                       std::function<bool()> is_store_nearly_full)
    : backend_(context, admin_client), tokens_(context.state), router_(get_api_operations()) {
  backend_.is_store_nearly_full = std::move(is_store_nearly_full);
}

void ApiService::handle_request(HttpRequest request, Responder send_response,
                                std::string token_digest) {
  auto body = parse_json_document(request.body.empty() ? "{}" : std::string_view(request.body),
                                  max_request_body_size);
  const auto waiting = std::make_shared<WaitingRequest>(WaitingRequest{
      std::move(request), std::move(send_response), std::move(token_digest), std::move(body)});
  wait_for_mirror(
      [this, waiting](bool is_synchronized) { run_request(std::move(*waiting), is_synchronized); });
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
    if (!principal) return call->send_error(make_unknown_token_error(is_synchronized));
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
