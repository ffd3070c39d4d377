#include "control_plane/scheduler/capacity_client.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Together they stay below ApiClientConfig::attempt_timeout.
constexpr Duration query_interval = 300ms;
constexpr int max_query_count = 6;

}  // namespace

void CapacityClient::request_report(proto::CapacityQuery query, Callback callback) {
  query.set_query_id(context_.random.generate_integer<std::uint64_t>());
  callbacks_[query.query_id()] = std::move(callback);
  send_query(query, /*attempt_count=*/0);
}

void CapacityClient::send_query(const proto::CapacityQuery& query, int attempt_count) {
  if (!callbacks_.contains(query.query_id())) return;
  if (attempt_count == max_query_count) {
    return callbacks_.extract(query.query_id())
        .mapped()(make_error(ErrorCode::unavailable,
                             "no scheduler has answered; run `ipsecgw cluster show`"));
  }
  if (const auto* lease = context_.state.leases.find_record(scheduler_lease_index)) {
    proto::ControlMessage message;
    *message.mutable_capacity_query() = query;
    context_.transport.send_message(to_incarnation_id(lease->holder()), std::move(message));
  }
  context_.loop.post_delayed_task(
      query_interval,
      scope_.bind_callback([this, query, attempt_count] { send_query(query, attempt_count + 1); }));
}

void CapacityClient::handle_report(const proto::CapacityReport& report) {
  if (const auto entry = callbacks_.extract(report.query_id())) entry.mapped()(report);
}

}  // namespace ipsecgw
