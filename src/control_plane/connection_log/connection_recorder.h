// Derives the entries of the connection log from the changes of all tunnels.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/connection_log/log_trimmer.h"
#include "control_plane/connection_log/log_writer.h"

namespace ipsecgw {

// It follows committed records and not IKE's events, so a rekey, a reauthentication of an office
// and a step that is repeated after a takeover add no entry.
class ConnectionRecorder {
 public:
  explicit ConnectionRecorder(ControllerContext& context);

  // Says why one of the tunnel's IKE SAs ends. The entry has it if that was the last.
  void set_end_reason(TunnelIndex index, std::string_view reason);
  [[nodiscard]] std::uint64_t get_dropped_entry_count() const {
    return writer_.get_dropped_entry_count();
  }

 private:
  using Entry = proto::ConnectionLogEntry;

  void handle_session_change(TunnelIndex index, const Stored<proto::SessionRecord>* previous,
                             const Stored<proto::SessionRecord>* current);
  void handle_tunnel_change(TunnelIndex index, const Stored<proto::TunnelRecord>* previous,
                            const Stored<proto::TunnelRecord>* current);
  void add_entry(const proto::TunnelRecord& tunnel, Entry::Kind kind,
                 proto::ConnectionChange change, const proto::Endpoint& peer,
                 std::string reason = "");

  ControllerContext& context_;
  ConnectionLogWriter writer_{context_};
  ConnectionLogTrimmer trimmer_{context_};
  absl::flat_hash_map<TunnelIndex, std::string> end_reasons_;  // Until the session's next commit.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
