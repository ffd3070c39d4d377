// Decides within seconds whether the remote client of one session is still there.
#pragma once

#include <optional>
#include <vector>

#include "control_plane/ike/step.h"
#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// It serves every SessionProbe that arrives while it runs. Transmissions are counted instead of
// time, so that a slow store or a paused controller makes no client appear dead.
class ClientProbe {
 public:
  static constexpr Duration transmission_interval = 500ms;
  static constexpr unsigned max_transmission_count = 6;

  enum class Action : std::uint8_t { none, transmit, drop_client, displace_client };

  void add_request(const proto::SessionProbe& request);
  // Call it only while no datagram of the session waits. Returns what is due.
  [[nodiscard]] Action poll_action(TimePoint current_time);
  // The next transmission follows one interval after the previous one has left.
  void postpone_transmission(TimePoint current_time);
  // Tells the scheduler that the client has answered from source.
  void report_answer(const TunnelContext& context, const Endpoint& source) const;

  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  [[nodiscard]] const std::vector<Endpoint>& get_sign_in_sources() const {
    return sign_in_sources_;
  }

 private:
  std::vector<std::uint64_t> probe_ids_;
  std::vector<Endpoint> sign_in_sources_;
  unsigned transmission_count_ = 0;
  bool is_displacing_ = false;
  TimePoint deadline_;
};

}  // namespace ipsecgw
