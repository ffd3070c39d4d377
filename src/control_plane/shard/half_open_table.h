// Answers IKE_SA_INIT from memory, and keeps each handshake until a tunnel's session has stored it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <variant>

#include "control_plane/ike/half_open_sa.h"
#include "control_plane/shard/handshake_replication.h"
#include "control_plane/shard/handshake_sources.h"
#include "control_plane/shard/shard_telemetry.h"
#include "control_plane/shard/tunnel_directory.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

class RemoteSignIn;

struct Handshake : ReplicatedHandshake {
  // The synchronization of the mirror that precedes a refusal.
  enum class MirrorCheck : std::uint8_t { none, running, finished };

  MirrorCheck mirror_check = MirrorCheck::none;
  bool has_recorded_failure = false;
  // Set once no credential has matched. See ike::HalfOpenSa::list_alternative_requests().
  std::optional<std::vector<Bytes>> untried_requests;
  // At most one of these is set, and it never changes. The keys thus reach only one session, which
  // accepts them only once.
  std::optional<TunnelReference> tunnel;
  std::optional<Bytes> failure_response;
  std::shared_ptr<RemoteSignIn> sign_in;
};

class HalfOpenTable {
 public:
  static constexpr std::size_t max_entry_count = 16'384;
  static constexpr std::size_t cookie_threshold = 512;  // In entries.
  // The same two for one source, which may be a carrier-grade NAT.
  static constexpr std::size_t max_source_entry_count = 2'048;
  static constexpr std::size_t source_cookie_threshold = 64;
  // Cookies stay required until no request has arrived for this long.
  static constexpr Duration cookie_hold_time = 10s;
  // RFC 7296, section 2, asks for 3,000 bytes. An entry keeps its request.
  static constexpr std::size_t max_request_size = 8'192;
  // Covers the third retransmission of IKE_AUTH by strongSwan, after 24 s.
  static constexpr Duration entry_lifetime = 30s;
  // For a sign-in that has sent IKE_AUTH and is not refused. strongSwan gives up after 165 s.
  static constexpr Duration sign_in_lifetime_extension = 135s;
  // An established tunnel's key exchange waits on the pool behind at most this many handshakes.
  static constexpr std::size_t max_key_exchange_count = 32;

  // Called for a request that offers no suite that the gateway implements.
  using NoProposalHandler = std::function<void(const Endpoint& peer)>;

  HalfOpenTable(ControllerContext& context, ShardTelemetry& telemetry,
                HandshakeReplicator& replicator, NoProposalHandler on_no_proposal);

  // header must be that of datagram, an IKE_SA_INIT request.
  void handle_sa_init(const IncarnationId& frontend, const ike::Header& header,
                      const ike::Datagram& datagram);
  void handle_copy(const proto::HandshakeCopy& copy) { copies_.handle_copy(copy); }
  void handle_release(const proto::HandshakeRelease& release) { copies_.handle_release(release); }
  // Returns the handshake_revision of the tunnel's session if the mirror had it before handshake
  // began, or else zero.
  [[nodiscard]] Revision find_preceding_revision(const Handshake& handshake,
                                                 TunnelIndex index) const;

  // Takes over a copy whose origin is deposed. The result is null, or valid until control returns
  // to the event loop.
  [[nodiscard]] Handshake* find_handshake(ike::IkeSpi local_spi);
  [[nodiscard]] ike::CookieRule get_cookie_rule() const {
    return {cookie_secret_, context_.loop.get_wall_time()};
  }
  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }
  [[nodiscard]] std::size_t get_copy_count() const { return copies_.get_entry_count(); }

 private:
  using EntryId = HandshakeSources::EntryId;
  using Initiator = std::pair<Endpoint, ike::IkeSpi>;

  struct Entry {
    Initiator initiator;
    IncarnationId frontend;
    TimePoint expiry_time;
    std::variant<ike::SaInitRequest, Handshake> stage;
  };

  [[nodiscard]] bool update_cookie_requirement(const IpAddress& source);
  void refuse_request(const IncarnationId& frontend, const Endpoint& peer,
                      const ike::SaInitRefusal& refusal);
  // Returns false if source may have no further entry. May evict an entry of another source.
  [[nodiscard]] bool admit_source(const IpAddress& source);
  void add_entry(Entry entry);
  void start_key_exchanges();
  void finish_key_exchange(EntryId id, Expected<ike::HalfOpenSa> half_open_sa);
  void remove_stored_entries(const proto::SessionRecord& session);
  void remove_expired_entries();
  void remove_entry(EntryId id);

  ControllerContext& context_;
  ShardTelemetry& telemetry_;
  HandshakeReplicator& replicator_;
  NoProposalHandler on_no_proposal_;
  HandshakeCopies copies_{context_, max_entry_count, entry_lifetime};
  const SecretBytes cookie_secret_;

  std::map<EntryId, Entry> entries_;
  absl::flat_hash_map<Initiator, EntryId> ids_by_initiator_;
  absl::flat_hash_map<ike::IkeSpi, EntryId> ids_by_local_spi_;
  EntryId last_id_ = 0;
  // The value of last_id_ when the mirror got each tunnel's latest handshake.
  absl::flat_hash_map<TunnelIndex, EntryId> last_ids_by_tunnel_;
  HandshakeSources sources_;
  std::size_t key_exchange_count_ = 0;
  TimePoint cookie_end_time_;
  // Of the sources that reached their own threshold while no cookie was required of all.
  absl::flat_hash_map<IpAddress, TimePoint> source_cookie_end_times_;

  Timer expiry_timer_;
  Subscription session_subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
