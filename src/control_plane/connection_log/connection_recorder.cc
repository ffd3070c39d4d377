#include "control_plane/connection_log/connection_recorder.h"

#include "control_plane/store/held_shards.h"
#include "control_plane/store/tunnel_names.h"

namespace ipsecgw {
namespace {

proto::ConnectionChange make_change(std::uint64_t previous_version, std::uint64_t version,
                                    std::uint64_t state_id = 0) {
  proto::ConnectionChange change;
  change.set_previous_version(previous_version);
  change.set_version(std::max(version, previous_version + 1));
  change.set_state_id(state_id);
  return change;
}

}  // namespace

ConnectionRecorder::ConnectionRecorder(ControllerContext& context) : context_(context) {
  subscriptions_ = {context.state.sessions.add_listener(
                        std::bind_front(&ConnectionRecorder::handle_session_change, this)),
                    context.state.tunnels.add_listener(
                        std::bind_front(&ConnectionRecorder::handle_tunnel_change, this))};
}

void ConnectionRecorder::set_end_reason(TunnelIndex index, std::string_view reason) {
  constexpr std::size_t max_reason_size = 200;
  end_reasons_[index] = reason.substr(0, max_reason_size);
}

void ConnectionRecorder::handle_session_change(TunnelIndex index,
                                               const Stored<proto::SessionRecord>* previous,
                                               const Stored<proto::SessionRecord>* current) {
  const auto& no_session = proto::SessionRecord::default_instance();
  const Stored<proto::TunnelRecord>* stored_tunnel = context_.state.tunnels.find_entry(index);
  // One update can hold both a deletion and the creation of another tunnel with the same index.
  const bool has_previous = previous != nullptr && stored_tunnel != nullptr &&
                            (previous->create_revision == 0 ||
                             previous->create_revision >= stored_tunnel->create_revision);
  const proto::SessionRecord& before = has_previous ? previous->record : no_session;
  const proto::SessionRecord& after = current != nullptr ? current->record : no_session;
  if (current != nullptr && before.state_id() == after.state_id()) return;
  const auto reason = end_reasons_.extract(index);
  if (stored_tunnel == nullptr || stored_tunnel->record.is_deleted()) return;
  const proto::TunnelRecord* tunnel = &stored_tunnel->record;
  // A mirror that drops a record which was ahead of the store shows no change of the tunnel.
  if (after.sa_set_version() < before.sa_set_version() && !holds_shard(context_, index)) return;
  const proto::ConnectionChange change =
      make_change(before.sa_set_version(), after.sa_set_version(), after.state_id());
  if (after.has_peer()) {
    if (!before.has_peer()) return add_entry(*tunnel, Entry::CONNECTED, change, after.peer());
    // A NAT may change the port often, and the address is what identifies a site.
    if (before.peer().address() != after.peer().address()) {
      add_entry(*tunnel, Entry::PEER_CHANGED, change, after.peer());
    }
  } else if (before.has_peer()) {
    add_entry(*tunnel, Entry::DISCONNECTED, change, before.peer(),
              tunnel->is_disabled()                        ? "the tunnel was disabled"
              : before.reset_count() < after.reset_count() ? "the tunnel was reset"
              : reason                                     ? reason.mapped()
                                                           : "");
  }
}

void ConnectionRecorder::handle_tunnel_change(TunnelIndex index,
                                              const Stored<proto::TunnelRecord>* previous,
                                              const Stored<proto::TunnelRecord>* current) {
  if (current == nullptr) end_reasons_.erase(index);
  if (previous == nullptr || current == nullptr || previous->record.is_deleted() ||
      previous->record.uid() != current->record.uid()) {
    return;
  }
  const proto::TunnelRecord& tunnel = current->record;
  const proto::SessionRecord* session = context_.state.sessions.find_record(index);
  if (session == nullptr || !session->has_peer()) return;
  if (tunnel.is_deleted()) {
    add_entry(tunnel, Entry::DISCONNECTED, make_change(session->sa_set_version(), UINT64_MAX),
              session->peer(),
              tunnel.has_remote_session()
                  ? "the session was ended by an administrator or the RADIUS server"
                  : "the tunnel was deleted");
  } else if (previous->record.remote_session().sign_in_id() !=
             tunnel.remote_session().sign_in_id()) {
    add_entry(tunnel, Entry::SIGNED_IN_AGAIN,
              make_change(static_cast<std::uint64_t>(previous->mod_revision),
                          static_cast<std::uint64_t>(current->mod_revision)),
              session->peer());
  }
}

void ConnectionRecorder::add_entry(const proto::TunnelRecord& tunnel, Entry::Kind kind,
                                   proto::ConnectionChange change, const proto::Endpoint& peer,
                                   std::string reason) {
  Entry entry;
  change.set_tunnel_uid(tunnel.uid());
  *entry.mutable_change() = std::move(change);
  entry.set_unix_milliseconds(context_.loop.get_wall_time().time_since_epoch() / 1ms);
  entry.set_kind(kind);
  entry.set_name(tunnel.name());
  if (const proto::NetworkRecord* network = context_.state.networks.find_record(tunnel.vni())) {
    entry.set_network(network->name());
  }
  *entry.mutable_peer() = peer;
  entry.set_reason(std::move(reason));
  if (tunnel.has_remote_session()) {
    entry.set_user(tunnel.remote_session().user());
    for (const proto::IpPrefix& lease : tunnel.remote_prefixes()) entry.add_leases(lease.address());
  }
  writer_.add_entry(tunnel.tenant(), get_tenant_uid(context_.state, tunnel), tunnel.index(),
                    std::move(entry));
}

}  // namespace ipsecgw
