// What answers on a store member's client endpoint until its etcd starts.
#pragma once

#include <memory>
#include <set>

#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

inline constexpr StoreMethod<proto::StandbyRequest, proto::StandbyStatus> standby_method{
    "/ipsecgw.proto.StoreStandby/GetStatus", 1s};

// It serves standby_method, and fails etcd's methods with the wait reason, so that controllers can
// pass the reason on.
class StandbyServer {
 public:
  // A repair that is abandoned must not take effect later, so its command repeats the request.
  static constexpr Duration lost_members_lifetime = 5s;

  [[nodiscard]] static Expected<std::unique_ptr<StandbyServer>> start(const StoreConfig& config,
                                                                      proto::StandbyStatus status);
  virtual ~StandbyServer() = default;

  virtual void set_status(proto::StandbyStatus status) = 0;
  [[nodiscard]] virtual proto::StandbyRequest get_repair_request() = 0;
  // Returns the disk in a recent LogReport of that member, with the status's present token.
  [[nodiscard]] virtual std::optional<proto::StoreDisk> find_reported_log(
      const std::string& name) = 0;
};

}  // namespace ipsecgw
