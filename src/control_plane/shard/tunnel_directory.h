// Finds the tunnel of an IKE message, on any controller.
#pragma once

#include <map>

#include "control_plane/ike/half_open_sa.h"
#include "control_plane/shard/credential_checker.h"
#include "control_plane/shard/secondary_index.h"
#include "control_plane/store/cluster_state.h"
#include "shared/crypto/master_key.h"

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
  bool has_valid_credential =
      false;  // It then concerns only the tunnels that have that credential.
};

class TunnelDirectory {
 public:
  // A request that names no gateway_id is tried against this many tunnels of each tenant, the
  // oldest ones. A limit on the total would let one tenant's tunnels displace another's.
  static constexpr std::size_t max_candidates_per_tenant = 32;
  // Bounds the writes that one unauthenticated request causes.
  static constexpr std::size_t max_notified_tenant_count = 64;
  static constexpr std::size_t max_notified_tunnels_per_tenant = 8;

  TunnelDirectory(const ClusterState& state, const MasterKey& master_key);

  // Returns the tunnel that request names as the responder, or null.
  [[nodiscard]] const proto::TunnelRecord* find_by_gateway_id(
      const ike::AuthRequest& request) const;
  // Searches the stored sessions.
  [[nodiscard]] std::optional<TunnelReference> find_by_spi(ike::IkeSpi local_spi) const;
  // Searches the stored sessions' pending rekeys for the one that creates that IKE SA.
  [[nodiscard]] std::optional<TunnelReference> find_by_proposed_spi(ike::IkeSpi local_spi) const;
  // Whether either search finds it.
  [[nodiscard]] bool is_known_spi(ike::IkeSpi local_spi) const;

  // The candidate is the tunnel whose gateway_id the request names as IDr. If there is none, the
  // candidates are the tunnels whose peer_id is IDi. One with certificates is then a candidate only
  // if its tenant has IDr, or else IDi, as a verified identity, because anybody can copy an
  // authority.
  [[nodiscard]] Expected<CandidateTunnels, AuthenticationFailure> list_candidates(
      const ike::AuthRequest& request) const;

  // Succeeds if exactly one candidate belongs to frontend_group and has the PSK that the request
  // was signed with, or a tenant that accepts its certificate.
  [[nodiscard]] Expected<TunnelReference, AuthenticationFailure> authenticate_peer(
      const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
      const std::string& frontend_group) const;

  // For a request from source that authenticate_peer() refused, returns the failures that each
  // tenant would get if it were the only one, so that no tenant's events depend on another's
  // tunnels.
  [[nodiscard]] std::vector<AuthenticationFailure> list_tenant_failures(
      const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
      const std::string& frontend_group, const IpAddress& source) const;

  // For a failure that precedes IKE_AUTH. Returns the tunnels without an IKE SA whose peer_id or
  // peer_address is source, or whose peer_id is identity, within the limits on notifications.
  [[nodiscard]] CandidateTunnels list_waiting_tunnels(
      const IpAddress& source, const std::optional<ike::Identity>& identity = {}) const;

 private:
  // The create_revision and the index of a tunnel.
  using Candidate = std::pair<Revision, TunnelIndex>;
  // The lookup key of a tunnel's peer_id or the text of its peer_address, and its tenant.
  using PeerEntry = std::tuple<std::string, std::string, Candidate>;
  using Match = Expected<const proto::TunnelRecord*, AuthenticationFailure>;

  using TunnelsByTenant = std::map<std::string_view, CandidateTunnels>;

  [[nodiscard]] CandidateTunnels list_by_key(const absl::btree_set<PeerEntry>& entries,
                                             const std::string& peer_key) const;
  // Returns nothing if there are more than max_notified_tenant_count tenants.
  [[nodiscard]] static TunnelsByTenant group_by_tenant(const CandidateTunnels& tunnels);
  [[nodiscard]] bool has_ike_sa(const proto::TunnelRecord* tunnel) const;
  // tunnels have the request's peer_id, and one tenant.
  [[nodiscard]] std::vector<AuthenticationFailure> list_tunnel_failures(
      const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
      const std::string& frontend_group, CandidateTunnels tunnels) const;
  [[nodiscard]] std::optional<std::string> find_verified_tenant(
      const ike::AuthRequest& request) const;
  // tunnels have the request's peer_id.
  [[nodiscard]] Expected<CandidateTunnels, AuthenticationFailure> filter_candidates(
      const ike::AuthRequest& request, const CandidateTunnels& tunnels) const;
  [[nodiscard]] Expected<TunnelReference, AuthenticationFailure> select_tunnel(
      const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
      const std::string& frontend_group, const CandidateTunnels& candidates) const;
  [[nodiscard]] Match match_psk(const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
                                const CandidateTunnels& candidates) const;
  [[nodiscard]] Match match_certificate(const ike::AuthRequest& request,
                                        const CredentialVerdicts& verdicts,
                                        const CandidateTunnels& candidates) const;

  const ClusterState& state_;
  const MasterKey& master_key_;
  SecondaryIndex<ike::IkeSpi, TunnelIndex> tunnels_by_spi_;
  SecondaryIndex<ike::IkeSpi, TunnelIndex> tunnels_by_proposed_spi_;
  SecondaryIndex<std::string, Candidate> tunnels_by_gateway_id_;
  absl::btree_set<PeerEntry> tunnels_by_peer_id_;
  absl::btree_set<PeerEntry> tunnels_by_peer_address_;
  SecondaryIndex<std::string, std::string> tenants_by_identity_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
