// Two sessions, a peer and a gateway, between which a test delivers one message at a time.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "control_plane/ike/handshake_reassembler.h"
#include "control_plane/ike/session.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::proto::ike {
class Session;
}  // namespace ipsecgw::proto::ike

namespace ipsecgw::ike {

[[nodiscard]] std::vector<IpPrefix> parse_prefixes(std::initializer_list<std::string_view> texts);

// A session with what a process adds to it: clocks, half-open SAs, a store and an output queue.
class SessionHost {
 public:
  SessionHost(std::uint64_t seed, std::string_view address);

  // Calls a step of the session, as in run_step(&Session::rekey_child, child_id).
  template <typename Method, typename... Args>
  Effects run_step(Method method, const Args&... args) {
    const StepContext context{policy,         current_time, wall_time,   random,
                              *iv_allocator_, wall_time,    child_origin};
    return apply_effects((session.*method)(context, args...));
  }
  // datagram.path is as this host sees it.
  Effects receive_datagram(const Datagram& datagram);
  // Calls handle_timeout() if the deadline is due, and returns whether it was.
  bool run_due_timeout();
  // Continues from the stored state, as another controller would.
  void fail_over();

  // Each sends the request at once if the IKE SA is idle.
  void start_child_rekey();
  void start_ike_rekey();
  // Requests a child with the selectors of policy, even if it overlaps others.
  void start_child_creation();
  // Edits the stored state, since a Session has no such command. Ignores an unknown child_id.
  void start_child_deletion(SaId child_id);

  [[nodiscard]] std::vector<proto::ChildSaParameters> get_outbound_children() const;
  [[nodiscard]] std::size_t count_events(EventKind kind) const;
  // The reason of the latest event of kind, or an empty string.
  [[nodiscard]] std::string get_event_reason(EventKind kind) const;

  IpAddress address;
  Policy policy;
  Session session;
  SeededRandom random;
  TimePoint current_time{};
  WallTime wall_time{std::chrono::years(57)};
  SaOrigin child_origin;
  // On by default, so that every test depends on must_store and on the stored form.
  bool fails_over_before_each_message = true;
  bool requires_cookie = false;

  std::deque<Datagram> output_queue;
  std::vector<Event> events;
  std::vector<HalfOpenSa> half_open_sas;
  std::vector<SaInitRefusal> sa_init_refusals;
  Revision store_revision = 0;  // The number of writes.

 private:
  void edit_stored_state(const std::function<void(proto::ike::Session&)>& edit);
  Effects apply_effects(Effects effects);
  void answer_sa_init(const Datagram& datagram);
  void answer_intermediate(HalfOpenSa& sa, const Datagram& datagram);
  Effects continue_handshake(HalfOpenSa& sa, const Datagram& datagram);

  HandshakeReassembler reassembler_;
  SecretBytes stored_state_ = Session().serialize_state();
  std::unique_ptr<IvAllocator> iv_allocator_ = std::make_unique<IvAllocator>(random);
};

// The hosts begin with matching policies, no lifetimes, and no SA.
class SessionPair {
 public:
  explicit SessionPair(std::uint64_t seed = 1);

  [[nodiscard]] SessionHost& get_other_host(const SessionHost& host);
  // Makes both hosts prefer kem, for IKE SAs and for children with PFS.
  void enable_kem(Kem kem);
  // Gives host a PPK, which it then requires.
  static void set_ppk(SessionHost& host, std::string_view ppk);
  void start_handshake(SessionHost& initiator);
  // Runs the peer's handshake to its end.
  void connect_peer();

  // Removes the oldest queued datagram of sender, and returns it as the receiver would see it.
  static Datagram take_datagram(SessionHost& sender);
  Effects deliver_from(SessionHost& sender);
  // Delivers datagrams and runs due timeouts until there are none. Time stands still.
  void run_until_idle();
  // Advances both clocks of both hosts, and runs nothing.
  void advance_clocks(Duration duration);
  // Returns the earliest of limit and the deadlines of both hosts.
  [[nodiscard]] TimePoint find_next_deadline(TimePoint limit) const;
  // Advances from deadline to deadline, with run_until_idle() at each.
  void run_for(Duration duration);

  // Whether each host sends on exactly child_count children, and the other host holds each of them
  // with the same parameters.
  [[nodiscard]] bool can_carry_traffic(std::size_t child_count = 1) const;

  SessionHost peer;
  SessionHost gateway;
  bool is_partitioned = false;  // run_until_idle() drops every datagram.
  // If set, it gets each IKE_SA_INIT and CREATE_CHILD_SA request of the gateway before the peer
  // does, and returns whether that arrives. It may adapt the peer's policy to the request.
  std::function<bool(const Payloads&)> filter_gateway_request;

 private:
  [[nodiscard]] std::optional<Payloads> read_gateway_request(const Bytes& datagram);

  FragmentBuffer request_fragments_;
};

}  // namespace ipsecgw::ike
