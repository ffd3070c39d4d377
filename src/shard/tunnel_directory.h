// Finds the tunnel of an IKE message, on any controller.
#pragma once

#include "crypto/master_key.h"
#include "ike/half_open_sa.h"
#include "shard/certificate_checker.h"
#include "shard/secondary_index.h"
#include "store/cluster_state.h"

namespace ipsecgw {

// Names one tunnel for all time, although its index is reused.
struct TunnelReference {
  TunnelIndex index = 0;
  std::uint64_t uid = 0;
};

struct AuthenticationFailure {
  std::string message;  // For the operator: it may name the tunnels of several tenants.

  // The event for a tenant, if the failure concerns one tunnel. tunnel is null otherwise, and valid
  // until the mirror's next update.
  const proto::TunnelRecord* tunnel = nullptr;
  std::string_view event_kind;
  std::string event_message;
  // Tenants choose their peer_id freely, so a peer that sent only that may be another tenant's
  // device, whose address must not be shown.
  bool may_show_peer = false;
};

class TunnelDirectory {
 public:
  // The tunnels that one IKE_AUTH request is tried against. They are the oldest, so
  // that no tenant can lock out another's peer by creating tunnels with its identity.
  static constexpr std::size_t max_candidate_count = 32;

  TunnelDirectory(const ClusterState& state, const MasterKey& master_key);

  // Returns the tunnel that request names as the responder, or null.
  [[nodiscard]] const proto::TunnelRecord* find_by_gateway_id(
      const ike::AuthRequest& request) const;
  // Searches the stored sessions.
  [[nodiscard]] std::optional<TunnelReference> find_by_spi(ike::IkeSpi local_spi) const;

  // Returns the tenants under whose authorities authenticate_peer() needs request verified.
  [[nodiscard]] std::set<std::string> list_certificate_tenants(
      const ike::AuthRequest& request) const;

  // The candidate is the tunnel whose gateway_id the request names as IDr. If there is none, the
  // candidates are the tunnels whose peer_id is IDi. Succeeds if exactly one candidate has that
  // peer_id, belongs to frontend_group and has the PSK that the request was signed with, or a
  // tenant that accepts its certificate.
  [[nodiscard]] Expected<TunnelReference, AuthenticationFailure> authenticate_peer(
      const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
      const CertificateVerdicts& verdicts, const std::string& frontend_group) const;

 private:
  // The create_revision and the index of a tunnel.
  using Candidate = std::pair<Revision, TunnelIndex>;
  using TunnelList = std::vector<const proto::TunnelRecord*>;
  using Match = Expected<const proto::TunnelRecord*, AuthenticationFailure>;

  [[nodiscard]] Expected<TunnelList, AuthenticationFailure> list_candidates(
      const ike::AuthRequest& request) const;
  [[nodiscard]] Match match_psk(const ike::HalfOpenSa& half_open_sa,
                                const ike::AuthRequest& request,
                                const TunnelList& candidates) const;
  [[nodiscard]] Match match_certificate(const ike::AuthRequest& request,
                                        const CertificateVerdicts& verdicts,
                                        const TunnelList& candidates) const;

  const ClusterState& state_;
  const MasterKey& master_key_;
  SecondaryIndex<ike::IkeSpi, TunnelIndex> tunnels_by_spi_;
  SecondaryIndex<std::string, Candidate> tunnels_by_gateway_id_;
  SecondaryIndex<std::string, Candidate> tunnels_by_peer_id_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
