#include "control_plane/store_admin/store_client.h"

#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/record_key.h"
#include "shared/rpc/grpc_channel.h"

namespace ipsecgw {
namespace {

constexpr Duration quorum_timeout = 1s;

}  // namespace

void StoreClient::exclude_obsolete_generations(const std::vector<Endpoint>& endpoints,
                                               std::uint32_t min_number) {
  generations_ = GenerationFilter(min_number);
  has_silent_member_ = false;
  for (const Endpoint& endpoint : endpoints) {
    proto::etcd::RangeResponse response;
    if (exchange_messages(endpoint, etcd_methods::range.path, quorum_timeout,
                          make_generation_request(), response)) {
      generations_.record_response(response);
    } else {
      has_silent_member_ = true;
    }
  }
  if (!has_silent_member_ || !fetch_reports_) return;
  for (const proto::GenerationReport& report : fetch_reports_()) generations_.record_report(report);
}

Expected<void> StoreClient::synchronize_member(const Endpoint& endpoint) {
  RETURN_IF_ERROR(call_method(endpoint, etcd_methods::txn, make_barrier_request()));
  return {};
}

Expected<void> StoreClient::check_quorum(const Endpoint& endpoint) {
  proto::etcd::RangeRequest request;
  request.set_key(std::string(cluster_record_key));
  proto::etcd::RangeResponse response;
  RETURN_IF_ERROR(
      exchange_messages(endpoint, etcd_methods::range.path, quorum_timeout, request, response));
  if (has_silent_member_ && !generations_.has_cluster(response.header().cluster_id())) {
    RETURN_IF_ERROR(exchange_messages(endpoint, etcd_methods::range.path, quorum_timeout,
                                      make_generation_request(), response));
    generations_.record_response(response);
  }
  return generations_.check_cluster(response.header().cluster_id());
}

Expected<Endpoint> StoreClient::find_quorum_member(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> failures;
  for (const Endpoint& endpoint : endpoints) {
    const Expected<void> status = check_quorum(endpoint);
    if (status) return endpoint;
    failures.push_back(status.error().message);
  }
  return make_error(ErrorCode::unavailable, "the store has no quorum ({})",
                    fmt::join(failures, "; "));
}

Expected<void> StoreClient::exchange_messages(const Endpoint& endpoint, const std::string& path,
                                              Duration timeout,
                                              const google::protobuf::Message& request,
                                              google::protobuf::Message& response) {
  using Stub = grpc::TemplatedGenericStub<google::protobuf::Message, google::protobuf::Message>;
  constexpr int keepalive_interval_ms = 10'000;
  std::shared_ptr<grpc::Channel>& channel = channels_[endpoint];
  if (!channel) channel = create_tls_channel(endpoint, tls_, "store", keepalive_interval_ms);

  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  context.set_deadline(gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
  const auto reader = Stub(channel).PrepareUnaryCall(&context, path, request, &queue);
  grpc::Status status;
  reader->StartCall();
  reader->Finish(&response, &status, &status);
  void* tag = nullptr;
  bool is_ok = false;
  queue.Next(&tag, &is_ok);
  if (status.ok()) return {};
  channel.reset();  // No thread polls it between calls, so it would be slow to reconnect.
  const std::string message = status.error_message().ends_with("database space exceeded")
                                  ? fmt::format("{} first", store_full_message)
                                  : status.error_message();
  return make_error(ErrorCode::unavailable, "{}: {}", endpoint.to_string(), message);
}

}  // namespace ipsecgw
