// Asks shards whether the remote clients of their sessions answer, and from where.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "control_plane/store/controller_context.h"
#include "proto/session.pb.h"

namespace ipsecgw {

// A probe has no negative answer: the shard removes the IKE SAs of a client that stays silent,
// which ends its session.
class SessionProber {
 public:
  explicit SessionProber(ControllerContext& context) : context_(context) {}

  // Returns the source of the client's answer, or sends probe and returns nullopt. An answer counts
  // only for the probe.id() that asked for it, so it is never older than the first such call.
  [[nodiscard]] std::optional<Endpoint> poll_answer(const proto::TunnelRecord& session,
                                                    const proto::SessionProbe& probe);
  void handle_answer(const proto::SessionProbeAnswer& answer);

 private:
  struct Entry {
    std::optional<Endpoint> answer_source;
    TimePoint next_send_time;
    bool is_in_use = false;  // Since the last call of remove_unused_entries().
  };

  void remove_unused_entries();

  ControllerContext& context_;
  // By probe ID and tunnel uid.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Entry> entries_;
  Timer expiry_timer_{context_.loop};
};

}  // namespace ipsecgw
