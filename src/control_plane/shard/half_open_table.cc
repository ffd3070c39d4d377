#include "control_plane/shard/half_open_table.h"

#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/shard/ike_datagrams.h"
#include "control_plane/shard/remote_access/remote_sign_in.h"

namespace ipsecgw {
namespace {

// The tunnel is unknown until IKE_AUTH, which checks the suite against its policy. The suite has
// as few weak algorithms as the peer's offer permits.
Expected<ike::SaInitRequest, ike::SaInitRefusal> screen_request(
    const ike::Datagram& datagram, const std::optional<ike::CookieRule>& cookie_rule,
    bool forces_encapsulation) {
  const auto screen_with_policy = [&](ike::IkePolicy policy) {
    policy.forces_encapsulation = forces_encapsulation;
    policy.kems = ike::list_supported_kems();
    return ike::screen_sa_init(datagram, policy, cookie_rule);
  };
  const auto has_no_proposal = [](const auto& result) {
    return !result && result.error().cause == ike::SaInitRefusal::Cause::no_proposal;
  };
  auto request = screen_with_policy({});
  if (!has_no_proposal(request)) return request;
  for (const ike::IkePolicy& policy : ike::list_ike_policies_with_one_weak_algorithm()) {
    auto alternative = screen_with_policy(policy);
    if (alternative) return alternative;
    if (has_no_proposal(request)) request = std::move(alternative);
  }
  return has_no_proposal(request) ? screen_with_policy(ike::make_widest_ike_policy()) : request;
}

}  // namespace

HalfOpenTable::HalfOpenTable(ControllerContext& context, ShardTelemetry& telemetry,
                             HandshakeReplicator& replicator, NoProposalHandler on_no_proposal)
    : context_(context),
      telemetry_(telemetry),
      replicator_(replicator),
      on_no_proposal_(std::move(on_no_proposal)),
      cookie_secret_(context.master_key.derive_key("ike_cookie")),
      expiry_timer_(context.loop) {
  expiry_timer_.start_periodic(1s, [this] { remove_expired_entries(); });
  session_subscription_ = context.state.sessions.add_listener(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        if (current == nullptr) {
          last_ids_by_tunnel_.erase(index);
          return;
        }
        remove_stored_entries(current->record);
        if (previous == nullptr ||
            previous->record.handshake_revision() != current->record.handshake_revision()) {
          last_ids_by_tunnel_[index] = last_id_;
        }
      });
}

Revision HalfOpenTable::find_preceding_revision(const Handshake& handshake,
                                                TunnelIndex index) const {
  const proto::SessionRecord* session = context_.state.sessions.find_record(index);
  const auto last_id = last_ids_by_tunnel_.find(index);
  if (session == nullptr || handshake.origin != context_.transport.get_local_member().incarnation ||
      (last_id != last_ids_by_tunnel_.end() && handshake.number <= last_id->second)) {
    return 0;
  }
  return session->handshake_revision();
}

void HalfOpenTable::handle_sa_init(const IncarnationId& frontend, const ike::Header& header,
                                   const ike::Datagram& datagram) {
  const Initiator initiator{datagram.path.remote, header.initiator_spi};
  if (const auto iterator = ids_by_initiator_.find(initiator);
      iterator != ids_by_initiator_.end()) {
    const auto* handshake = std::get_if<Handshake>(&entries_.at(iterator->second).stage);
    if (handshake != nullptr &&
        handshake->half_open_sa.is_retransmitted_request(datagram.payload)) {
      send_ike_datagram(context_.transport, frontend,
                        {datagram.path, handshake->half_open_sa.get_response()});
    }
    return;
  }
  if (datagram.payload.size() > max_request_size) {
    return telemetry_.report_refused_handshake(
        "oversized", datagram.path.remote,
        fmt::format("IKE_SA_INIT has {} bytes, above the limit of {}", datagram.payload.size(),
                    max_request_size));
  }
  std::optional<ike::CookieRule> cookie_rule;
  const IpAddress& source = datagram.path.remote.address;
  if (update_cookie_requirement(source)) {
    cookie_rule = {cookie_secret_, context_.loop.get_wall_time()};
  }
  const proto::FrontendRecord* record = context_.state.find_frontend(frontend);
  const bool forces_encapsulation = record == nullptr || !record->group().accepts_raw_esp();
  auto request = screen_request(datagram, cookie_rule, forces_encapsulation);
  if (!request) return refuse_request(frontend, datagram.path.remote, request.error());
  if (!admit_source(source)) return;

  add_entry({initiator, frontend, context_.loop.get_time() + entry_lifetime, std::move(*request)});
  start_key_exchanges();
}

Handshake* HalfOpenTable::find_handshake(ike::IkeSpi local_spi) {
  if (!ids_by_local_spi_.contains(local_spi)) {
    std::optional<ReplicatedHandshake> copy = copies_.take_over_handshake(local_spi);
    if (!copy) return nullptr;
    const Initiator initiator{copy->half_open_sa.get_sa_init_path().remote,
                              copy->half_open_sa.get_keys().initiator_spi};
    if (!admit_source(initiator.first.address)) return nullptr;
    add_entry({.initiator = initiator,
               .expiry_time = context_.loop.get_time() + entry_lifetime,
               .stage = Handshake{std::move(*copy)}});
    ids_by_local_spi_.emplace(local_spi, last_id_);
  }
  return &std::get<Handshake>(entries_.at(ids_by_local_spi_.at(local_spi)).stage);
}

void HalfOpenTable::add_entry(Entry entry) {
  ids_by_initiator_.emplace(entry.initiator, ++last_id_);
  sources_.add_entry(entry.initiator.first.address, last_id_);
  entries_.emplace(last_id_, std::move(entry));
}

// A peer signs the last request that it sent. If it was asked for a cookie, and a retransmission
// without one were then accepted, its IKE_AUTH would get AUTHENTICATION_FAILED. The requirement
// must therefore outlast the load that caused it.
bool HalfOpenTable::update_cookie_requirement(const IpAddress& source) {
  const TimePoint current_time = context_.loop.get_time();
  if (entries_.size() >= cookie_threshold || current_time < cookie_end_time_) {
    cookie_end_time_ = current_time + cookie_hold_time;
  } else if (sources_.count_entries(source) >= source_cookie_threshold ||
             source_cookie_end_times_.contains(source)) {
    source_cookie_end_times_[source] = current_time + cookie_hold_time;
  } else {
    return false;
  }
  return true;
}

void HalfOpenTable::refuse_request(const IncarnationId& frontend, const Endpoint& peer,
                                   const ike::SaInitRefusal& refusal) {
  if (refusal.response) send_ike_datagram(context_.transport, frontend, *refusal.response);
  switch (refusal.cause) {
    case ike::SaInitRefusal::Cause::malformed:
      return telemetry_.count_refused_message("malformed");
    case ike::SaInitRefusal::Cause::cookie_required:
      return telemetry_.count_refused_message("cookie_required");
    case ike::SaInitRefusal::Cause::other_group_required:
      return telemetry_.count_refused_message("other_group_required");
    case ike::SaInitRefusal::Cause::no_proposal:
      on_no_proposal_(peer);
      return telemetry_.report_refused_handshake("no_proposal", peer, refusal.reason);
  }
}

bool HalfOpenTable::admit_source(const IpAddress& source) {
  if (sources_.count_entries(source) >= max_source_entry_count) {
    telemetry_.count_refused_message("source_limit");
    return false;
  }
  if (entries_.size() < max_entry_count) return true;
  telemetry_.count_refused_message("half_open_limit");
  const std::optional<EntryId> evicted_id = sources_.find_evictable_entry(source);
  if (evicted_id) remove_entry(*evicted_id);
  return evicted_id.has_value();
}

void HalfOpenTable::start_key_exchanges() {
  while (key_exchange_count_ < max_key_exchange_count) {
    const std::optional<EntryId> next_id = sources_.take_waiting_entry();
    if (!next_id) return;
    const auto iterator = entries_.find(*next_id);
    if (std::holds_alternative<Handshake>(iterator->second.stage)) continue;  // It was a copy.
    ++key_exchange_count_;
    const auto result = std::make_shared<std::optional<Expected<ike::HalfOpenSa>>>();
    // The scope also covers the work, which must not use the random source of a killed controller.
    context_.loop.post_background_task(
        scope_.bind_callback(
            [result, request = std::get<ike::SaInitRequest>(iterator->second.stage),
             revision = context_.state.get_revision(), &random = context_.random]() mutable {
              *result = ike::HalfOpenSa::create(std::move(request), revision, random);
            }),
        scope_.bind_callback([this, result, id = iterator->first] {
          --key_exchange_count_;
          finish_key_exchange(id, std::move(**result));
          start_key_exchanges();
        }));
  }
}

void HalfOpenTable::finish_key_exchange(EntryId id, Expected<ike::HalfOpenSa> half_open_sa) {
  const auto iterator = entries_.find(id);
  if (iterator == entries_.end()) return;
  Entry& entry = iterator->second;
  const ike::Path path = std::get<ike::SaInitRequest>(entry.stage).datagram.path;
  if (!half_open_sa) {
    telemetry_.report_refused_handshake("invalid_public_value", path.remote,
                                        half_open_sa.error().message);
    return remove_entry(id);
  }
  ids_by_local_spi_.emplace(half_open_sa->get_local_spi(), id);
  const Handshake& handshake = entry.stage.emplace<Handshake>(
      Handshake{ReplicatedHandshake::create(context_, std::move(*half_open_sa), id)});
  replicator_.send_copy(handshake,
                        [this, frontend = entry.frontend,
                         response = ike::Datagram{path, handshake.half_open_sa.get_response()}] {
                          send_ike_datagram(context_.transport, frontend, response);
                        });
}

// An entry stays until its session is stored, so a slow store also limits new handshakes.
void HalfOpenTable::remove_stored_entries(const proto::SessionRecord& session) {
  for (const ike::IkeSpi spi : session.local_ike_spis()) {
    copies_.remove_copy(spi);
    const auto iterator = ids_by_local_spi_.find(spi);
    if (iterator != ids_by_local_spi_.end()) remove_entry(iterator->second);
  }
}

void HalfOpenTable::remove_expired_entries() {
  copies_.remove_expired_copies();
  const TimePoint current_time = context_.loop.get_time();
  absl::erase_if(source_cookie_end_times_,
                 [&](const auto& entry) { return entry.second <= current_time; });
  for (auto next = entries_.begin();
       next != entries_.end() && next->second.expiry_time <= current_time;) {
    const auto& [id, entry] = *next++;
    const auto* handshake = std::get_if<Handshake>(&entry.stage);
    const bool is_extended =
        handshake != nullptr && handshake->sign_in && !handshake->sign_in->is_refused();
    if (!is_extended || entry.expiry_time + sign_in_lifetime_extension <= current_time)
      remove_entry(id);
  }
}

void HalfOpenTable::remove_entry(EntryId id) {
  const Entry& entry = entries_.at(id);
  ids_by_initiator_.erase(entry.initiator);
  sources_.remove_entry(entry.initiator.first.address, id);
  if (const auto* handshake = std::get_if<Handshake>(&entry.stage)) {
    ids_by_local_spi_.erase(handshake->half_open_sa.get_local_spi());
  }
  entries_.erase(id);
}

}  // namespace ipsecgw
