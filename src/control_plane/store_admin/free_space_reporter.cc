#include "control_plane/store_admin/free_space_reporter.h"

#include <absl/strings/numbers.h>

#include <thread>

#include "control_plane/store_admin/key_range.h"

namespace ipsecgw {
namespace {

constexpr Duration request_poll_interval = 250ms;
constexpr Duration report_poll_interval = 20ms;
constexpr Duration report_timeout = 30s;

// Its value is empty for a request, and a decimal number of bytes for the answer.
std::string get_free_space_key(std::uint64_t member_id) {
  return fmt::format("{}free-space/{:x}", space_repair_key_prefix, member_id);
}

// The put is nested, so that a full store accepts it.
proto::etcd::TxnRequest make_free_space_write(const std::string& key, const std::string& value) {
  proto::etcd::TxnRequest request;
  add_put_operation(*request.add_success()->mutable_txn(), key, value);
  return request;
}

Expected<proto::etcd::RangeResponse> read_local_key(StoreClient& client, const Endpoint& endpoint,
                                                    const std::string& key) {
  proto::etcd::RangeRequest request;
  request.set_key(key);
  request.set_serializable(true);
  return client.call_method(endpoint, etcd_methods::range, request);
}

// Returns at the first error.
Expected<void> poll_free_space_requests(const StoreConfig& config, StoreClient& client) {
  const Endpoint& endpoint = config.local_member.client_endpoint;
  ASSIGN_OR_RETURN(const auto status, client.call_method(endpoint, etcd_methods::status));
  const std::string key = get_free_space_key(status.header().member_id());
  for (;; std::this_thread::sleep_for(request_poll_interval)) {
    ASSIGN_OR_RETURN(const auto stored, read_local_key(client, endpoint, key));
    if (stored.kvs().empty() || !stored.kvs(0).value().empty()) continue;
    std::error_code error;
    const auto space = std::filesystem::space(config.data_directory, error);
    auto answer = make_free_space_write(key, std::to_string(error ? 0 : space.available));
    add_revision_comparison(answer, key, stored.kvs(0).mod_revision());
    RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, answer));
  }
}

}  // namespace

void answer_free_space_requests(const StoreConfig& config, StoreClient& client) {
  std::ignore = poll_free_space_requests(config, client);
}

Expected<std::uint64_t> fetch_free_space(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto generation,
                   read_local_key(client, endpoint, std::string(store_generation_key)));
  const std::string key = get_free_space_key(generation.header().member_id());
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, make_free_space_write(key, "")));
  for (const TimePoint deadline = Clock::now() + report_timeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(report_poll_interval);
    ASSIGN_OR_RETURN(const auto stored, read_local_key(client, endpoint, key));
    if (stored.kvs().empty()) return make_error(ErrorCode::aborted, "another repair has started");
    std::uint64_t byte_count = 0;
    if (absl::SimpleAtoi(stored.kvs(0).value(), &byte_count)) return byte_count;
  }
  return make_error(ErrorCode::unavailable,
                    "store member {} has not reported its free disk space within {:g} s; restart "
                    "it with `ipsecgw serve store`",
                    endpoint.to_string(), to_seconds(report_timeout));
}

}  // namespace ipsecgw
