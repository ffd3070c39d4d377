#include "control_plane/api/client.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "control_plane/api/http/https_client.h"
#include "shared/common/identifiers.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using IdempotencyKey = Id128<struct IdempotencyKeyTag>;

constexpr int max_round_count = 3;
// Covers AdminClient::max_request_duration, during which a controller keeps a change waiting.
constexpr Duration pending_change_timeout = 5min;
constexpr Duration rate_limit_timeout = 1min;

// What the controllers that gave no final answer returned instead.
struct FailedRound {
  std::vector<std::string> failures;
  std::optional<HttpResponse> stale_response;
  std::optional<HttpResponse> unauthorized_response;
  std::size_t unauthorized_count = 0;
  bool has_timeout = false;
  bool has_pending_change = false;  // A live controller was still working on it.
};

Expected<Json> parse_body(const HttpResponse& response) {
  if (response.is_error()) return make_unexpected(parse_error_response(response));
  if (response.status == HttpStatus::no_content) return Json();
  Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) {
    return make_error(ErrorCode::internal, "the response body is not a JSON object");
  }
  return body;
}

class FailoverClient final : public ApiClient {
 public:
  FailoverClient(const ApiClientConfig& config, std::vector<HttpsOrigin> origins,
                 std::unique_ptr<HttpsClient> https_client)
      : authorization_("Bearer " + config.token),
        attempt_timeout_(config.attempt_timeout),
        first_connect_timeout_(config.first_connect_timeout),
        check_stale_response_(config.check_stale_response),
        origins_(std::move(origins)),
        https_client_(std::move(https_client)) {}

  Expected<Json> get_resource(std::string_view path) override { return call_api("GET", path, ""); }

  Expected<Json> list_resources(std::string_view path) override {
    return list_first_resources(path, std::numeric_limits<std::size_t>::max());
  }

  Expected<Json> list_first_resources(std::string_view path, std::size_t max_count) override {
    const char separator = path.find('?') == std::string_view::npos ? '?' : '&';
    Json items = Json::array();
    for (std::string page_path(path);;) {
      ASSIGN_OR_RETURN(Json page, get_resource(page_path));
      if (!page["items"].is_array()) {
        return make_error(ErrorCode::invalid_argument, "{} is not a list", quote_text(path));
      }
      for (Json& item : page["items"]) {
        items.push_back(std::move(item));
        if (items.size() == max_count) return items;
      }
      const Json& token = page["next_page_token"];
      if (!token.is_string()) return items;
      page_path = fmt::format("{}{}page_token={}", path, separator,
                              encode_url_component(token.get<std::string>()));
    }
  }

  Expected<Json> post_resource(std::string_view path, const Json& body) override {
    return send_json("POST", path, body);
  }

  Expected<Json> patch_resource(std::string_view path, const Json& body) override {
    return send_json("PATCH", path, body);
  }

  Expected<void> delete_resource(std::string_view path) override {
    RETURN_IF_ERROR(call_api("DELETE", path, ""));
    return {};
  }

 private:
  Expected<Json> send_json(std::string method, std::string_view path, const Json& body) {
    try {
      return call_api(std::move(method), path, body.dump());
    } catch (const Json::type_error&) {
      return make_error(ErrorCode::invalid_argument, "the request has text that is not UTF-8");
    }
  }

  Expected<Json> call_api(std::string method, std::string_view path, std::string body) {
    if (!boost::urls::parse_origin_form(path)) {
      return make_error(ErrorCode::invalid_argument, "{} is not a valid path", quote_text(path));
    }
    HttpRequest request{std::move(method), std::string(path), authorization_, "", std::move(body)};
    if (request.method != "GET") {
      request.idempotency_key = IdempotencyKey::generate(random_).to_string();
    }
    const TimePoint deadline = Clock::now() + rate_limit_timeout;
    while (true) {
      ASSIGN_OR_RETURN(const HttpResponse response, send_request(request));
      if (response.status == HttpStatus::accepted) {
        if (Clock::now() < deadline) continue;
        return make_error(ErrorCode::unavailable, "the change is stored, but is not complete yet");
      }
      const Duration delay = response.retry_after_seconds * 1s;
      if (delay == 0s || Clock::now() + delay > deadline) return parse_body(response);
      std::this_thread::sleep_for(delay);
    }
  }

  Expected<HttpResponse> send_request(const HttpRequest& request) {
    const TimePoint deadline = Clock::now() + pending_change_timeout;
    Duration timeout = attempt_timeout_;
    for (int round_count = 1;; ++round_count, timeout *= 2) {
      auto response = try_each_controller(request, timeout,
                                          round_count == 1 ? first_connect_timeout_ : timeout);
      if (response) return std::move(*response);
      const FailedRound& round = response.error();
      // A controller with current data may only have missed first_connect_timeout_.
      const bool is_round_conclusive = round_count > 1 || !round.has_timeout;
      if (round.stale_response && is_round_conclusive) {
        if (check_stale_response_) RETURN_IF_ERROR(check_stale_response_());
        return *round.stale_response;
      }
      if (round.unauthorized_count == origins_.size()) return *round.unauthorized_response;
      const bool is_refused = round.unauthorized_response && is_round_conclusive;
      const bool has_next_round =
          round_count < max_round_count || (round.has_pending_change && Clock::now() < deadline);
      if (is_refused || !round.has_timeout || !has_next_round) {
        return make_error(is_refused ? ErrorCode::unauthenticated : ErrorCode::unavailable,
                          "no controller completed the request: {}",
                          fmt::join(round.failures, "; "));
      }
    }
  }

  Expected<HttpResponse, FailedRound> try_each_controller(const HttpRequest& request,
                                                          Duration timeout,
                                                          Duration connect_timeout) {
    FailedRound round;
    for (std::size_t count = 0; count < origins_.size(); ++count) {
      const HttpsOrigin& origin = origins_[origin_index_];
      const auto add_failure = [&](const std::string& message) {
        round.failures.push_back(fmt::format("{} ({})", origin.to_string(), message));
      };
      auto response = https_client_->send_request(origin, request, timeout, connect_timeout);
      if (!response) {
        round.has_timeout |= response.error().is_timeout;
        round.has_pending_change |= request.method != "GET" && response.error().is_timeout &&
                                    response.error().was_server_alive;
        add_failure(response.error().message);
      } else if (response->status == HttpStatus::service_unavailable) {
        add_failure(parse_error_response(*response).message);
      } else if (response->status == HttpStatus::unauthorized) {
        // Each controller has its own configured token, and they differ during a rotation.
        add_failure(parse_error_response(*response).message);
        round.unauthorized_response = std::move(*response);
        ++round.unauthorized_count;
      } else if (response->is_stale) {
        round.stale_response = std::move(*response);
      } else {
        return std::move(*response);
      }
      origin_index_ = (origin_index_ + 1) % origins_.size();
    }
    return make_unexpected(std::move(round));
  }

  std::string authorization_;
  Duration attempt_timeout_;
  Duration first_connect_timeout_;
  std::function<Expected<void>()> check_stale_response_;
  std::vector<HttpsOrigin> origins_;
  std::size_t origin_index_ = 0;
  std::unique_ptr<HttpsClient> https_client_;
  SecureRandom random_;
};

}  // namespace

Expected<std::unique_ptr<ApiClient>> ApiClient::create(const ApiClientConfig& config) {
  if (config.endpoints.empty()) {
    return make_field_error(ErrorCode::invalid_argument, "endpoint", "is required");
  }
  if (config.token.empty() ||
      !std::all_of(config.token.begin(), config.token.end(), absl::ascii_isgraph)) {
    return make_field_error(ErrorCode::invalid_argument, "token",
                            "expected printable ASCII characters without spaces");
  }
  std::vector<HttpsOrigin> origins;
  for (const std::string& endpoint : config.endpoints) {
    ASSIGN_OR_RETURN(origins.emplace_back(), HttpsOrigin::parse(endpoint));
  }
  ASSIGN_OR_RETURN(auto https_client, HttpsClient::create(config.ca_certificate));
  return std::make_unique<FailoverClient>(config, std::move(origins), std::move(https_client));
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace ipsecgw
