// Tells a crashed process from a silent one: the machine of the first answers for it with ICMP.
#pragma once

#include <set>

#include "proto/membership.pb.h"
#include "shared/common/address.h"
#include "shared/common/event_loop.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Sends one datagram to endpoint, and runs on_refusal on the event loop if that port is closed.
using PortProber = std::function<void(const Endpoint& endpoint, Task on_refusal)>;

// Sans-I/O. Used on one event loop.
class CrashDetector {
 public:
  // loop must outlive this object. on_crash runs when get_crashed_owners() gains an owner.
  CrashDetector(EventLoop& loop, PortProber probe_port, Duration failure_timeout, Task on_crash)
      : loop_(loop),
        probe_port_(std::move(probe_port)),
        failure_timeout_(failure_timeout),
        on_crash_(std::move(on_crash)) {}

  void handle_request(const proto::PortProbeRequest& request);

  // An owner stays for failure_timeout, by which time the witness reports its silence.
  [[nodiscard]] const std::set<OwnerId>& get_crashed_owners() const { return crashed_owners_; }

 private:
  void record_crash(const OwnerId& owner);

  EventLoop& loop_;
  PortProber probe_port_;
  Duration failure_timeout_;
  Task on_crash_;
  std::set<OwnerId> crashed_owners_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
