// Keeps a copy of each handshake in the memory of a second controller, which continues it if the
// first one fails. See journal/handshake-backups.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/ike/half_open_sa.h"
#include "control_plane/radius/client.h"
#include "control_plane/shard/handshake_sources.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

struct ReplicatedHandshake {
  // Of sign_in_requests together, and of radius_replies. A larger sign-in has no backup.
  static constexpr std::size_t max_sign_in_size = 16 << 10;
  // From a RADIUS server's reply to the client's next request.
  static constexpr Duration client_timeout = 30s;

  // For a handshake whose IKE_SA_INIT this controller answers.
  [[nodiscard]] static ReplicatedHandshake create(const ControllerContext& context,
                                                  ike::HalfOpenSa half_open_sa,
                                                  std::uint64_t number);

  // Whether origin is out of service. The backup acts only then, to avoid duplicate work.
  [[nodiscard]] bool is_origin_deposed(const ClusterState& state) const;

  // Returns the origin of the child SA that IKE_AUTH creates. Its keys depend only on IKE_SA_INIT,
  // so the first call fixes it. For a backup, which cannot know the origin's choice, it names no
  // lineage, and the child SA is replaced at once.
  [[nodiscard]] const proto::SaOrigin& select_child_origin(const ClusterState& state,
                                                           TunnelIndex tunnel_index);

  // Returns false, and adds nothing, unless reply fits and answers the last of sign_in_requests.
  [[nodiscard]] bool add_radius_reply(std::size_t round_index, const radius::Reply& reply);

  ike::HalfOpenSa half_open_sa;
  IncarnationId origin;      // The controller that answered IKE_SA_INIT.
  std::uint64_t number = 0;  // Orders the handshakes of origin by the arrival of IKE_SA_INIT.
  std::optional<IncarnationId> backup;
  // A sign-in derives its random values from the seed, so its requests determine its state.
  Bytes sign_in_seed;
  std::vector<std::string> sign_in_requests;
  std::optional<proto::SaOrigin> child_origin;
  // Each answers one of sign_in_requests, from the second on.
  std::vector<std::string> radius_replies;
  Endpoint radius_server;
};

// The origin's side.
class HandshakeReplicator {
 public:
  // A backup that is dead or overloaded delays a response by this much.
  static constexpr Duration acknowledgement_timeout = 50ms;

  explicit HandshakeReplicator(ControllerContext& context) : context_(context) {}

  // Calls send_response once the backup has handshake, or at once if there is no backup.
  void send_copy(const ReplicatedHandshake& handshake, Task send_response);
  void handle_acknowledgement(std::uint64_t copy_id);

  // Returns a task that asks the backup to take over neither handshake nor an earlier one.
  [[nodiscard]] Task bind_release_request(const ReplicatedHandshake& handshake) const;
  void handle_release_answer(const proto::HandshakeRelease& answer);
  // Whether no other controller has acted on handshake, or ever will.
  [[nodiscard]] bool is_only_holder(const ReplicatedHandshake& handshake) const;

 private:
  struct PendingCopy {
    TimePoint deadline;
    Task send_response;
  };

  void expire_copies();

  ControllerContext& context_;
  std::map<std::uint64_t, PendingCopy> pending_copies_;
  std::uint64_t last_copy_id_ = 0;
  std::map<IncarnationId, proto::HandshakeRelease> releases_;  // The highest answer, by backup.
  Timer timer_{context_.loop};
};

// The backup's side. When it is full, the source with the most copies loses its oldest.
class HandshakeCopies {
 public:
  HandshakeCopies(ControllerContext& context, std::size_t max_entry_count, Duration entry_lifetime)
      : context_(context), max_entry_count_(max_entry_count), entry_lifetime_(entry_lifetime) {}

  void handle_copy(const proto::HandshakeCopy& copy);
  void handle_release(proto::HandshakeRelease release);
  // Removes and returns the copy if its origin is deposed, and has not had it released.
  [[nodiscard]] std::optional<ReplicatedHandshake> take_over_handshake(ike::IkeSpi local_spi);
  void remove_copy(ike::IkeSpi local_spi);
  void remove_expired_copies();

  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }

 private:
  using EntryId = HandshakeSources::EntryId;

  struct Entry {
    TimePoint expiry_time;
    ReplicatedHandshake handshake;
    TimePoint radius_expiry_time;  // A sign-in that a RADIUS server answers lasts until then.
  };

  // The highest numbers of one origin's handshakes. They outlast the copies, which may arrive
  // again.
  struct OriginNumbers {
    std::uint64_t released_number = 0;
    std::uint64_t taken_number = 0;
  };

  void add_copy(ReplicatedHandshake handshake);
  void remove_entry(EntryId id);

  ControllerContext& context_;
  const std::size_t max_entry_count_;
  const Duration entry_lifetime_;
  std::map<EntryId, Entry> entries_;
  absl::flat_hash_map<ike::IkeSpi, EntryId> ids_by_local_spi_;
  EntryId last_id_ = 0;
  HandshakeSources sources_;
  std::map<IncarnationId, OriginNumbers> numbers_by_origin_;
};

}  // namespace ipsecgw
