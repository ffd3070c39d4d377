#include "control_plane/scheduler/session_admission.h"

#include <absl/algorithm/container.h>

#include <random>

#include "control_plane/store/first_epoch.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// The sign-ins that start in one such interval share a sample of their endpoint's sessions.
constexpr Duration sample_interval = 1s;
// Bounds one task, because every session may end at once.
constexpr int max_task_closing_count = 256;

proto::IpPrefix to_lease(const IpAddress& address) {
  return to_proto(IpPrefix{address, static_cast<std::uint8_t>(address.get_bit_count())});
}

bool has_family(const google::protobuf::RepeatedPtrField<proto::IpPrefix>& prefixes,
                const IpAddress& address) {
  return absl::c_any_of(prefixes, [&](const proto::IpPrefix& prefix) {
    return to_ip_address(prefix.address()).get_family() == address.get_family();
  });
}

bool has_requested_address(const proto::TunnelRecord& session,
                           const proto::OpenSessionRequest& request) {
  return absl::c_any_of(session.remote_prefixes(), [&](const proto::IpPrefix& lease) {
    return absl::c_linear_search(request.requested_addresses(), lease.address());
  });
}

bool is_shortage(const Error& error) {
  return error.code == ErrorCode::quota_exceeded || error.code == ErrorCode::resource_exhausted ||
         error.code == ErrorCode::unavailable;
}

tl::unexpected<Error> make_exhaustion_error() {
  return make_field_error(ErrorCode::quota_exceeded, address_pools_field,
                          "no address of a requested family is free");
}

}  // namespace

SessionAdmission::SessionAdmission(ControllerContext& context, ResourceModel& model,
                                   const CommitQueue& commits, SignInAcceptor accept_sign_in)
    : context_(context),
      model_(model),
      commits_(commits),
      accept_sign_in_(std::move(accept_sign_in)),
      subscription_(context.state.sessions.add_listener(
          [this](TunnelIndex index, const auto* /*previous*/, const auto* current) {
            if (current == nullptr || !current->record.has_peer()) review_session(index);
          })) {}

std::optional<Expected<Change>> SessionAdmission::poll_outcome(
    const proto::OpenSessionRequest& request) {
  const Expected<Access> access = model_.get_remote_access().find_access(request);
  if (!access) return make_unexpected(access.error());
  const proto::RemoteEndpointRecord& endpoint = access->endpoint;
  const Vni vni = endpoint.vni();
  // The IKE SA takes its routes and DNS servers from the mirror.
  if (commits_.has_queued_write(context_.state.endpoints.get_condition(vni).key) ||
      commits_.has_queued_write(context_.state.networks.get_condition(vni).key)) {
    return std::nullopt;
  }

  const bool is_at_limit = access->sessions.size() >= access->max_session_count;
  const AddressSelection selection = select_addresses(request, endpoint);
  const bool is_pool_exhausted = !selection.unavailable_addresses.empty();
  Sessions conflicts = access->sessions;
  std::erase_if(conflicts, [&](const proto::TunnelRecord* session) {
    return !is_at_limit && (session->vni() != vni ||
                            (!is_pool_exhausted && !has_requested_address(*session, request)));
  });
  ProbeResult result = probe_sessions(request, vni, conflicts, is_at_limit || is_pool_exhausted);
  if (result.client_session != nullptr) {
    return renew_session(request, *access, *result.client_session);
  }
  if (result.is_pending) return std::nullopt;
  if (is_at_limit) {
    return make_field_error(ErrorCode::quota_exceeded, max_sessions_field,
                            "max_sessions is {}, and each of the user's {} sessions is connected",
                            access->max_session_count, access->sessions.size());
  }
  if (selection.awaits_release ||
      !probe_pools(request, endpoint, selection.unavailable_addresses)) {
    return std::nullopt;
  }

  Expected<Change> change = create_session(request, *access, selection.addresses);
  if (change && request.is_initial_contact()) probe_restarted_clients(request, *access);
  if (change || selection.addresses.empty() || !is_shortage(change.error())) return change;
  result = probe_sessions(request, vni, access->sessions, /*is_displacing=*/true);
  if (result.client_session != nullptr) {
    return renew_session(request, *access, *result.client_session);
  }
  if (result.is_pending || (change.error().code == ErrorCode::quota_exceeded &&
                            !probe_pools(request, endpoint, selection.addresses))) {
    return std::nullopt;
  }
  return change;
}

SessionAdmission::AddressSelection SessionAdmission::select_addresses(
    const proto::OpenSessionRequest& request, const proto::RemoteEndpointRecord& endpoint) const {
  const AddressLeases& leases = model_.get_remote_access().get_leases();
  AddressSelection selection;
  for (const std::string& bytes : request.requested_addresses()) {
    const IpAddress requested_address = to_ip_address(bytes);
    const AddressLeases::Holder* holder = leases.find_holder(endpoint.vni(), requested_address);
    const bool awaits_former_address =
        holder != nullptr && holder->has_ended && holder->user == request.session().user();
    const auto address =
        leases.find_free_address(endpoint, requested_address, request.session().sign_in_id());
    if (address && !awaits_former_address) {
      selection.addresses.push_back(*address);
    } else if (awaits_former_address || leases.has_ended_holder(endpoint, requested_address)) {
      selection.awaits_release = true;
    } else if (has_family(endpoint.address_pools(), requested_address)) {
      selection.unavailable_addresses.push_back(requested_address);
    }
  }
  return selection;
}

// Only the client that holds a session's keys can answer its probe. If it does so from the address
// and port of the sign-in, the two are the same device, whatever its NAT has done meanwhile.
SessionAdmission::ProbeResult SessionAdmission::probe_sessions(
    const proto::OpenSessionRequest& request, Vni vni, const Sessions& sessions,
    bool is_displacing) {
  const proto::Endpoint& source = request.handshake().datagram().peer();
  ProbeResult result;
  for (const proto::TunnelRecord* session : sessions) {
    proto::SessionProbe probe;
    probe.set_id(request.session().sign_in_id());
    probe.set_is_displacing(is_displacing);
    if (session->vni() == vni) *probe.mutable_sign_in_source() = source;
    const std::optional<Endpoint> answer_source = prober_.poll_answer(*session, probe);
    if (!answer_source) result.is_pending = true;
    if (session->vni() == vni && answer_source == to_endpoint(source)) {
      result.client_session = session;
    }
  }
  return result;
}

bool SessionAdmission::probe_pools(const proto::OpenSessionRequest& request,
                                   const proto::RemoteEndpointRecord& endpoint,
                                   std::span<const IpAddress> requested_addresses) {
  if (requested_addresses.empty()) return true;
  const auto interval_index = request.session().start_unix_milliseconds() * 1ms / sample_interval;
  proto::SessionProbe probe;
  probe.set_id(std::mt19937_64(endpoint.uid() + interval_index)());
  probe.set_is_displacing(true);
  bool is_complete = true;
  for (const IpAddress& address : requested_addresses) {
    for (const AddressLeases::Holder* holder :
         model_.get_remote_access().get_leases().sample_holders(endpoint, address, probe.id(),
                                                                max_sampled_session_count)) {
      if (!prober_.poll_answer(model_.get_catalog().get_tunnel(holder->session), probe)) {
        is_complete = false;
      }
    }
  }
  return is_complete;
}

// INITIAL_CONTACT cannot speak for the user's other devices (RFC 7296, section 2.4). It only makes
// it likely that a session from the same address is dead, so the sign-in waits for no answer.
void SessionAdmission::probe_restarted_clients(const proto::OpenSessionRequest& request,
                                               const Access& access) {
  Sessions sessions = access.sessions;
  std::erase_if(sessions, [&](const proto::TunnelRecord* session) {
    const proto::SessionRecord* record = context_.state.sessions.find_record(session->index());
    return session->vni() != access.endpoint.vni() || record == nullptr ||
           record->peer().address() != request.handshake().datagram().peer().address();
  });
  std::ignore = probe_sessions(request, access.endpoint.vni(), sessions, /*is_displacing=*/false);
}

Expected<Change> SessionAdmission::create_session(const proto::OpenSessionRequest& request,
                                                  const Access& access,
                                                  std::span<const IpAddress> addresses) {
  if (addresses.empty()) return make_exhaustion_error();
  const proto::RemoteEndpointRecord& endpoint = access.endpoint;
  proto::CreateTunnelRequest creation;
  creation.set_network(endpoint.name());
  proto::TunnelRecord& tunnel = *creation.mutable_tunnel() =
      make_session_tunnel(endpoint, access.session);
  tunnel.set_uid(request.session().sign_in_id());
  tunnel.set_tenant(request.tenant());
  tunnel.set_name(fmt::format("session-{:016x}", tunnel.uid()));
  for (const IpAddress& address : addresses) *tunnel.add_remote_prefixes() = to_lease(address);
  return model_.create_session(creation, [&](const auto& record, const auto& assignment) {
    // The acceptor stores the first placement with this epoch.
    const Epoch epoch = get_first_epoch(context_.state.get_revision() + 1);
    proto::ShardMessage handshake = request.handshake();
    *handshake.mutable_child_origin() = child_origins_.select_origin(
        request, make_tenure_id(to_worker_id(assignment.worker()), record.index(), epoch));
    return accept_sign_in_(record, assignment, handshake);
  });
}

// The session keeps its name, its traffic and each lease that is still in a pool. Its shard adds
// the new IKE SA once the controller of the sign-in has found the sign_in_id.
Expected<Change> SessionAdmission::renew_session(const proto::OpenSessionRequest& request,
                                                 const Access& access,
                                                 const proto::TunnelRecord& session) {
  const proto::RemoteEndpointRecord& endpoint = access.endpoint;
  proto::TunnelRecord renewal = session;
  *renewal.mutable_remote_session() = access.session;
  renewal.mutable_remote_session()->set_start_unix_milliseconds(
      session.remote_session().start_unix_milliseconds());
  renewal = apply_tunnel_template(renewal, endpoint);
  const proto::PlacementRecord* placement = context_.state.placements.find_record(session.index());
  *renewal.mutable_remote_session()->mutable_child_origin() =
      child_origins_.select_origin(request, placement != nullptr ? placement->lineage() : 0);
  renewal.clear_remote_prefixes();
  for (const proto::IpPrefix& lease : session.remote_prefixes()) {
    if (absl::c_any_of(endpoint.address_pools(), [&](const proto::IpPrefix& pool) {
          return to_ip_prefix(pool).contains(to_ip_address(lease.address()));
        })) {
      *renewal.add_remote_prefixes() = lease;
    }
  }
  for (const IpAddress& address : select_addresses(request, endpoint).addresses) {
    if (!has_family(renewal.remote_prefixes(), address)) {
      *renewal.add_remote_prefixes() = to_lease(address);
    }
  }
  if (renewal.remote_prefixes().empty()) return make_exhaustion_error();
  return model_.update_session(renewal);
}

void SessionAdmission::start_closing() {
  is_closing_ = true;
  review_job_.start_phases(
      {make_table_scan(context_.state.tunnels,
                       [this](const auto& tunnel) { review_session(tunnel.index()); })},
      [] {});
}

void SessionAdmission::review_session(TunnelIndex index) {
  if (!is_closing_ || !is_disconnected(index)) return;
  disconnected_sessions_.insert(index);
  schedule_closing();
}

bool SessionAdmission::is_disconnected(TunnelIndex index) const {
  const proto::TunnelRecord* tunnel = context_.state.tunnels.find_record(index);
  if (tunnel == nullptr || !tunnel->has_remote_session() || tunnel->is_deleted()) return false;
  const proto::SessionRecord* session = context_.state.sessions.find_record(index);
  return session == nullptr || !session->has_peer() ||
         !model_.get_remote_access().has_user_and_endpoint(*tunnel);
}

// The other listeners of the mirror run first, so that the model is complete.
void SessionAdmission::schedule_closing() {
  if (closing_timer_.is_pending() || disconnected_sessions_.empty()) return;
  closing_timer_.start_once(0s, [this] { close_sessions(); });
}

void SessionAdmission::close_sessions() {
  for (int count = 0; count < max_task_closing_count && !disconnected_sessions_.empty(); ++count) {
    const TunnelIndex index =
        disconnected_sessions_.extract(disconnected_sessions_.begin()).value();
    if (!is_disconnected(index)) continue;
    const proto::TunnelRecord& tunnel = *context_.state.tunnels.find_record(index);
    model_.close_disconnected_session({tunnel.tenant(), tunnel.name()});
  }
  schedule_closing();
}

}  // namespace ipsecgw
