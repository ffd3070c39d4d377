#pragma once

#include <set>

#include "load/run_context.h"

namespace ipsecgw::load {

// Configures a plan's resources in the gateway, and connects and disconnects its peers.
// Thread-safe.
class TunnelLifecycle {
 public:
  explicit TunnelLifecycle(const RunContext& context) : context_(context) {}

  [[nodiscard]] Expected<void> create_tenants_and_networks();

  // Creates the tunnels that the gateway does not have, and connects those that it admits. Returns
  // them when all are acknowledged. See scenario::OpenTunnels for handshakes_per_second.
  [[nodiscard]] Expected<TunnelIds> open_tunnels(
      const TunnelIds& ids, std::optional<std::uint32_t> handshakes_per_second = std::nullopt);
  // Moves the tunnels whose group names a node.
  [[nodiscard]] Expected<void> move_to_initial_nodes(const TunnelIds& ids);
  [[nodiscard]] Expected<void> restart_peers(const TunnelIds& ids,
                                             std::optional<std::uint32_t> handshakes_per_second);
  [[nodiscard]] Expected<void> delete_tunnels(const TunnelIds& ids);

  // Sums over the tunnels that the gateway has admitted.
  [[nodiscard]] checker::Commitment sum_commitments();

  // Deletes whatever the run may have created, also after a stop request.
  [[nodiscard]] Expected<void> delete_all_resources();

 private:
  struct ConfiguredTunnels {
    std::map<TunnelId, peer::Credentials> credentials;
    checker::Commitment total_commitment;
  };

  // Applies start_handshake to each tunnel at handshakes_per_second, or else with a bounded number
  // of handshakes in progress.
  [[nodiscard]] Expected<void> run_handshakes(std::span<const TunnelId> ids,
                                              const peer::TunnelCommand& start_handshake,
                                              std::optional<std::uint32_t> handshakes_per_second);
  void record_setups(const TunnelIds& ids, Duration elapsed_time);
  void record_sign_ins(const TunnelIds& ids, TimePoint start_time,
                       std::uint32_t handshakes_per_second);
  [[nodiscard]] bool is_configured(TunnelId id);

  const RunContext& context_;
  Synchronized<ConfiguredTunnels> configured_;
  // Guarded by the mutex of context_.record.
  std::set<TunnelId> acknowledged_tunnels_;
  std::set<std::size_t> acknowledged_tenants_;
};

// Applies command to a limited number of tunnels per second, so that the packets that it
// causes are no burst.
[[nodiscard]] Expected<void> apply_paced_command(const RunContext& context,
                                                 std::span<const TunnelId> ids,
                                                 const peer::TunnelCommand& command);

}  // namespace ipsecgw::load
