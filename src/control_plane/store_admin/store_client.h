// Blocking calls to store members, for commands that have no event loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "control_plane/store/store_generation.h"
#include "proto/etcd.pb.h"
#include "shared/common/address.h"
#include "shared/common/time.h"
#include "shared/rpc/tls_credentials.h"

namespace grpc {
class Channel;
}

namespace ipsecgw {

template <typename Request, typename Response>
struct StoreMethod {
  const char* path;
  Duration timeout = 10s;
};

namespace etcd_methods {

using namespace proto::etcd;

inline constexpr StoreMethod<RangeRequest, RangeResponse> range{"/etcdserverpb.KV/Range"};
inline constexpr StoreMethod<TxnRequest, TxnResponse> txn{"/etcdserverpb.KV/Txn"};
inline constexpr StoreMethod<CompactionRequest, Empty> compact{"/etcdserverpb.KV/Compact", 5min};
inline constexpr StoreMethod<Empty, StatusResponse> status{"/etcdserverpb.Maintenance/Status", 1s};
inline constexpr StoreMethod<AlarmRequest, AlarmResponse> alarm{"/etcdserverpb.Maintenance/Alarm"};
inline constexpr StoreMethod<Empty, Empty> defragment{"/etcdserverpb.Maintenance/Defragment", 5min};
inline constexpr StoreMethod<Empty, MemberListResponse> list_members{
    "/etcdserverpb.Cluster/MemberList", 2s};
inline constexpr StoreMethod<MemberAddRequest, MemberAddResponse> add_member{
    "/etcdserverpb.Cluster/MemberAdd", 2s};
inline constexpr StoreMethod<MemberRequest, Empty> remove_member{
    "/etcdserverpb.Cluster/MemberRemove", 2s};
inline constexpr StoreMethod<MemberRequest, Empty> promote_member{
    "/etcdserverpb.Cluster/MemberPromote", 2s};
inline constexpr StoreMethod<MemberRequest, Empty> update_member{
    "/etcdserverpb.Cluster/MemberUpdate", 2s};
inline constexpr StoreMethod<MemberRequest, Empty> move_leader{
    "/etcdserverpb.Maintenance/MoveLeader", 2s};
inline constexpr StoreMethod<HashRequest, HashResponse> hash{"/etcdserverpb.Maintenance/HashKV"};

}  // namespace etcd_methods

class StoreClient {
 public:
  // Returns the generations that other processes have seen.
  using ReportFetcher = std::function<std::vector<proto::GenerationReport>()>;

  explicit StoreClient(TlsCredentials tls, ReportFetcher fetch_reports = nullptr)
      : tls_(std::move(tls)), fetch_reports_(std::move(fetch_reports)) {}

  // Sends request once. An error names endpoint.
  template <typename Request, typename Response>
  Expected<Response> call_method(const Endpoint& endpoint, StoreMethod<Request, Response> method,
                                 const Request& request = {}) {
    Response response;
    RETURN_IF_ERROR(exchange_messages(endpoint, method.path, method.timeout, request, response));
    return response;
  }

  // From now on, check_quorum() fails for a cluster whose generation is below min_number or below
  // that of one of endpoints. If one of them is silent, fetch_reports may have a later one.
  void exclude_obsolete_generations(const std::vector<Endpoint>& endpoints,
                                    std::uint32_t min_number = 0);
  // The member's later reads have every write that was acknowledged before this call.
  [[nodiscard]] Expected<void> synchronize_member(const Endpoint& endpoint);
  // Succeeds if the member answers a linearizable read: it votes, has a quorum and has caught up.
  [[nodiscard]] Expected<void> check_quorum(const Endpoint& endpoint);
  // Returns the first of endpoints that passes check_quorum().
  [[nodiscard]] Expected<Endpoint> find_quorum_member(const std::vector<Endpoint>& endpoints);

 private:
  Expected<void> exchange_messages(const Endpoint& endpoint, const std::string& path,
                                   Duration timeout, const google::protobuf::Message& request,
                                   google::protobuf::Message& response);

  TlsCredentials tls_;
  ReportFetcher fetch_reports_;
  GenerationFilter generations_;
  bool has_silent_member_ = false;  // Its generation is unknown.
  std::map<Endpoint, std::shared_ptr<grpc::Channel>> channels_;
};

}  // namespace ipsecgw
