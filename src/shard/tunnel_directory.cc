#include "shard/tunnel_directory.h"

#include "ike/credentials.h"
#include "ike/signature_auth.h"
#include "store/tunnel_secrets.h"

namespace ipsecgw {
namespace {

// The API stores only identities that parse.
std::string get_lookup_key(const std::string& identity_text) {
  const Expected<ike::Identity> identity = ike::Identity::parse(identity_text);
  IPSECGW_CHECK(identity.has_value(), "stored identity '{}' is invalid: {}", identity_text,
                identity.error().message);
  return identity->get_lookup_key();
}

std::string format_name(const proto::TunnelRecord& tunnel) {
  return fmt::format("{}/{}", tunnel.tenant(), tunnel.name());
}

AuthenticationFailure describe_ambiguity(const proto::TunnelRecord& first,
                                         const proto::TunnelRecord& second) {
  return {
      .message = fmt::format("tunnels {} and {} have the same peer_id and pre-shared key, so the "
                             "peer must send a gateway_id as the responder's identity",
                             format_name(first), format_name(second)),
      // Between tenants, the event would disclose a key.
      .tunnel = first.tenant() == second.tenant() ? &first : nullptr,
      .event_kind = "ambiguous_identity",
      .event_message =
          fmt::format("tunnel {} has the same peer_id and pre-shared key", second.name())};
}

// A peer that neither named the tunnel nor has a certificate of its tenant may be another tenant's
// device, whose certificate must not be shown.
AuthenticationFailure describe_certificate_failure(const proto::TunnelRecord& tunnel,
                                                   const ike::CertificateFailure& failure,
                                                   bool is_tunnel_named) {
  const bool may_show_peer = is_tunnel_named || failure.has_known_issuer;
  return {.message = fmt::format("tunnel {}: {}", format_name(tunnel), failure.message),
          .tunnel = &tunnel,
          .event_kind = failure.event_kind,
          .event_message = may_show_peer ? failure.message
                                         : "a peer with the tunnel's peer_id sent no valid "
                                           "certificate of the tenant's authorities",
          .may_show_peer = may_show_peer};
}

}  // namespace

TunnelDirectory::TunnelDirectory(const ClusterState& state, const MasterKey& master_key)
    : state_(state), master_key_(master_key) {
  const auto index_tunnel = [this](TunnelIndex key, const auto* previous, const auto* current) {
    if (previous != nullptr) {
      const Candidate candidate{previous->create_revision, key};
      tunnels_by_gateway_id_.remove_entry(get_lookup_key(previous->record.gateway_id()), candidate);
      tunnels_by_peer_id_.remove_entry(get_lookup_key(previous->record.peer_id()), candidate);
    }
    if (current != nullptr && !current->record.is_deleted() &&
        !current->record.has_remote_session()) {
      const Candidate candidate{current->create_revision, key};
      tunnels_by_gateway_id_.add_entry(get_lookup_key(current->record.gateway_id()), candidate);
      tunnels_by_peer_id_.add_entry(get_lookup_key(current->record.peer_id()), candidate);
    }
  };
  const auto index_session = [this](TunnelIndex key, const auto* previous, const auto* current) {
    if (previous != nullptr) {
      for (const auto spi : previous->record.local_ike_spis())
        tunnels_by_spi_.remove_entry(spi, key);
    }
    if (current != nullptr) {
      for (const auto spi : current->record.local_ike_spis()) tunnels_by_spi_.add_entry(spi, key);
    }
  };
  subscriptions_ = {state.tunnels.watch_entries(index_tunnel),
                    state.sessions.watch_entries(index_session)};
}

std::optional<TunnelReference> TunnelDirectory::find_by_spi(ike::IkeSpi local_spi) const {
  const std::vector<TunnelIndex> indexes = tunnels_by_spi_.list_values(local_spi, 1);
  if (indexes.empty()) return std::nullopt;
  return TunnelReference{indexes.front(), state_.tunnels.find_record(indexes.front())->uid()};
}

std::set<std::string> TunnelDirectory::list_certificate_tenants(
    const ike::AuthRequest& request) const {
  std::set<std::string> tenants;
  if (!ike::has_signature(request.payloads)) return tenants;
  for (const proto::TunnelRecord* tunnel : list_candidates(request).value_or(TunnelList())) {
    if (tunnel->uses_certificates()) tenants.insert(tunnel->tenant());
  }
  return tenants;
}

TunnelDirectory::Match TunnelDirectory::match_psk(const ike::HalfOpenSa& half_open_sa,
                                                  const ike::AuthRequest& request,
                                                  const TunnelList& candidates) const {
  if (candidates.size() == 1 && candidates.front()->uses_certificates()) {
    return make_unexpected(describe_certificate_failure(
        *candidates.front(),
        ike::describe_missing_certificate(request.initiator_id, request.payloads),
        find_by_gateway_id(request) != nullptr));
  }
  const proto::TunnelRecord* match = nullptr;
  for (const proto::TunnelRecord* tunnel : candidates) {
    if (tunnel->uses_certificates()) continue;
    const Expected<SecretBytes> psk = decrypt_psk(master_key_, *tunnel);
    if (!psk) return make_unexpected(AuthenticationFailure{psk.error().message});
    if (!half_open_sa.verify_psk(request, *psk)) continue;
    if (match != nullptr) return make_unexpected(describe_ambiguity(*match, *tunnel));
    match = tunnel;
  }
  if (match == nullptr) {
    const std::string identity = request.initiator_id.to_typed_string();
    return make_unexpected(AuthenticationFailure{
        .message =
            fmt::format("the pre-shared key of {} is wrong; candidate tunnels: {}, first: {}",
                        identity, candidates.size(), format_name(*candidates.front())),
        .tunnel = candidates.size() == 1 ? candidates.front() : nullptr,
        .event_kind = "wrong_key",
        .event_message =
            fmt::format("{} did not authenticate with the tunnel's pre-shared key", identity),
        .may_show_peer = find_by_gateway_id(request) != nullptr});
  }
  return match;
}

TunnelDirectory::Match TunnelDirectory::match_certificate(const ike::AuthRequest& request,
                                                          const CertificateVerdicts& verdicts,
                                                          const TunnelList& candidates) const {
  TunnelList matches;
  AuthenticationFailure failure{fmt::format("no candidate tunnel accepts the certificate of {}",
                                            request.initiator_id.to_typed_string())};
  for (const proto::TunnelRecord* tunnel : candidates) {
    const auto entry = verdicts.find(tunnel->tenant());
    if (!tunnel->uses_certificates() || entry == verdicts.end()) continue;
    if (const ike::CertificateVerdict& verdict = entry->second; verdict) {
      matches.push_back(tunnel);
    } else if (failure.tunnel == nullptr &&
               (candidates.size() == 1 || verdict.error().has_known_issuer)) {
      failure = describe_certificate_failure(*tunnel, verdict.error(),
                                             find_by_gateway_id(request) != nullptr);
    }
  }
  if (matches.empty()) return make_unexpected(failure);
  if (matches.size() == 1) return matches.front();
  // Any tenant can upload any authority. The device checks that the gateway has the name that it
  // asked for, so that name may decide.
  for (const proto::TunnelRecord* tunnel : matches) {
    const auto& names = state_.tenants.find_record(tunnel->tenant())->gateway_certificate().names();
    if (request.responder_id && ike::contains_identity(names, *request.responder_id)) return tunnel;
  }
  return make_unexpected(AuthenticationFailure{
      .message =
          fmt::format("tunnels {} and {} have the same peer_id and accept the same certificate",
                      format_name(*matches[0]), format_name(*matches[1])),
      .tunnel = matches.front(),
      .event_kind = "ambiguous_identity",
      .event_message = "another tunnel has the same peer_id and accepts the same certificate"});
}

Expected<TunnelReference, AuthenticationFailure> TunnelDirectory::authenticate_peer(
    const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
    const CertificateVerdicts& verdicts, const std::string& frontend_group) const {
  ASSIGN_OR_RETURN(const auto candidates, list_candidates(request));
  ASSIGN_OR_RETURN(const proto::TunnelRecord* match,
                   verdicts.empty() ? match_psk(half_open_sa, request, candidates)
                                    : match_certificate(request, verdicts, candidates));
  const std::string& expected_group = state_.networks.find_record(match->vni())->frontend_group();
  if (expected_group != frontend_group) {
    const std::string message =
        fmt::format("tunnel {} belongs to front-end group '{}', but the peer reached '{}'",
                    format_name(*match), expected_group, frontend_group);
    return make_unexpected(AuthenticationFailure{message, match, "wrong_gateway_address", message,
                                                 /*may_show_peer=*/true});
  }
  return TunnelReference{match->index(), match->uid()};
}

const proto::TunnelRecord* TunnelDirectory::find_by_gateway_id(
    const ike::AuthRequest& request) const {
  if (!request.responder_id) return nullptr;
  const std::vector<Candidate> candidates =
      tunnels_by_gateway_id_.list_values(request.responder_id->get_lookup_key(), 1);
  return candidates.empty() ? nullptr : state_.tunnels.find_record(candidates.front().second);
}

Expected<std::vector<const proto::TunnelRecord*>, AuthenticationFailure>
TunnelDirectory::list_candidates(const ike::AuthRequest& request) const {
  const std::string peer_key = request.initiator_id.get_lookup_key();
  if (const proto::TunnelRecord* tunnel = find_by_gateway_id(request)) {
    if (get_lookup_key(tunnel->peer_id()) == peer_key) return std::vector{tunnel};
    const std::string message =
        fmt::format("tunnel {} has peer_id {}, but the peer sent {}", format_name(*tunnel),
                    tunnel->peer_id(), request.initiator_id.to_typed_string());
    return make_unexpected(AuthenticationFailure{message, tunnel, "identity_mismatch", message,
                                                 /*may_show_peer=*/true});
  }
  std::vector<const proto::TunnelRecord*> candidates;
  for (const Candidate& candidate :
       tunnels_by_peer_id_.list_values(peer_key, max_candidate_count)) {
    candidates.push_back(state_.tunnels.find_record(candidate.second));
  }
  if (!candidates.empty()) return candidates;
  return make_unexpected(AuthenticationFailure{
      fmt::format("no tunnel has the peer_id {}", request.initiator_id.to_typed_string())});
}

}  // namespace ipsecgw
