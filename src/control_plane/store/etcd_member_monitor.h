#pragma once

#include "control_plane/store/etcd_connection.h"

namespace ipsecgw {

// Polls the status of every etcd member. Requests succeed while a minority of the members is lost,
// so they do not reveal that loss.
class EtcdMemberMonitor {
 public:
  static constexpr Duration poll_interval = 500ms;

  // loop and connection must outlive this object. endpoints are those of connection.
  EtcdMemberMonitor(EventLoop& loop, EtcdConnection& connection,
                    const std::vector<Endpoint>& endpoints);

  void set_expected_members(const std::vector<Endpoint>& endpoints);
  // Names each expected member that is not known to vote. Empty if every member votes.
  [[nodiscard]] std::string describe_faults() const;

 private:
  struct MemberStatus {
    Endpoint endpoint;
    std::string_view fault;
    bool is_call_pending = false;
    bool is_expected = true;
  };

  void poll_members();

  EtcdConnection& connection_;
  std::vector<MemberStatus> members_;
  Timer poll_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
