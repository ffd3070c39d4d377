#include "control_plane/ike/testing/session_pair.h"

#include <algorithm>

#include "control_plane/ike/message.h"
#include "proto/ike.pb.h"

namespace ipsecgw::ike {
namespace {

// Returns the fields that both ends share, in the directions of the sender if is_receiver.
std::string serialize_shared_fields(proto::ChildSaParameters child, bool is_receiver) {
  child.clear_sa_id();
  child.clear_is_outbound_enabled();
  child.clear_outbound_rank();
  if (is_receiver) {
    const Spi inbound_spi = child.inbound_spi();
    child.set_inbound_spi(child.outbound_spi());
    child.set_outbound_spi(inbound_spi);
    child.mutable_inbound_key()->swap(*child.mutable_outbound_key());
    child.mutable_local_selectors()->Swap(child.mutable_remote_selectors());
  }
  return child.SerializeAsString();
}

using ChildList = std::vector<proto::ChildSaParameters>;

bool can_send(const ChildList& sender_children, const ChildList& receiver_children,
              std::size_t expected_count) {
  std::size_t outbound_count = 0;
  for (const proto::ChildSaParameters& child : sender_children) {
    if (!child.is_outbound_enabled()) continue;
    const auto counterpart = std::ranges::find(receiver_children, child.outbound_spi(),
                                               &proto::ChildSaParameters::inbound_spi);
    if (counterpart == receiver_children.end() ||
        serialize_shared_fields(*counterpart, true) != serialize_shared_fields(child, false)) {
      return false;
    }
    ++outbound_count;
  }
  return outbound_count == expected_count;
}

}  // namespace

std::vector<IpPrefix> parse_prefixes(std::initializer_list<std::string_view> texts) {
  std::vector<IpPrefix> prefixes;
  for (const std::string_view text : texts) prefixes.push_back(IpPrefix::parse(text).value());
  return prefixes;
}

SessionHost::SessionHost(std::uint64_t seed, std::string_view address)
    : address(IpAddress::parse(address).value()), random(seed) {}

Effects SessionHost::receive_datagram(const Datagram& datagram) {
  const auto fragment = find_fragment_position(datagram.payload);
  if (fails_over_before_each_message && (!fragment || fragment->number == 1)) fail_over();
  const auto header = parse_header(datagram.payload);
  if (header && header->is_sa_init_request()) {
    answer_sa_init(datagram);
    return {};
  }
  if (header && header->continues_handshake()) {
    const auto sa =
        std::ranges::find(half_open_sas, header->get_receiver_spi(), &HalfOpenSa::get_local_spi);
    if (sa != half_open_sas.end()) return continue_handshake(*sa, datagram);
  }
  return run_step(&Session::handle_datagram, datagram);
}

Effects SessionHost::continue_handshake(HalfOpenSa& sa, const Datagram& datagram) {
  const bool is_intermediate =
      parse_header(datagram.payload)->exchange_type == ExchangeType::ike_intermediate;
  Datagram request = datagram;
  if (find_fragment_position(datagram.payload) && (!is_intermediate || sa.awaits_intermediate())) {
    const auto whole = reassembler_.add_fragment(sa, datagram.payload, current_time, random);
    if (!whole || !*whole) return {};
    request.payload = **whole;
  }
  if (!is_intermediate) return run_step(&Session::accept_handshake, sa, request);
  answer_intermediate(sa, request);
  return {};
}

void SessionHost::answer_intermediate(HalfOpenSa& sa, const Datagram& datagram) {
  if (sa.awaits_intermediate()) {
    std::ignore = sa.answer_intermediate(datagram.payload, random);
    sa = HalfOpenSa::restore_state(sa.serialize_state()).value();
  }
  if (!sa.is_retransmitted_intermediate(datagram.payload)) return;
  for (const Bytes& payload : sa.get_intermediate_response())
    output_queue.push_back({datagram.path, payload});
}

bool SessionHost::run_due_timeout() {
  if (session.get_next_deadline(current_time, wall_time) != current_time) return false;
  run_step(&Session::handle_timeout);
  return true;
}

void SessionHost::fail_over() {
  session = Session::restore_state(stored_state_).value();
  iv_allocator_ = std::make_unique<IvAllocator>(random);
}

void SessionHost::start_child_rekey() {
  run_step(&Session::rekey_child, get_outbound_children().at(0).sa_id());
  run_due_timeout();
}

void SessionHost::start_ike_rekey() {
  run_step(&Session::rekey_ike_sa);
  run_due_timeout();
}

void SessionHost::edit_stored_state(const std::function<void(proto::ike::Session&)>& edit) {
  proto::ike::Session state;
  IPSECGW_CHECK(state.ParseFromString(copy_to_string(session.serialize_state())),
                "cannot parse the state of the session");
  edit(state);
  stored_state_ = copy_to_secret(as_byte_span(state.SerializeAsString()));
  fail_over();
}

void SessionHost::start_child_creation() {
  // The request is derived from a state without children, which then return.
  google::protobuf::RepeatedPtrField<proto::ike::ChildSa> children;
  edit_stored_state([&](proto::ike::Session& state) {
    children.Swap(state.mutable_children());
    state.clear_local_policy_selectors();
    state.clear_child_requests();
  });
  const bool requests_missing_children = std::exchange(policy.requests_missing_children, true);
  run_step(&Session::apply_policy);
  edit_stored_state(
      [](proto::ike::Session& state) { state.mutable_child_requests()->set_start_time(0); });
  policy.requests_missing_children = requests_missing_children;
  run_due_timeout();
  edit_stored_state([&](proto::ike::Session& state) { children.Swap(state.mutable_children()); });
}

void SessionHost::start_child_deletion(SaId child_id) {
  edit_stored_state([&](proto::ike::Session& state) {
    for (proto::ike::ChildSa& child : *state.mutable_children()) {
      if (child.parameters().sa_id() == child_id &&
          child.lifecycle().phase() == static_cast<std::uint32_t>(SaPhase::established)) {
        child.mutable_lifecycle()->set_phase(static_cast<std::uint32_t>(SaPhase::deleting));
      }
    }
  });
  run_step(&Session::handle_timeout);
}

std::vector<proto::ChildSaParameters> SessionHost::get_outbound_children() const {
  auto children = session.get_children();
  std::erase_if(children, [](const auto& child) { return !child.is_outbound_enabled(); });
  return children;
}

std::size_t SessionHost::count_events(EventKind kind) const {
  return std::ranges::count(events, kind, &Event::kind);
}

std::string SessionHost::get_event_reason(EventKind kind) const {
  const auto event = std::ranges::find(events.rbegin(), events.rend(), kind, &Event::kind);
  return event == events.rend() ? "" : event->reason;
}

Effects SessionHost::apply_effects(Effects effects) {
  if (effects.must_store) {
    stored_state_ = session.serialize_state();
    ++store_revision;
  }
  output_queue.insert(output_queue.end(), effects.datagrams.begin(), effects.datagrams.end());
  events.insert(events.end(), effects.events.begin(), effects.events.end());
  return effects;
}

void SessionHost::answer_sa_init(const Datagram& datagram) {
  for (const HalfOpenSa& sa : half_open_sas) {
    if (sa.is_retransmitted_request(datagram.payload)) {
      output_queue.push_back({datagram.path, sa.get_response()});
      return;
    }
  }
  std::optional<CookieRule> cookie_rule;
  if (requires_cookie) cookie_rule = {as_byte_span("cookie secret"), wall_time};
  auto request = screen_sa_init(datagram, policy.ike, cookie_rule);
  if (!request) {
    if (request.error().response) output_queue.push_back(*request.error().response);
    sa_init_refusals.push_back(request.error());
  } else if (const auto sa = HalfOpenSa::create(std::move(*request), store_revision, random)) {
    output_queue.push_back({datagram.path, sa->get_response()});
    half_open_sas.push_back(HalfOpenSa::restore_state(sa->serialize_state()).value());
  }
}

SessionPair::SessionPair(std::uint64_t seed)
    : peer(2 * seed, "203.0.113.7"), gateway(2 * seed + 1, "192.0.2.1") {
  peer.policy = {.local_id = Identity::parse("office.acme.example").value(),
                 .remote_id = Identity::parse("gateway.example").value(),
                 .psk = copy_to_secret(as_byte_span("pre-shared key")),
                 .local_prefixes = parse_prefixes({"10.1.0.0/24"}),
                 .remote_prefixes = parse_prefixes({"10.2.0.0/24"}),
                 .child_lifetime = std::nullopt,
                 .ike_lifetime = std::nullopt};
  gateway.policy = peer.policy;
  std::swap(gateway.policy.local_id, gateway.policy.remote_id);
  std::swap(gateway.policy.local_prefixes, gateway.policy.remote_prefixes);
}

SessionHost& SessionPair::get_other_host(const SessionHost& host) {
  return &host == &peer ? gateway : peer;
}

void SessionPair::enable_kem(Kem kem) {
  for (SessionHost* host : {&peer, &gateway})
    host->policy.ike.kems = host->policy.esp.kems = {kem, Kem::none};
}

void SessionPair::set_ppk(SessionHost& host, std::string_view ppk) {
  host.policy.ppk = copy_to_secret(as_byte_span(ppk));
  host.policy.ppk_id = "ppk";
  host.policy.ike.announces_ppk = true;
}

void SessionPair::start_handshake(SessionHost& initiator) {
  const IpAddress& remote_address = get_other_host(initiator).address;
  initiator.run_step(&Session::start_handshake,
                     Path{{initiator.address, 500}, {remote_address, 500}},
                     Path{{initiator.address, 4500}, {remote_address, 4500}, true});
}

void SessionPair::connect_peer() {
  start_handshake(peer);
  run_until_idle();
}

Datagram SessionPair::take_datagram(SessionHost& sender) {
  Datagram datagram = sender.output_queue.at(0);
  sender.output_queue.pop_front();
  std::swap(datagram.path.local, datagram.path.remote);
  return datagram;
}

Effects SessionPair::deliver_from(SessionHost& sender) {
  const Datagram datagram = take_datagram(sender);
  if (&sender == &gateway && filter_gateway_request) {
    const std::optional<Payloads> request = read_gateway_request(datagram.payload);
    if (request && !filter_gateway_request(*request)) return {};
  }
  return get_other_host(sender).receive_datagram(datagram);
}

std::optional<Payloads> SessionPair::read_gateway_request(const Bytes& datagram) {
  const Header header = parse_header(datagram).value();
  if (header.is_sa_init_request()) return parse_plain_message(datagram).value();
  const IkeSaKeys* keys = peer.session.find_active_keys();
  if (header.is_response || header.exchange_type != ExchangeType::create_child_sa ||
      keys == nullptr) {
    return std::nullopt;
  }
  auto content = decrypt_message(*keys, datagram);
  if (!content) return std::nullopt;
  const auto chain =
      request_fragments_.add_datagram(datagram, std::move(*content), peer.current_time).value();
  if (!chain) return std::nullopt;
  request_fragments_ = {};
  return parse_payloads(*chain).value();
}

void SessionPair::run_until_idle() {
  constexpr int max_step_count = 10'000;
  for (int step_count = 0;; ++step_count) {
    IPSECGW_CHECK(step_count < max_step_count, "the hosts are busy after {} steps", step_count);
    SessionHost& sender = peer.output_queue.empty() ? gateway : peer;
    if (sender.output_queue.empty()) {
      if (!peer.run_due_timeout() && !gateway.run_due_timeout()) return;
    } else if (is_partitioned) {
      sender.output_queue.clear();
    } else {
      deliver_from(sender);
    }
  }
}

void SessionPair::advance_clocks(Duration duration) {
  for (SessionHost* host : {&peer, &gateway}) {
    host->current_time += duration;
    host->wall_time += duration;
  }
}

TimePoint SessionPair::find_next_deadline(TimePoint limit) const {
  for (const SessionHost* host : {&peer, &gateway}) {
    const auto deadline = host->session.get_next_deadline(host->current_time, host->wall_time);
    if (deadline) limit = std::min(limit, *deadline);
  }
  return limit;
}

void SessionPair::run_for(Duration duration) {
  const TimePoint end_time = peer.current_time + duration;
  for (run_until_idle(); peer.current_time < end_time; run_until_idle()) {
    advance_clocks(find_next_deadline(end_time) - peer.current_time);
  }
}

bool SessionPair::can_carry_traffic(std::size_t child_count) const {
  const ChildList peer_children = peer.session.get_children();
  const ChildList gateway_children = gateway.session.get_children();
  return can_send(peer_children, gateway_children, child_count) &&
         can_send(gateway_children, peer_children, child_count);
}

}  // namespace ipsecgw::ike
