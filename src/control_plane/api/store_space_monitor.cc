#include "control_plane/api/store_space_monitor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <condition_variable>

#include "control_plane/store/space_polling.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

constexpr double max_used_fraction = 0.9;

std::optional<double> find_metric(const std::string& page, const char* prefix) {
  for (absl::string_view line : absl::StrSplit(page, '\n')) {
    if (double value = 0; absl::ConsumePrefix(&line, prefix) && absl::SimpleAtod(line, &value)) {
      return value;
    }
  }
  return std::nullopt;
}

// The database's file grows only when it has no free pages, so those do not count.
bool exceeds_used_fraction(const std::string& page) {
  const auto used_bytes = find_metric(page, "etcd_mvcc_db_total_size_in_use_in_bytes ");
  const auto quota_bytes = find_metric(page, "etcd_server_quota_backend_bytes ");
  return used_bytes && quota_bytes > 0 && *used_bytes > max_used_fraction * *quota_bytes;
}

}  // namespace

StoreSpaceMonitor::StoreSpaceMonitor(const std::vector<Endpoint>& endpoints,
                                     const TlsCredentials& tls) {
  for (const Endpoint& endpoint : endpoints) {
    auto client =
        HttpsClient::create(tls.ca_certificate, tls.certificate, as_byte_span(tls.private_key));
    if (client) {
      members_.push_back({{endpoint.address.to_string(), endpoint.port}, std::move(*client)});
    } else {
      log_warning("cannot monitor the store's size: {}", client.error().to_string());
    }
  }
  if (members_.empty()) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { poll_members(stop_token); });
}

void StoreSpaceMonitor::poll_members(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  for (std::size_t index = 0; !stop_token.stop_requested(); ++index) {
    Member& member = members_[index % members_.size()];
    const auto response = member.client->send_request(member.origin, {"GET", "/metrics"},
                                                      space_request_timeout, space_request_timeout);
    member.is_nearly_full = response && exceeds_used_fraction(response->body);
    is_nearly_full_ = std::ranges::any_of(members_, &Member::is_nearly_full);
    stop_condition.wait_for(lock, stop_token, space_poll_interval, [] { return false; });
  }
}

}  // namespace ipsecgw
