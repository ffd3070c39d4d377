#include "data_plane/node/crash_detector.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void CrashDetector::handle_request(const proto::PortProbeRequest& request) {
  const auto send_probe = [this, owner = to_owner_id(request.owner()),
                           endpoint = to_endpoint(request.endpoint())] {
    if (crashed_owners_.contains(owner)) return;
    probe_port_(endpoint, scope_.bind_callback([this, owner] { record_crash(owner); }));
  };
  // An exiting process closes its sockets one by one, so the port may outlast the connection.
  for (const Duration delay : {0ms, 5ms, 15ms, 35ms, 75ms}) {
    loop_.post_delayed_task(delay, scope_.bind_callback(send_probe));
  }
}

void CrashDetector::record_crash(const OwnerId& owner) {
  if (!crashed_owners_.insert(owner).second) return;
  loop_.post_delayed_task(failure_timeout_,
                          scope_.bind_callback([this, owner] { crashed_owners_.erase(owner); }));
  on_crash_();
}

}  // namespace ipsecgw
