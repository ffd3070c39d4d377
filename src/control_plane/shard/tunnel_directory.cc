#include "control_plane/shard/tunnel_directory.h"

#include "control_plane/ike/ppk.h"
#include "control_plane/ike/signature_auth.h"
#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/store/verified_identities.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

std::string format_peer_address(const proto::TunnelRecord& tunnel) {
  return tunnel.peer_address().empty() ? "" : to_ip_address(tunnel.peer_address()).to_string();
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
      .event_message = fmt::format("tunnels {} and {} have the same peer_id and pre-shared key",
                                   first.name(), second.name()),
      .has_valid_credential = true};
}

AuthenticationFailure describe_shared_psk(const proto::TunnelRecord& tunnel) {
  const std::string message = fmt::format(
      "a device that named no gateway_id was refused, because another tenant has had the peer_id "
      "and pre-shared key of tunnel {}",
      format_name(tunnel));
  return {message,
          &tunnel,
          "shared_key",
          message,
          /*may_show_peer=*/false,
          /*has_valid_credential=*/true};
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

// For a request that does not match the pre-shared key of tunnel.
ike::CertificateFailure describe_psk_mismatch(const proto::TunnelRecord& tunnel,
                                              const ike::AuthRequest& request) {
  if (ike::has_signature(request.payloads)) {
    return {"unexpected_certificate",
            request.initiator_id.to_typed_string() +
                " used a certificate, but the tunnel's authentication is psk"};
  }
  const bool has_ppk = !tunnel.encrypted_ppk().empty();
  const auto ppk_check = ike::check_ppk_use(has_ppk, request.payloads);
  return ppk_check ? ike::describe_wrong_key(request.initiator_id, has_ppk) : ppk_check.error();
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
      tunnels_by_gateway_id_.remove_entry(previous->record.gateway_id(), candidate);
      tunnels_by_peer_id_.erase(PeerEntry{ike::get_lookup_key(previous->record.peer_id()),
                                          previous->record.tenant(), candidate});
      tunnels_by_peer_address_.erase(
          PeerEntry{format_peer_address(previous->record), previous->record.tenant(), candidate});
    }
    if (current != nullptr && !current->record.is_deleted() &&
        !current->record.has_remote_session()) {
      const Candidate candidate{current->create_revision, key};
      tunnels_by_gateway_id_.add_entry(current->record.gateway_id(), candidate);
      tunnels_by_peer_id_.emplace(ike::get_lookup_key(current->record.peer_id()),
                                  current->record.tenant(), candidate);
      if (!current->record.peer_address().empty()) {
        tunnels_by_peer_address_.emplace(format_peer_address(current->record),
                                         current->record.tenant(), candidate);
      }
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
    const ike::CertificateFailure failure = describe_psk_mismatch(*candidates.front(), request);
    return make_unexpected(AuthenticationFailure{
        .message =
            fmt::format("the pre-shared key of {} is wrong; candidate tunnels: {}, first: {}",
                        identity, candidates.size(), format_name(*candidates.front())),
        .tunnel = candidates.size() == 1 ? candidates.front() : nullptr,
        .event_kind = failure.event_kind,
        .event_message = failure.message,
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
    const auto entry = verdicts.certificates.find(tunnel->uid());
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
      .event_message = "another tunnel has the same peer_id and accepts the same certificate",
      .has_valid_credential = true});
}

Expected<TunnelReference, AuthenticationFailure> TunnelDirectory::authenticate_peer(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const std::string& frontend_group) const {
  ASSIGN_OR_RETURN(const auto candidates, list_candidates(request));
  return select_tunnel(request, verdicts, frontend_group, candidates);
}

std::vector<AuthenticationFailure> TunnelDirectory::list_tenant_failures(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const std::string& frontend_group, const IpAddress& source) const {
  if (find_by_gateway_id(request) != nullptr) {
    const auto result = authenticate_peer(request, verdicts, frontend_group);
    if (result || result.error().tunnel == nullptr) return {};
    return {result.error()};
  }
  std::vector<AuthenticationFailure> failures;
  const TunnelsByTenant tunnels_by_tenant =
      group_by_tenant(list_by_key(tunnels_by_peer_id_, request.initiator_id.get_lookup_key()));
  for (const auto& [tenant, tunnels] : tunnels_by_tenant) {
    std::ranges::move(list_tunnel_failures(request, verdicts, frontend_group, tunnels),
                      std::back_inserter(failures));
  }
  for (const proto::TunnelRecord* tunnel : list_waiting_tunnels(source)) {
    if (tunnels_by_tenant.contains(tunnel->tenant())) continue;
    failures.push_back({.tunnel = tunnel,
                        .event_kind = "identity_mismatch",
                        .event_message = fmt::format(
                            "a device at {} sent an identity that none of the tenant's tunnels has "
                            "as its peer_id; behind a NAT, that may be its private address",
                            source.to_string())});
  }
  return failures;
}

// Nothing shows which of the tunnels the device was meant for, so each gets the event that it would
// get alone. One that has an IKE SA is the least likely.
std::vector<AuthenticationFailure> TunnelDirectory::list_tunnel_failures(
    const ike::AuthRequest& request, const CredentialVerdicts& verdicts,
    const std::string& frontend_group, CandidateTunnels tunnels) const {
  const auto select_among = [&](const CandidateTunnels& choices) {
    return filter_candidates(request, choices).and_then([&](const auto& candidates) {
      return select_tunnel(request, verdicts, frontend_group, candidates);
    });
  };
  const auto joint_result = select_among(tunnels);
  if (joint_result) return {};
  const bool has_valid_credential = joint_result.error().has_valid_credential;
  const bool has_one_tunnel = tunnels.size() == 1;
  const auto is_connected = std::bind_front(&TunnelDirectory::has_ike_sa, this);
  if (!has_valid_credential && !std::ranges::all_of(tunnels, is_connected))
    std::erase_if(tunnels, is_connected);
  std::vector<AuthenticationFailure> failures;
  for (const proto::TunnelRecord* tunnel : tunnels) {
    const auto result = select_among({tunnel});
    const AuthenticationFailure& failure = result ? joint_result.error() : result.error();
    if (failure.tunnel == nullptr || failure.has_valid_credential != has_valid_credential) continue;
    // The device is probably that of the tenant which has verified the identity.
    if (failure.event_kind == "unverified_identity" && !has_one_tunnel) continue;
    failures.emplace_back(failure).tunnel = tunnel;
    if (failures.size() == max_notified_tunnels_per_tenant) break;
  }
  return failures;
}

CandidateTunnels TunnelDirectory::list_waiting_tunnels(
    const IpAddress& source, const std::optional<ike::Identity>& identity) const {
  CandidateTunnels matches = list_by_key(tunnels_by_peer_address_, source.to_string());
  std::ranges::copy(list_by_key(tunnels_by_peer_id_, source.to_string()),
                    std::back_inserter(matches));
  if (identity) {
    std::ranges::copy(list_by_key(tunnels_by_peer_id_, identity->get_lookup_key()),
                      std::back_inserter(matches));
  }
  CandidateTunnels waiting_tunnels;
  for (const auto& [tenant, tunnels] : group_by_tenant(matches)) {
    CandidateTunnels selected;
    for (const proto::TunnelRecord* tunnel : tunnels) {
      if (selected.size() < max_notified_tunnels_per_tenant && !has_ike_sa(tunnel) &&
          std::ranges::count(selected, tunnel) == 0) {
        selected.push_back(tunnel);
      }
    }
    std::ranges::copy(selected, std::back_inserter(waiting_tunnels));
  }
  return waiting_tunnels;
}

TunnelDirectory::TunnelsByTenant TunnelDirectory::group_by_tenant(const CandidateTunnels& tunnels) {
  TunnelsByTenant tunnels_by_tenant;
  for (const proto::TunnelRecord* tunnel : tunnels) {
    tunnels_by_tenant[tunnel->tenant()].push_back(tunnel);
    if (tunnels_by_tenant.size() > max_notified_tenant_count) return {};
  }
  return tunnels_by_tenant;
}

bool TunnelDirectory::has_ike_sa(const proto::TunnelRecord* tunnel) const {
  const proto::SessionRecord* session = state_.sessions.find_record(tunnel->index());
  return session != nullptr && !session->local_ike_spis().empty();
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
                                                 /*may_show_peer=*/true,
                                                 /*has_valid_credential=*/true});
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
    if (ike::get_lookup_key(tunnel->peer_id()) == peer_key) return std::vector{tunnel};
    const std::string message =
        fmt::format("tunnel {} has peer_id {}, but the peer sent {}", format_name(*tunnel),
                    ike::to_string(tunnel->peer_id()), request.initiator_id.to_typed_string());
    return make_unexpected(AuthenticationFailure{message, tunnel, "identity_mismatch", message,
                                                 /*may_show_peer=*/true});
  }
  return filter_candidates(request, list_by_key(tunnels_by_peer_id_, peer_key));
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
    if (tenants.size() > 1) break;  // The API refuses that, but a migrated store can have it.
  }
  return std::nullopt;
}

CandidateTunnels TunnelDirectory::list_by_key(const absl::btree_set<PeerEntry>& entries,
                                              const std::string& peer_key) const {
  constexpr Candidate last_candidate{std::numeric_limits<Revision>::max(), 0};
  CandidateTunnels tunnels;
  std::size_t tenant_tunnel_count = 0;
  auto entry = entries.lower_bound(PeerEntry{peer_key, "", {}});
  while (entry != entries.end() && std::get<0>(*entry) == peer_key) {
    const auto& [key, tenant, candidate] = *entry;
    if (!tunnels.empty() && tunnels.back()->tenant() != tenant) tenant_tunnel_count = 0;
    tunnels.push_back(state_.tunnels.find_record(candidate.second));
    entry = ++tenant_tunnel_count < max_candidates_per_tenant
                ? std::next(entry)
                : entries.lower_bound(PeerEntry{key, tenant, last_candidate});
  }
  return tunnels;
}

}  // namespace ipsecgw
