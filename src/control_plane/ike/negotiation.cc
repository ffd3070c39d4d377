#include "control_plane/ike/negotiation.h"

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

template <typename T>
bool contains_value(const std::vector<T>& list, T value) {
  return std::ranges::find(list, value) != list.end();
}

template <typename T>
std::optional<T> select_algorithm(const std::vector<T>& allowed, const std::vector<T>& offered) {
  const auto found = std::ranges::find_first_of(allowed, offered);
  return found == allowed.end() ? std::nullopt : std::optional(*found);
}

std::optional<DhGroup> select_group(const std::vector<DhGroup>& allowed,
                                    std::vector<DhGroup> offered, DhGroup preferred) {
  if (offered.empty()) offered.push_back(DhGroup::none);
  if (contains_value(allowed, preferred) && contains_value(offered, preferred)) return preferred;
  return select_algorithm(allowed, offered);
}

// A response names the transform NONE only if the request did.
template <typename T>
std::vector<T> make_optional_transform(T selected, const std::vector<T>& offered) {
  return contains_value(offered, selected) ? std::vector{selected} : std::vector<T>{};
}

// Narrows proposal to the first allowed cipher that it can be used with, and returns that cipher's
// integrity algorithm.
std::optional<Integrity> narrow_to_cipher(const auto& policy, Proposal& proposal) {
  for (const Cipher cipher : policy.ciphers) {
    const std::optional<Integrity> integrity =
        get_properties(cipher).is_aead
            ? Integrity::none
            : select_algorithm(policy.integrity_algorithms, proposal.integrity_algorithms);
    if (!integrity || !contains_value(proposal.ciphers, cipher)) continue;
    proposal.ciphers = {cipher};
    proposal.integrity_algorithms =
        make_optional_transform(*integrity, proposal.integrity_algorithms);
    return integrity;
  }
  return std::nullopt;
}

// Narrows proposal to at most one additional key exchange, of any transform type. Each other type
// must be absent or offer NONE (RFC 9370, section 2.2.1).
std::optional<Kem> narrow_to_kem(const std::vector<Kem>& allowed, DhGroup group,
                                 Proposal& proposal) {
  auto& lists = proposal.additional_key_exchanges;
  const auto is_mandatory = [](const std::vector<Kem>& list) {
    return !list.empty() && !contains_value(list, Kem::none);
  };
  const auto mandatory_count = std::ranges::count_if(lists, is_mandatory);
  for (const Kem kem : allowed) {
    const auto selected_list = std::ranges::find_if(lists, [&](const std::vector<Kem>& list) {
      return contains_value(list, kem) && mandatory_count == (is_mandatory(list) ? 1 : 0);
    });
    if (kem == Kem::none ? mandatory_count > 0
                         : group == DhGroup::none || selected_list == lists.end()) {
      continue;
    }
    for (auto list = lists.begin(); list != lists.end(); ++list) {
      *list = make_optional_transform(list == selected_list ? kem : Kem::none, *list);
    }
    return kem;
  }
  return std::nullopt;
}

// proposal is a result of narrow_to_kem().
std::uint8_t find_kem_index(const Proposal& proposal, Kem kem) {
  const auto& lists = proposal.additional_key_exchanges;
  if (kem == Kem::none) return 0;
  return static_cast<std::uint8_t>(std::ranges::find(lists, std::vector{kem}) - lists.begin());
}

std::optional<Selection<IkeSuite>> match_proposal(const IkePolicy& policy, const Proposal& offered,
                                                  DhGroup preferred_group) {
  if (offered.protocol != Protocol::ike || !offered.esn_modes.empty()) return std::nullopt;
  const auto prf = select_algorithm(policy.prfs, offered.prfs);
  const auto group = select_group(policy.groups, offered.groups, preferred_group);
  Proposal selected = offered;
  const auto integrity = narrow_to_cipher(policy, selected);
  if (!integrity || !prf || !group) return std::nullopt;
  const auto kem = narrow_to_kem(policy.kems, *group, selected);
  if (!kem) return std::nullopt;
  selected.prfs = {*prf};
  selected.groups = {*group};
  const IkeSuite suite{selected.ciphers.front(),      *prf, *integrity, *group, *kem,
                       find_kem_index(selected, *kem)};
  return Selection<IkeSuite>{suite, std::move(selected)};
}

std::optional<Selection<EspSuite>> match_proposal(const EspPolicy& policy, const Proposal& offered,
                                                  DhGroup preferred_group) {
  if (offered.protocol != Protocol::esp || offered.spi == 0 || !offered.prfs.empty()) {
    return std::nullopt;
  }
  const auto esn = select_algorithm(policy.esn_modes, offered.esn_modes);
  const auto group = select_group(policy.groups, offered.groups, preferred_group);
  Proposal selected = offered;
  const auto integrity = narrow_to_cipher(policy, selected);
  if (!integrity || !esn || !group) return std::nullopt;
  const auto kem = narrow_to_kem(policy.kems, *group, selected);
  if (!kem) return std::nullopt;
  selected.groups = make_optional_transform(*group, offered.groups);
  selected.esn_modes = {*esn};
  const EspSuite suite{selected.ciphers.front(),      *esn, *group, *integrity, *kem,
                       find_kem_index(selected, *kem)};
  return Selection<EspSuite>{suite, std::move(selected)};
}

tl::unexpected<Failure> make_group_failure(DhGroup offered_group, DhGroup selected_group) {
  WireWriter data;
  data.write_integer<std::uint16_t>(selected_group);
  return make_unexpected(
      Failure{{NotifyType::invalid_ke_payload, data.take_output()},
              fmt::format("the key exchange uses group {}, but the selected proposal has {}",
                          to_string(offered_group), to_string(selected_group))});
}

template <typename Suite, typename SaPolicy>
Negotiated<Selection<Suite>> select_first_match(const SaPolicy& policy,
                                                std::span<const Proposal> offered,
                                                DhGroup offered_group) {
  std::optional<Selection<Suite>> alternative;
  for (const Proposal& proposal : offered) {
    if (!proposal.unknown_transform_types.empty()) continue;
    auto selection = match_proposal(policy, proposal, offered_group);
    if (selection && selection->suite.group == offered_group) return std::move(*selection);
    if (!alternative) alternative = std::move(selection);
  }
  if (!alternative) {
    return make_failure(NotifyType::no_proposal_chosen, "offered {}; allowed {}",
                        format_proposals(offered),
                        format_proposals(make_proposals(policy, 0, policy.groups.front())));
  }
  // Without PFS the KE payload is ignored (section 3.3.6).
  if (alternative->suite.group == DhGroup::none) return std::move(*alternative);
  return make_group_failure(offered_group, alternative->suite.group);
}

// Returns groups without none, and with first_group in front.
std::vector<DhGroup> order_groups(std::vector<DhGroup> groups, DhGroup first_group) {
  std::erase(groups, DhGroup::none);
  std::stable_partition(groups.begin(), groups.end(),
                        [&](DhGroup group) { return group == first_group; });
  return groups;
}

void append_proposal(Proposal proposal, std::vector<Proposal>& proposals) {
  proposal.number = static_cast<std::uint8_t>(proposals.size() + 1);
  proposals.push_back(std::move(proposal));
}

// Appends base with the policy's ciphers. AEADs need a proposal of their own (section 3.3).
void append_with_ciphers(const auto& policy, const Proposal& base,
                         std::vector<Proposal>& proposals) {
  const bool prefers_aead = get_properties(policy.ciphers.front()).is_aead;
  for (const bool is_aead : {prefers_aead, !prefers_aead}) {
    Proposal proposal = base;
    std::ranges::copy_if(policy.ciphers, std::back_inserter(proposal.ciphers),
                         [&](Cipher cipher) { return get_properties(cipher).is_aead == is_aead; });
    if (!is_aead) proposal.integrity_algorithms = policy.integrity_algorithms;
    if (!proposal.ciphers.empty()) append_proposal(std::move(proposal), proposals);
  }
}

// Optional ML-KEM is two proposals, because a peer without RFC 9370 skips each that has its
// transform types.
void append_with_kems(const auto& policy, const Proposal& base, std::vector<Proposal>& proposals) {
  Proposal hybrid = base;
  if (std::vector<Kem> kems = require_kem(policy).kems; !kems.empty() && !base.groups.empty()) {
    if (policy.offered_kem_index) {
      hybrid.additional_key_exchanges.at(*policy.offered_kem_index) = kems;
    } else {
      kems.push_back(Kem::none);
      hybrid.additional_key_exchanges.fill(kems);
    }
    append_with_ciphers(policy, hybrid, proposals);
  }
  if (contains_value(policy.kems, Kem::none)) append_with_ciphers(policy, base, proposals);
}

// Many devices list AES-CBC first, although it costs a node more than their AEADs.
Negotiated<Selection<EspSuite>> select_preferring_aead(const EspPolicy& policy,
                                                       std::span<const Proposal> offered,
                                                       DhGroup offered_group) {
  if (get_properties(policy.ciphers.front()).is_aead) {
    EspPolicy aead_policy = policy;
    const auto erased_count = std::erase_if(
        aead_policy.ciphers, [](Cipher cipher) { return !get_properties(cipher).is_aead; });
    if (erased_count > 0) {
      auto selection = select_first_match<EspSuite>(aead_policy, offered, offered_group);
      if (selection && selection->suite.group == offered_group) return selection;
    }
  }
  return select_first_match<EspSuite>(policy, offered, offered_group);
}

// Whether policy would accept one of offered if it did not require ML-KEM.
bool lacks_only_kem(IkePolicy policy, std::span<const Proposal> offered) {
  if (contains_value(policy.kems, Kem::none)) return false;
  policy.kems = {Kem::none};
  return std::ranges::any_of(offered, [&](const Proposal& proposal) {
    return match_proposal(policy, proposal, DhGroup::none).has_value();
  });
}

tl::unexpected<Failure> make_missing_kem_failure(std::span<const Proposal> offered) {
  return make_unexpected(Failure{
      {NotifyType::no_proposal_chosen},
      fmt::format("post_quantum is required, but no ML-KEM was negotiated; the peer sent {}",
                  format_proposals(offered)),
      ml_kem_missing_cause});
}

}  // namespace

bool has_additional_key_exchange(const Proposal& proposal) {
  return !std::ranges::all_of(proposal.additional_key_exchanges, &std::vector<Kem>::empty);
}

std::vector<Proposal> make_proposals(const IkePolicy& policy, IkeSpi spi, DhGroup first_group) {
  const Proposal proposal{.protocol = Protocol::ike,
                          .spi = spi,
                          .prfs = policy.prfs,
                          .groups = order_groups(policy.groups, first_group)};
  std::vector<Proposal> proposals;
  append_with_kems(policy, proposal, proposals);
  return proposals;
}

// Optional PFS is two proposals, which works even with a peer that lacks the group NONE.
std::vector<Proposal> make_proposals(const EspPolicy& policy, Spi spi, DhGroup first_group) {
  std::vector<Proposal> proposals;
  const bool prefers_pfs = first_group != DhGroup::none;
  for (const bool uses_pfs : {prefers_pfs, !prefers_pfs}) {
    Proposal proposal{.protocol = Protocol::esp, .spi = spi, .esn_modes = policy.esn_modes};
    if (uses_pfs) proposal.groups = order_groups(policy.groups, first_group);
    if (uses_pfs ? !proposal.groups.empty() : contains_value(policy.groups, DhGroup::none)) {
      append_with_kems(policy, proposal, proposals);
    }
  }
  return proposals;
}

void prefer_cipher(Cipher current_cipher, std::vector<Proposal>& proposals) {
  const std::vector<Proposal> alternatives = std::exchange(proposals, {});
  for (Proposal proposal : alternatives) {
    if (proposal.ciphers.size() > 1 && contains_value(proposal.ciphers, current_cipher)) {
      proposal.ciphers = {current_cipher};
      append_proposal(std::move(proposal), proposals);
    }
  }
  for (const Proposal& proposal : alternatives) append_proposal(proposal, proposals);
}

Negotiated<Selection<IkeSuite>> select_proposal(const IkePolicy& policy,
                                                std::span<const Proposal> offered,
                                                DhGroup offered_group) {
  // ML-KEM is worth the round trip of INVALID_KE_PAYLOAD.
  if (std::ranges::any_of(offered, has_additional_key_exchange)) {
    auto hybrid = select_first_match<IkeSuite>(require_kem(policy), offered, offered_group);
    if (hybrid || hybrid.error().notify.type == NotifyType::invalid_ke_payload) return hybrid;
  }
  if (lacks_only_kem(policy, offered)) return make_missing_kem_failure(offered);
  return select_first_match<IkeSuite>(policy, offered, offered_group);
}

Negotiated<Selection<EspSuite>> select_proposal(const EspPolicy& policy,
                                                std::span<const Proposal> offered,
                                                DhGroup offered_group) {
  if (std::ranges::any_of(offered, has_additional_key_exchange)) {
    if (auto hybrid = select_preferring_aead(require_kem(policy), offered, offered_group))
      return hybrid;
  }
  return select_preferring_aead(policy, offered, offered_group);
}

Negotiated<Selection<IkeSuite>> select_sa_init_proposal(const IkePolicy& policy,
                                                        const Payloads& peer_payloads,
                                                        DhGroup offered_group) {
  if (peer_payloads.find_notify(NotifyType::intermediate_exchange_supported) != nullptr) {
    return select_proposal(policy, peer_payloads.proposals, offered_group);
  }
  std::vector<Proposal> offered = peer_payloads.proposals;
  std::erase_if(offered, has_additional_key_exchange);
  if (offered.empty() && !peer_payloads.proposals.empty()) {
    return make_failure(NotifyType::no_proposal_chosen,
                        "the peer sent {} without INTERMEDIATE_EXCHANGE_SUPPORTED",
                        format_proposals(peer_payloads.proposals));
  }
  return select_proposal(policy, offered, offered_group);
}

Negotiated<void> check_ike_suite(const IkePolicy& policy, const IkeSuite& suite,
                                 std::span<const Proposal> offered) {
  const Proposal proposal{.ciphers = {suite.cipher},
                          .integrity_algorithms = std::vector(
                              suite.integrity == Integrity::none ? 0 : 1, suite.integrity),
                          .prfs = {suite.prf},
                          .groups = {suite.group},
                          .additional_key_exchanges = {std::vector{suite.kem}}};
  if (match_proposal(policy, proposal, suite.group)) return {};
  if (lacks_only_kem(policy, {&proposal, 1})) return make_missing_kem_failure(offered);
  return make_failure(
      NotifyType::no_proposal_chosen,
      "offered {}; allowed {}; selected {} before the tunnel was known", format_proposals(offered),
      format_proposals(make_proposals(policy, 0, policy.groups.front())), suite.to_string());
}

DhGroup choose_group(const std::vector<DhGroup>& allowed_groups, DhGroup previous_group) {
  return contains_value(allowed_groups, previous_group) ? previous_group : allowed_groups.front();
}

Negotiated<void> check_single_suite(const Payloads& response) {
  const auto has_alternatives = [](const Proposal& proposal) {
    return std::max({proposal.ciphers.size(), proposal.integrity_algorithms.size(),
                     proposal.prfs.size(), proposal.esn_modes.size()}) > 1 ||
           std::ranges::any_of(proposal.additional_key_exchanges,
                               [](const auto& list) { return list.size() > 1; });
  };
  if (response.proposals.size() <= 1 &&
      std::ranges::none_of(response.proposals, has_alternatives)) {
    return {};
  }
  return make_failure(NotifyType::no_proposal_chosen, "the peer selected {}, expected one suite",
                      format_proposals(response.proposals));
}

Negotiated<void> check_ike_refusal(const IkePolicy& policy, DhGroup offered_group,
                                   const Payloads& response) {
  const Notify* error = response.find_error();
  if (error == nullptr) return check_single_suite(response);
  Failure failure{{error->type},
                  "the peer refused an IKE SA with " +
                      format_proposals(make_proposals(policy, 0, offered_group))};
  if (error->type == NotifyType::no_proposal_chosen && !contains_value(policy.kems, Kem::none)) {
    failure.cause = ml_kem_missing_cause;
  }
  return make_unexpected(std::move(failure));
}

}  // namespace ipsecgw::ike
