// Runs one tunnel's BGP session. The tunnel's IKE session commits its changes.
#pragma once

#include <memory>

#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// It takes one pointer until the tunnel has BGP.
class TunnelBgp {
 public:
  // A device that sends faster gets its acknowledgements later, and TCP slows it down.
  static constexpr Duration commit_interval = 250ms;
  static constexpr std::int64_t commit_burst = 16;

  TunnelBgp();
  ~TunnelBgp();

  void handle_packet(const TunnelContext& context, const proto::HostPacket& packet);
  // Returns the time of the next timeout.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context);
  // Returns what must replace the BGP part of the mirror's record, or null.
  [[nodiscard]] const proto::BgpRecord* find_proposal() const;
  // The owner runs an older record than its predecessor did.
  void handle_record_loss();

 private:
  struct State;

  // Returns false if the tunnel has no BGP.
  [[nodiscard]] bool create_state(const TunnelContext& context);

  std::unique_ptr<State> state_;
};

}  // namespace ipsecgw
