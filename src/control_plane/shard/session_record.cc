#include "control_plane/shard/session_record.h"

#include "control_plane/bgp/connection.h"
#include "control_plane/shard/tunnel_policy.h"
#include "control_plane/store/bgp_settings.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {
namespace {

// Above the usual skew between controllers, so that a takeover restores few sessions.
constexpr Duration max_deadline_error = 1s;
// Leaves room for the key and the conditions.
constexpr std::size_t max_record_byte_count = Transaction::max_byte_count - 1000;

std::string encrypt_field(const TunnelContext& context, std::string_view label,
                          ByteSpan plaintext) {
  const ControllerContext& controller = context.services.controller;
  return controller.master_key.encrypt_secret(get_secret_context(label, context.tunnel.record),
                                              plaintext, controller.random);
}

Expected<SecretBytes> decrypt_field(const MasterKey& master_key, const TunnelRecords& records,
                                    std::string_view label, std::string_view encrypted) {
  return master_key.decrypt_secret(get_secret_context(label, records.tunnel.record), encrypted);
}

SecretBytes serialize_sa_set(const proto::SaSet& sa_set) {
  SecretBytes serialized(sa_set.ByteSizeLong());
  sa_set.SerializeToArray(serialized.data(), static_cast<int>(serialized.size()));
  return serialized;
}

Expected<proto::SaSet> decrypt_record_sa_set(const MasterKey& master_key,
                                             const TunnelRecords& records,
                                             const proto::SessionRecord& record) {
  proto::SaSet sa_set;
  if (record.sa_set_version() == 0) return sa_set;
  ASSIGN_OR_RETURN(const SecretBytes plaintext,
                   decrypt_field(master_key, records, sa_set_label, record.encrypted_sa_set()));
  if (sa_set.ParseFromArray(plaintext.data(), static_cast<int>(plaintext.size()))) return sa_set;
  return make_error(ErrorCode::internal, "the stored SA set is malformed");
}

void attach_record(const TunnelContext& context, const proto::SessionRecord& record,
                   proto::SaSet& sa_set) {
  sa_set.set_version(record.sa_set_version());
  sa_set.set_record_id(record.state_id());
  for (const proto::BgpRouteGroup& group : record.bgp().learned()) {
    if (!sa_set.has_learned_prefixes()) break;
    sa_set.mutable_learned_prefixes()->mutable_ipv4_prefixes()->append(group.ipv4_prefixes());
    sa_set.mutable_learned_prefixes()->mutable_ipv6_prefixes()->append(group.ipv6_prefixes());
  }
  if (const auto position = bgp::find_echo_position(record.bgp())) {
    *sa_set.mutable_bgp_position() = *position;
  }
  sa_set.set_encrypted_record(
      encrypt_field(context, session_record_label, as_byte_span(record.SerializeAsString())));
}

const proto::ChildSa* find_child_sa(const proto::SaSet& sa_set, SaId sa_id) {
  for (const proto::ChildSa& child : sa_set.child_sas()) {
    if (child.parameters().sa_id() == sa_id) return &child;
  }
  return nullptr;
}

proto::SaSet create_sa_set(const TunnelContext& context, const ike::Session& session,
                           const ike::Policy& policy, const proto::SaSet& stored_set) {
  proto::SaSet sa_set;
  // The worker then checks sources by routes for as long as it has these SAs' wide selectors.
  if (has_bgp(context.tunnel.record)) sa_set.mutable_learned_prefixes();
  const std::optional<ike::Path> path = session.get_path();
  if (path && !session.uses_encapsulation()) {
    *sa_set.mutable_separate_ike_peer() = to_proto(path->remote);
    sa_set.set_is_ike_on_nat_t_port(path->is_nat_t_port);
  }
  for (proto::ChildSaParameters& parameters : session.get_children(&policy)) {
    proto::ChildSa& child = *sa_set.add_child_sas();
    if (const proto::ChildSa* stored_child = find_child_sa(stored_set, parameters.sa_id())) {
      child = *stored_child;
    } else {
      child.set_first_epoch(context.get_epoch());
    }
    *child.mutable_parameters() = std::move(parameters);
    const SaId sa_id = child.parameters().sa_id();
    if (std::optional<ike::Path> child_path = session.get_path(sa_id)) {
      if (!session.uses_encapsulation(sa_id)) child_path->remote.port = raw_esp_port;
      *child.mutable_peer() = to_proto(child_path->remote);
    }
  }
  for (const Spi spi : session.get_pending_inbound_spis()) sa_set.add_pending_inbound_spis(spi);
  return sa_set;
}

// Only an empty set may replace an unreadable one, whose children's first_epoch is unknown.
Expected<proto::SaSet> read_replaced_sa_set(const TunnelContext& context,
                                            const ike::Session& session) {
  auto stored_set = decrypt_sa_set(context.services.controller.master_key, context);
  if (stored_set || !session.get_children().empty()) return stored_set;
  return proto::SaSet();
}

void summarize_sa_set(const proto::SaSet& sa_set, proto::SessionRecord& record) {
  for (const proto::ChildSa& child : sa_set.child_sas()) {
    if (child.parameters().is_outbound_enabled()) {
      record.set_child_sa_count(record.child_sa_count() + 1);
    }
    proto::ChildSaSummary& summary = *record.add_child_sas();
    summary.set_sa_id(child.parameters().sa_id());
    summary.set_lineage(child.parameters().origin().lineage());
  }
}

void summarize_missing_selectors(const ike::MissingSelectors& missing,
                                 proto::SessionRecord& record) {
  constexpr std::size_t max_pair_count = 8;
  constexpr std::size_t max_prefix_count = 32;
  record.set_has_more_missing_selectors(missing.is_truncated);
  const auto add_prefixes = [&](const ike::SelectorList& selectors, auto& prefixes) {
    for (const ike::TrafficSelector& selector : selectors) {
      if (std::cmp_equal(prefixes.size(), max_prefix_count))
        return record.set_has_more_missing_selectors(true);
      *prefixes.Add() = to_proto(selector.get_covering_prefix());
    }
  };
  for (const auto* pairs : {&missing.whole_pairs, &missing.remainders}) {
    for (const ike::ChildSelectors& pair : *pairs) {
      if (std::cmp_equal(record.missing_selectors_size(), max_pair_count))
        return record.set_has_more_missing_selectors(true);
      proto::MissingSelectors& summary = *record.add_missing_selectors();
      add_prefixes(pair.local, *summary.mutable_network_prefixes());
      add_prefixes(pair.remote, *summary.mutable_remote_prefixes());
    }
  }
}

void summarize_session(const TunnelContext& context, const ike::Session& session,
                       proto::SessionRecord& record) {
  for (const ike::IkeSpi spi : session.get_local_ike_spis()) record.add_local_ike_spis(spi);
  for (const ike::IkeSpi spi : session.get_proposed_ike_spis()) record.add_proposed_ike_spis(spi);
  for (const auto* path : session.list_peer_certificates()) *record.add_peer_certificates() = *path;
  if (const ike::IkeSaKeys* keys = session.find_active_keys()) {
    record.set_ike_group(static_cast<ike::TransformCode>(keys->suite.group));
    record.set_ike_kem(static_cast<ike::TransformCode>(keys->suite.kem));
    record.set_is_ppk_used(keys->has_ppk);
  }
  if (const auto path = session.get_path()) *record.mutable_peer() = to_proto(path->remote);
  const WallTime wall_time = context.services.lifetime_clock.get_time();
  record.set_write_unix_milliseconds(wall_time.time_since_epoch() / 1ms);
  if (const auto deadline = session.get_next_deadline(context.current_time, wall_time)) {
    const Duration unix_time = wall_time.time_since_epoch() + (*deadline - context.current_time);
    record.set_deadline_unix_milliseconds(unix_time / 1ms);
  }
}

}  // namespace

Expected<proto::SaSet> decrypt_sa_set(const MasterKey& master_key, const TunnelRecords& records) {
  return decrypt_record_sa_set(master_key, records, records.session);
}

Expected<proto::SessionRecord> decrypt_session_record(const MasterKey& master_key,
                                                      const TunnelRecords& records,
                                                      std::string_view encrypted) {
  ASSIGN_OR_RETURN(const SecretBytes plaintext,
                   decrypt_field(master_key, records, session_record_label, encrypted));
  proto::SessionRecord record;
  if (record.ParseFromArray(plaintext.data(), static_cast<int>(plaintext.size()))) return record;
  return make_error(ErrorCode::internal, "the session record is malformed");
}

OfferedSaSet create_offered_sa_set(const TunnelContext& context,
                                   const proto::SessionRecord& record) {
  auto sa_set = decrypt_record_sa_set(context.services.controller.master_key, context, record);
  OfferedSaSet offer{.is_readable = sa_set.has_value()};
  if (sa_set) offer.sa_set = std::move(*sa_set);
  auto& children = *offer.sa_set.mutable_child_sas();
  const auto is_lost = [lineage = context.get_lineage()](const proto::ChildSa& child) {
    return child.parameters().origin().lineage() != lineage;
  };
  children.erase(std::remove_if(children.begin(), children.end(), is_lost), children.end());
  if (record.sa_set_version() != 0) attach_record(context, record, offer.sa_set);
  return offer;
}

Expected<ike::Session> decrypt_session(const MasterKey& master_key, const TunnelRecords& records) {
  if (records.session.encrypted_state().empty()) return ike::Session();
  ASSIGN_OR_RETURN(
      const SecretBytes plaintext,
      decrypt_field(master_key, records, session_state_label, records.session.encrypted_state()));
  return ike::Session::restore_state(plaintext);
}

TimePoint get_stored_deadline(const TunnelContext& context) {
  if (context.session.deadline_unix_milliseconds() == 0) return no_deadline;
  const WallTime deadline(std::chrono::milliseconds(context.session.deadline_unix_milliseconds()));
  const WallTime write_time(std::chrono::milliseconds(context.session.write_unix_milliseconds()));
  const WallTime wall_time = context.services.lifetime_clock.get_time();
  // The writer's clock was ahead. The session's first step moves its timers to this clock.
  if (wall_time + max_deadline_error < write_time) return context.current_time;
  return context.current_time + (deadline - wall_time);
}

Revision get_handshake_revision(const TunnelRecords& records) {
  if (records.session.handshake_revision() != 0) return records.session.handshake_revision();
  return records.state.sessions.get_condition(records.index).mod_revision;
}

Revision get_policy_revision(const TunnelRecords& records) {
  if (records.session.policy_revision() != 0) return records.session.policy_revision();
  const auto* entry = records.state.sessions.find_entry(records.index);
  return entry == nullptr ? 0 : entry->mod_revision;
}

Expected<SessionUpdate> create_session_update(const TunnelContext& context,
                                              const ike::Session& session,
                                              const SessionMetadata& metadata) {
  ASSIGN_OR_RETURN(const proto::SaSet stored_set, read_replaced_sa_set(context, session));
  const ike::Policy policy = create_ike_policy(context);
  proto::SaSet sa_set = create_sa_set(context, session, policy, stored_set);

  proto::SessionRecord record;
  record.set_state_id(metadata.record_id);
  if (metadata.bgp != nullptr || context.session.has_bgp()) {
    *record.mutable_bgp() = metadata.bgp != nullptr ? *metadata.bgp : context.session.bgp();
  }
  // The serial numbers of later child SAs are then above those that the session has now.
  record.set_sa_set_version(
      std::max(context.get_child_origin().serial_number, metadata.min_version));
  record.set_policy_revision(metadata.policy_revision);
  record.set_frontend_group(metadata.frontend_group);
  record.set_lineage(metadata.lineage);
  record.set_commit_count(context.session.commit_count() + 1);
  record.set_reset_count(metadata.reset_count);
  record.set_handshake_revision(metadata.handshake_revision);
  record.set_encrypted_state(
      encrypt_field(context, session_state_label, session.serialize_state()));
  record.set_encrypted_sa_set(encrypt_field(context, sa_set_label, serialize_sa_set(sa_set)));
  summarize_session(context, session, record);
  summarize_sa_set(sa_set, record);
  record.set_is_liveness_unconfirmed(policy.confirms_liveness && session.is_liveness_unconfirmed());
  record.set_needs_reconnection(session.needs_reconnection());
  if (record.child_sa_count() > 0 && !policy.accepts_partial_coverage)
    summarize_missing_selectors(session.find_missing_selectors(policy), record);

  if (record.ByteSizeLong() > max_record_byte_count) {
    return make_error(ErrorCode::resource_exhausted, "it needs {} bytes, above the limit of {}",
                      record.ByteSizeLong(), max_record_byte_count);
  }
  attach_record(context, record, sa_set);
  return SessionUpdate{std::move(record), std::move(sa_set)};
}

}  // namespace ipsecgw
