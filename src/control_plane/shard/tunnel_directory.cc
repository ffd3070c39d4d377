#include "control_plane/shard/tunnel_directory.h"

#include "control_plane/ike/signature_auth.h"
#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/store/verified_identities.h"

namespace ipsecgw {
namespace {

// Only a damaged record has an identity that does not parse. No peer's key is empty.
std::string get_lookup_key(const std::string& identity_text) {
  return ike::Identity::parse(identity_text).map(&ike::Identity::get_lookup_key).value_or("");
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
      .tunnel = &first,
      .event_kind = "ambiguous_identity",
      .event_message =
          fmt::format("tunnel {} has the same peer_id and pre-shared key", second.name())};
}

AuthenticationFailure describe_shared_psk(const proto::TunnelRecord& tunnel) {
  const std::string message = fmt::format(
      "a device that named no gateway_id was refused, because another tenant has had the peer_id "
      "and pre-shared key of tunnel {}",
      format_name(tunnel));
  return {message, &tunnel, "shared_key", message};
}

// A candidate with certificates is one that the peer named, or whose tenant has its identity.
AuthenticationFailure describe_certificate_failure(const proto::TunnelRecord& tunnel,
                                                   const ike::CertificateFailure& failure) {
  return {.message = fmt::format("tunnel {}: {}", format_name(tunnel), failure.message),
          .tunnel = &tunnel,
          .event_kind = failure.event_kind,
          .event_message = failure.message,
          .may_show_peer = true};
}

std::optional<TunnelReference> get_first_reference(const ClusterState& state,
                                                   const std::vector<TunnelIndex>& indexes) {
  if (indexes.empty()) return std::nullopt;
  return TunnelReference{indexes.front(), state.tunnels.find_record(indexes.front())->uid()};
}

}  // namespace

TunnelDirectory::TunnelDirectory(const ClusterState& state, const MasterKey& master_key)
    : state_(state), master_key_(master_key) {
  const auto index_tunnel = [this](TunnelIndex key, const auto* previous, const auto* current) {
    if (previous != nullptr) {
      const Candidate candidate{previous->create_revision, key};
      tunnels_by_gateway_id_.remove_entry(get_lookup_key(previous->record.gateway_id()), candidate);
      tunnels_by_peer_id_.erase(PeerEntry{get_lookup_key(previous->record.peer_id()),
                                          previous->record.tenant(), candidate});
    }
    if (current != nullptr && !current->record.is_deleted() &&
        !current->record.has_remote_session()) {
      const Candidate candidate{current->create_revision, key};
      tunnels_by_gateway_id_.add_entry(get_lookup_key(current->record.gateway_id()), candidate);
      tunnels_by_peer_id_.emplace(get_lookup_key(current->record.peer_id()),
                                  current->record.tenant(), candidate);
    }
  };
  const auto index_session = [this](TunnelIndex key, const auto* previous, const auto* current) {
    if (previous != nullptr) {
      for (const auto spi : previous->record.local_ike_spis())
        tunnels_by_spi_.remove_entry(spi, key);
      for (const auto spi : previous->record.proposed_ike_spis())
        tunnels_by_proposed_spi_.remove_entry(spi, key);
    }
    if (current != nullptr) {
      for (const auto spi : current->record.local_ike_spis()) tunnels_by_spi_.add_entry(spi, key);
      for (const auto spi : current->record.proposed_ike_spis())
        tunnels_by_proposed_spi_.add_entry(spi, key);
    }
  };
  const auto index_tenant = [this](const std::string& name, const auto* previous,
                                   const auto* current) {
    if (previous != nullptr) {
      for (const std::string& key : previous->record.verified_identities().lookup_keys())
        tenants_by_identity_.remove_entry(key, name);
    }
    if (current != nullptr) {
      for (const std::string& key : current->record.verified_identities().lookup_keys())
        tenants_by_identity_.add_entry(key, name);
    }
  };
  subscriptions_ = {state.tunnels.watch_entries(index_tunnel),
                    state.tenants.watch_entries(index_tenant),
                    state.sessions.watch_entries(index_session)};
}

std::optional<TunnelReference> TunnelDirectory::find_by_spi(ike::IkeSpi local_spi) const {
  return get_first_reference(state_, tunnels_by_spi_.list_values(local_spi, 1));
}

std::optional<TunnelReference> TunnelDirectory::find_by_proposed_spi(ike::IkeSpi local_spi) const {
  return get_first_reference(state_, tunnels_by_proposed_spi_.list_values(local_spi, 1));
}

bool TunnelDirectory::is_known_spi(ike::IkeSpi local_spi) const {
  return find_by_spi(local_spi) || find_by_proposed_spi(local_spi);
}

TunnelDirectory::Match TunnelDirectory::match_psk(const ike::AuthRequest& request,
                                                  const CredentialVerdicts& verdicts,
                                                  const CandidateTunnels& candidates) const {
  if (candidates.size() == 1 && candidates.front()->uses_certificates()) {
    return make_unexpected(describe_certificate_failure(
        *candidates.front(),
        ike::describe_missing_certificate(request.initiator_id, request.payloads)));
  }
  const proto::TunnelRecord* match = nullptr;
  for (const proto::TunnelRecord* tunnel : candidates) {
    if (!verdicts.psk_tunnel_uids.contains(tunnel->uid())) continue;
    if (tunnel->has_shared_psk() && find_by_gateway_id(request) == nullptr) {
      return make_unexpected(describe_shared_psk(*tunnel));
    }
    if (match != nullptr) return make_unexpected(describe_ambiguity(*match, *tunnel));
    match = tunnel;
  }
  if (match == nullptr && !verdicts.decryption_error.empty()) {
    return make_unexpected(AuthenticationFailure{verdicts.decryption_error});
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

TunnelDirectory::Match TunnelDirectory::match_certificate(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const CandidateTunnels& candidates) const {
  CandidateTunnels matches;
  AuthenticationFailure failure{fmt::format("no candidate tunnel accepts the certificate of {}",
                                            request.initiator_id.to_typed_string())};
  for (const proto::TunnelRecord* tunnel : candidates) {
    const auto entry = verdicts.certificates.find(tunnel->tenant());
    if (!tunnel->uses_certificates() || entry == verdicts.certificates.end()) continue;
    if (const ike::CertificateVerdict& verdict = entry->second; verdict) {
      matches.push_back(tunnel);
    } else if (failure.tunnel == nullptr) {
      failure = describe_certificate_failure(*tunnel, verdict.error());
    }
  }
  if (matches.empty()) return make_unexpected(failure);
  if (matches.size() == 1) return matches.front();
  return make_unexpected(AuthenticationFailure{
      .message =
          fmt::format("tunnels {} and {} have the same peer_id and accept the same certificate",
                      format_name(*matches[0]), format_name(*matches[1])),
      .tunnel = matches.front(),
      .event_kind = "ambiguous_identity",
      .event_message = "another tunnel has the same peer_id and accepts the same certificate"});
}

Expected<TunnelReference, AuthenticationFailure> TunnelDirectory::authenticate_peer(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const std::string& frontend_group) const {
  ASSIGN_OR_RETURN(const auto candidates, list_candidates(request));
  return select_tunnel(request, verdicts, frontend_group, candidates);
}

std::vector<AuthenticationFailure> TunnelDirectory::list_tenant_failures(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const std::string& frontend_group) const {
  std::vector<AuthenticationFailure> failures;
  const auto add_failure = [&](const Expected<TunnelReference, AuthenticationFailure>& result) {
    if (!result && result.error().tunnel != nullptr) failures.push_back(result.error());
  };
  if (find_by_gateway_id(request) != nullptr) {
    add_failure(authenticate_peer(request, verdicts, frontend_group));
    return failures;
  }
  std::map<std::string_view, CandidateTunnels> tunnels_by_tenant;
  for (const auto* tunnel : list_by_peer_id(request.initiator_id.get_lookup_key())) {
    tunnels_by_tenant[tunnel->tenant()].push_back(tunnel);
    if (tunnels_by_tenant.size() > max_notified_tenant_count) return {};
  }
  for (const auto& [tenant, tunnels] : tunnels_by_tenant) {
    add_failure(filter_candidates(request, tunnels).and_then([&](const auto& candidates) {
      return select_tunnel(request, verdicts, frontend_group, candidates);
    }));
  }
  return failures;
}

Expected<TunnelReference, AuthenticationFailure> TunnelDirectory::select_tunnel(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const std::string& frontend_group, const CandidateTunnels& candidates) const {
  ASSIGN_OR_RETURN(const proto::TunnelRecord* match,
                   verdicts.certificates.empty()
                       ? match_psk(request, verdicts, candidates)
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

Expected<CandidateTunnels, AuthenticationFailure> TunnelDirectory::list_candidates(
    const ike::AuthRequest& request) const {
  const std::string peer_key = request.initiator_id.get_lookup_key();
  if (const proto::TunnelRecord* tunnel = find_by_gateway_id(request)) {
    if (get_lookup_key(tunnel->peer_id()) == peer_key) return std::vector{tunnel};
    const std::string message =
        fmt::format("tunnel {} has peer_id {}, but the peer sent {}", format_name(*tunnel),
                    tunnel->peer_id(), request.initiator_id.to_typed_string());
    return make_unexpected(AuthenticationFailure{message, tunnel, "identity_mismatch", message,
                                                 /*may_show_peer=*/true});
  }
  return filter_candidates(request, list_by_peer_id(peer_key));
}

Expected<CandidateTunnels, AuthenticationFailure> TunnelDirectory::filter_candidates(
    const ike::AuthRequest& request, const CandidateTunnels& tunnels) const {
  const std::optional<std::string> verified_tenant = find_verified_tenant(request);
  CandidateTunnels candidates = tunnels;
  std::erase_if(candidates, [&](const proto::TunnelRecord* tunnel) {
    return tunnel->uses_certificates() && tunnel->tenant() != verified_tenant;
  });
  const std::string identity = request.initiator_id.to_typed_string();
  if (tunnels.empty()) {
    return make_unexpected(AuthenticationFailure{"no tunnel has the peer_id " + identity});
  }
  const bool has_signature = ike::has_signature(request.payloads);
  if (candidates.size() == tunnels.size() || absl::c_any_of(candidates, [&](const auto* tunnel) {
        return tunnel->uses_certificates() == has_signature;
      })) {
    return candidates;
  }
  const std::string message =
      identity +
      " named no gateway_id, and is not in the verified_identities of its tunnel's tenant alone";
  return make_unexpected(AuthenticationFailure{
      message, tunnels.size() == 1 ? tunnels.front() : nullptr, "unverified_identity", message});
}

// The device checks that the gateway has the name that it asked for, so that name has precedence.
std::optional<std::string> TunnelDirectory::find_verified_tenant(
    const ike::AuthRequest& request) const {
  for (const ike::Identity& identity :
       {request.responder_id.value_or(request.initiator_id), request.initiator_id}) {
    const std::vector<std::string> tenants =
        tenants_by_identity_.list_values(identity.get_lookup_key(), 2);
    if (tenants.size() == 1) return tenants.front();
    if (tenants.size() > 1) break;  // Release 0.2.0 stored such duplicates.
  }
  return std::nullopt;
}

CandidateTunnels TunnelDirectory::list_by_peer_id(const std::string& peer_key) const {
  constexpr Candidate last_candidate{std::numeric_limits<Revision>::max(), 0};
  CandidateTunnels tunnels;
  std::size_t tenant_tunnel_count = 0;
  auto entry = tunnels_by_peer_id_.lower_bound(PeerEntry{peer_key, "", {}});
  while (entry != tunnels_by_peer_id_.end() && std::get<0>(*entry) == peer_key) {
    const auto& [key, tenant, candidate] = *entry;
    if (!tunnels.empty() && tunnels.back()->tenant() != tenant) tenant_tunnel_count = 0;
    tunnels.push_back(state_.tunnels.find_record(candidate.second));
    entry = ++tenant_tunnel_count < max_candidates_per_tenant
                ? std::next(entry)
                : tunnels_by_peer_id_.lower_bound(PeerEntry{key, tenant, last_candidate});
  }
  return tunnels;
}

}  // namespace ipsecgw
