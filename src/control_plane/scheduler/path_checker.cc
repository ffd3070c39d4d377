#include "control_plane/scheduler/path_checker.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_prober_count = 3;
constexpr Duration probe_timeout = 400ms;
constexpr Duration response_timeout = 800ms;

}  // namespace

void PathChecker::check_path(const std::string& frontend_group, proto::PathCheckRequest request,
                             Callback callback) {
  const auto request_id = context_.random.generate_integer<std::uint64_t>();
  Check& check = checks_[request_id] = {.callback = std::move(callback)};
  for (const auto& [incarnation, frontend] : context_.state.frontends.get_entries()) {
    if (frontend.record.group().name() == frontend_group) check.responses.try_emplace(incarnation);
  }
  request.set_request_id(request_id);
  send_request(request, max_prober_count);
  request.clear_probe_routes();
  const auto request_responses = [this, request] {
    send_request(request, SIZE_MAX);
    context_.loop.post_delayed_task(
        response_timeout,
        scope_.bind_callback([this, id = request.request_id()] { finish_check(id); }));
  };
  context_.loop.post_delayed_task(probe_timeout, scope_.bind_callback(request_responses));
}

void PathChecker::send_request(const proto::PathCheckRequest& request,
                               std::size_t max_recipient_count) {
  const auto check = checks_.find(request.request_id());
  if (check == checks_.end()) return;
  proto::ControlMessage message;
  *message.mutable_path_check_request() = request;
  for (std::size_t count = 0; const auto& [frontend, response] : check->second.responses) {
    if (count++ < max_recipient_count) context_.transport.send_message(frontend, message);
  }
}

void PathChecker::handle_response(const IncarnationId& frontend,
                                  const proto::PathCheckResponse& response) {
  const auto check = checks_.find(response.request_id());
  if (check == checks_.end()) return;
  Responses& responses = check->second.responses;
  responses[frontend] = response;
  if (std::ranges::all_of(responses, [](const auto& entry) { return entry.second.has_value(); })) {
    finish_check(response.request_id());
  }
}

void PathChecker::finish_check(std::uint64_t request_id) {
  const auto check = checks_.extract(request_id);
  if (check) check.mapped().callback(check.mapped().responses);
}

}  // namespace ipsecgw
