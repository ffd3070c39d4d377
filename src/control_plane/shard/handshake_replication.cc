#include "control_plane/shard/handshake_replication.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/tunnel_records.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr std::size_t sign_in_seed_size = 32;

// Controllers hold equal shares of the shards, so they get similar shares of the copies.
std::optional<IncarnationId> select_backup(const ClusterState& state, const IncarnationId& origin,
                                           ike::IkeSpi local_spi) {
  for (ShardIndex offset = 0; offset < shard_count; ++offset) {
    const IncarnationId& holder =
        state.shard_holders.get_holder(static_cast<ShardIndex>((local_spi + offset) % shard_count));
    if (!holder.is_zero() && holder != origin) return holder;
  }
  return std::nullopt;
}

// It grows with each request after IKE_SA_INIT, and with each reply of a RADIUS server.
std::pair<bool, std::size_t> get_progress(const ReplicatedHandshake& handshake) {
  return {!handshake.half_open_sa.awaits_intermediate(),
          handshake.sign_in_requests.size() + handshake.radius_replies.size()};
}

}  // namespace

ReplicatedHandshake ReplicatedHandshake::create(const ControllerContext& context,
                                                ike::HalfOpenSa half_open_sa,
                                                std::uint64_t number) {
  ReplicatedHandshake handshake{.half_open_sa = std::move(half_open_sa),
                                .origin = context.transport.get_local_member().incarnation,
                                .number = number,
                                .sign_in_seed = Bytes(sign_in_seed_size)};
  context.random.fill_bytes(handshake.sign_in_seed);
  // A handshake with a backup needs a claim in the store.
  if (context.is_store_reachable && !handshake.is_origin_deposed(context.state)) {
    handshake.backup =
        select_backup(context.state, handshake.origin, handshake.half_open_sa.get_local_spi());
  }
  return handshake;
}

bool ReplicatedHandshake::is_origin_deposed(const ClusterState& state) const {
  return !state.shard_holders.is_in_service(origin);
}

const proto::SaOrigin& ReplicatedHandshake::select_child_origin(const ClusterState& state,
                                                                TunnelIndex tunnel_index) {
  if (child_origin) return *child_origin;
  proto::SaOrigin& message = child_origin.emplace();
  if (const std::optional<TunnelRecords> records = TunnelRecords::find(state, tunnel_index)) {
    const SaOrigin selected = records->get_child_origin();
    message.set_lineage(selected.lineage);
    message.set_serial_number(selected.serial_number);
  }
  return message;
}

bool ReplicatedHandshake::add_radius_reply(std::size_t round_index, const radius::Reply& reply) {
  std::size_t total_size = reply.bytes.size();
  for (const std::string& earlier : radius_replies) total_size += earlier.size();
  if (round_index != radius_replies.size() || round_index + 2 != sign_in_requests.size() ||
      total_size > max_sign_in_size) {
    return false;
  }
  radius_replies.push_back(copy_to_string(reply.bytes));
  radius_server = reply.server;
  return true;
}

void HandshakeReplicator::send_copy(const ReplicatedHandshake& handshake, Task send_response) {
  if (!handshake.backup || handshake.origin != context_.transport.get_local_member().incarnation) {
    return send_response();
  }
  proto::ControlMessage message;
  proto::HandshakeCopy& copy = *message.mutable_shard_message()->mutable_handshake_copy();
  *copy.mutable_origin() = to_proto(handshake.origin);
  copy.set_copy_id(++last_copy_id_);
  copy.set_handshake_number(handshake.number);
  copy.set_half_open_sa(copy_to_string(handshake.half_open_sa.serialize_state()));
  copy.set_sign_in_seed(copy_to_string(handshake.sign_in_seed));
  for (const std::string& request : handshake.sign_in_requests) copy.add_sign_in_requests(request);
  for (const std::string& reply : handshake.radius_replies) copy.add_radius_replies(reply);
  if (!handshake.radius_replies.empty()) {
    *copy.mutable_radius_server() = to_proto(handshake.radius_server);
  }
  context_.transport.send_message(*handshake.backup, std::move(message));
  pending_copies_[last_copy_id_] = {context_.loop.get_time() + acknowledgement_timeout,
                                    std::move(send_response)};
  if (!timer_.is_pending()) expire_copies();
}

void HandshakeReplicator::handle_acknowledgement(std::uint64_t copy_id) {
  if (const auto entry = pending_copies_.extract(copy_id)) entry.mapped().send_response();
}

Task HandshakeReplicator::bind_release_request(const ReplicatedHandshake& handshake) const {
  if (!handshake.backup || handshake.origin != context_.transport.get_local_member().incarnation)
    return [] {};
  return [this, origin = handshake.origin, backup = *handshake.backup, number = handshake.number,
          local_spi = handshake.half_open_sa.get_local_spi()] {
    proto::ControlMessage message;
    proto::HandshakeRelease& release =
        *message.mutable_shard_message()->mutable_handshake_release();
    *release.mutable_origin() = to_proto(origin);
    release.set_released_number(number);
    release.set_local_ike_spi(local_spi);
    context_.transport.send_message(backup, std::move(message));
  };
}

void HandshakeReplicator::handle_release_answer(const proto::HandshakeRelease& answer) {
  proto::HandshakeRelease& release = releases_[to_incarnation_id(answer.backup())];
  if (answer.released_number() > release.released_number()) release = answer;
}

bool HandshakeReplicator::is_only_holder(const ReplicatedHandshake& handshake) const {
  if (!handshake.backup) return true;
  const auto release = releases_.find(*handshake.backup);
  return handshake.origin == context_.transport.get_local_member().incarnation &&
         release != releases_.end() && handshake.number <= release->second.released_number() &&
         handshake.number > release->second.taken_number();
}

void HandshakeReplicator::expire_copies() {
  while (!pending_copies_.empty()) {
    const auto& [copy_id, copy] = *pending_copies_.begin();
    const Duration remaining_time = copy.deadline - context_.loop.get_time();
    if (remaining_time > 0s) return timer_.start_once(remaining_time, [this] { expire_copies(); });
    handle_acknowledgement(copy_id);
  }
}

void HandshakeCopies::handle_copy(const proto::HandshakeCopy& copy) {
  auto half_open_sa = ike::HalfOpenSa::restore_state(as_byte_span(copy.half_open_sa()));
  if (!half_open_sa) return;
  const IncarnationId origin = to_incarnation_id(copy.origin());
  add_copy({.half_open_sa = std::move(*half_open_sa),
            .origin = origin,
            .number = copy.handshake_number(),
            .backup = context_.transport.get_local_member().incarnation,
            .sign_in_seed = {copy.sign_in_seed().begin(), copy.sign_in_seed().end()},
            .sign_in_requests = {copy.sign_in_requests().begin(), copy.sign_in_requests().end()},
            .radius_replies = {copy.radius_replies().begin(), copy.radius_replies().end()},
            .radius_server = to_endpoint(copy.radius_server())});
  proto::ControlMessage acknowledgement;
  acknowledgement.mutable_shard_message()->set_acknowledged_copy_id(copy.copy_id());
  context_.transport.send_message(origin, std::move(acknowledgement));
}

void HandshakeCopies::handle_release(proto::HandshakeRelease release) {
  const IncarnationId origin = to_incarnation_id(release.origin());
  OriginNumbers& numbers = numbers_by_origin_[origin];
  numbers.released_number = std::max(numbers.released_number, release.released_number());
  *release.mutable_backup() = to_proto(context_.transport.get_local_member().incarnation);
  release.set_taken_number(numbers.taken_number);
  proto::ControlMessage answer;
  *answer.mutable_shard_message()->mutable_handshake_release() = std::move(release);
  context_.transport.send_message(origin, std::move(answer));
}

std::optional<ReplicatedHandshake> HandshakeCopies::take_over_handshake(ike::IkeSpi local_spi) {
  const auto id = ids_by_local_spi_.find(local_spi);
  if (id == ids_by_local_spi_.end()) return std::nullopt;
  const ReplicatedHandshake& copy = entries_.at(id->second).handshake;
  if (!copy.is_origin_deposed(context_.state)) return std::nullopt;
  OriginNumbers& numbers = numbers_by_origin_[copy.origin];
  if (copy.number <= numbers.released_number) return std::nullopt;
  numbers.taken_number = std::max(numbers.taken_number, copy.number);
  ReplicatedHandshake handshake = copy;
  handshake.child_origin.emplace();
  remove_entry(id->second);
  return handshake;
}

void HandshakeCopies::remove_copy(ike::IkeSpi local_spi) {
  const auto id = ids_by_local_spi_.find(local_spi);
  if (id != ids_by_local_spi_.end()) remove_entry(id->second);
}

void HandshakeCopies::remove_expired_copies() {
  const TimePoint current_time = context_.loop.get_time();
  for (auto next = entries_.begin();
       next != entries_.end() && next->second.expiry_time <= current_time;) {
    const auto& [id, entry] = *next++;
    if (entry.radius_expiry_time <= current_time) remove_entry(id);
  }
}

void HandshakeCopies::add_copy(ReplicatedHandshake handshake) {
  const ike::IkeSpi local_spi = handshake.half_open_sa.get_local_spi();
  if (const auto id = ids_by_local_spi_.find(local_spi); id != ids_by_local_spi_.end()) {
    Entry& entry = entries_.at(id->second);
    if (get_progress(handshake) <= get_progress(entry.handshake)) return;
    if (!handshake.radius_replies.empty()) {
      const bool awaits_reply =
          handshake.sign_in_requests.size() > handshake.radius_replies.size() + 1;
      entry.radius_expiry_time =
          context_.loop.get_time() +
          (awaits_reply ? max_radius_timeout : ReplicatedHandshake::client_timeout);
    }
    entry.handshake = std::move(handshake);
    return;
  }
  const IpAddress source = handshake.half_open_sa.get_sa_init_path().remote.address;
  if (entries_.size() >= max_entry_count_) {
    const std::optional<EntryId> evicted_id = sources_.find_evictable_entry(source);
    if (!evicted_id) return;
    remove_entry(*evicted_id);
  }
  entries_.emplace(++last_id_,
                   Entry{context_.loop.get_time() + entry_lifetime_, std::move(handshake)});
  ids_by_local_spi_.emplace(local_spi, last_id_);
  sources_.add_entry(source, last_id_);
}

void HandshakeCopies::remove_entry(EntryId id) {
  const auto entry = entries_.extract(id);
  const ike::HalfOpenSa& half_open_sa = entry.mapped().handshake.half_open_sa;
  sources_.remove_entry(half_open_sa.get_sa_init_path().remote.address, id);
  ids_by_local_spi_.erase(half_open_sa.get_local_spi());
}

}  // namespace ipsecgw
