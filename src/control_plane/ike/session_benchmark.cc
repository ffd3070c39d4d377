// The gateway's CPU time for each kind of step.
#include <benchmark/benchmark.h>

#include "control_plane/ike/authentication.h"
#include "control_plane/ike/testing/test_authority.h"

namespace ipsecgw::ike {
namespace {

StepContext make_context(SessionHost& host, RandomSource& random, IvAllocator& iv_allocator) {
  return {host.policy, host.current_time, host.wall_time, random, iv_allocator};
}

// Repeats one handshake. The gateway's random source is rewound, so the peer's IKE_AUTH fits.
void measure_handshake(benchmark::State& state, DhGroup group) {
  SessionPair pair;
  const SeededRandom initial_random = pair.gateway.random;
  pair.peer.policy.ike.groups = {group};
  pair.start_handshake(pair.peer);
  const Datagram sa_init = SessionPair::take_datagram(pair.peer);
  pair.gateway.receive_datagram(sa_init);
  pair.deliver_from(pair.gateway);
  const Datagram auth = SessionPair::take_datagram(pair.peer);
  IvAllocator iv_allocator(pair.gateway.random);
  for ([[maybe_unused]] auto iteration : state) {
    SeededRandom random = initial_random;
    SaInitRequest request = screen_sa_init(sa_init, pair.gateway.policy.ike, std::nullopt).value();
    const HalfOpenSa sa = HalfOpenSa::create(std::move(request), 0, random).value();
    Session session;
    const Effects effects =
        session.accept_handshake(make_context(pair.gateway, random, iv_allocator), sa, auth);
    IPSECGW_CHECK(session.is_established(), "{}", effects.events.back().reason);
    state.counters["state_bytes"] = static_cast<double>(session.serialize_state().size());
  }
}
BENCHMARK_CAPTURE(measure_handshake, x25519, DhGroup::x25519);
BENCHMARK_CAPTURE(measure_handshake, p_256, DhGroup::p_256);
BENCHMARK_CAPTURE(measure_handshake, modp_2048, DhGroup::modp_2048);

// What a certificate adds to measure_handshake(). The device sends an intermediate, which is
// verified in the controller that finds the tunnel and again in the shard. The gateway's key has
// the device's type. Its certificate is issued for the handshake if is_built_in, and otherwise its
// key is parsed.
void measure_certificate_auth(benchmark::State& state, crypto::KeyType key_type, bool is_built_in) {
  SessionPair pair;
  const TestAuthority authority(pair.gateway.wall_time);
  authority.configure_pair(pair, key_type);
  pair.connect_peer();
  const HalfOpenSa& sa = pair.gateway.half_open_sas.at(0);
  IkeSaKeys peer_keys = sa.get_keys();
  peer_keys.local_role = Role::initiator;
  Payloads request;
  add_local_authentication(pair.peer.policy, peer_keys, sa.get_transcript(), nullptr, request);
  Policy& policy = pair.gateway.policy;
  const SecretBytes key = get_test_key(key_type).encode_pkcs8();
  policy.select_credential = [&](const auto& /*requested_id*/) {
    return is_built_in
               ? authority.issue_credential("gateway.example", key_type)
               : LocalCredential{policy.local_id, {}, crypto::PrivateKey::parse(key).value()};
  };
  for ([[maybe_unused]] auto iteration : state) {
    for (int count = 0; count < 2; ++count) {
      const auto verdict = verify_certificate_auth(
          *policy.trust, sa.get_keys(), sa.get_transcript(), request, authority.wall_time);
      IPSECGW_CHECK(verdict, "{}", verdict.error().message);
    }
    Payloads response;
    add_local_authentication(policy, sa.get_keys(), sa.get_transcript(), &request, response);
  }
}
BENCHMARK_CAPTURE(measure_certificate_auth, rsa_2048_built_in, crypto::KeyType::rsa, true);
BENCHMARK_CAPTURE(measure_certificate_auth, rsa_2048_uploaded, crypto::KeyType::rsa, false);
BENCHMARK_CAPTURE(measure_certificate_auth, p_256_uploaded, crypto::KeyType::p_256, false);

void measure_certificate_parsing(benchmark::State& state) {
  const Bytes der = TestAuthority(WallTime::clock::now()).root.certificate.to_der();
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(crypto::Certificate::parse(der));
  }
}
BENCHMARK(measure_certificate_parsing);

void measure_cookie_response(benchmark::State& state) {
  SessionPair pair;
  pair.start_handshake(pair.peer);
  const Datagram sa_init = SessionPair::take_datagram(pair.peer);
  const CookieRule rule{as_byte_span("cookie secret"), pair.gateway.wall_time};
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(screen_sa_init(sa_init, pair.gateway.policy.ike, rule));
  }
}
BENCHMARK(measure_cookie_response);

// Includes a copy of the session, without which the request would be a retransmission.
void measure_liveness_response(benchmark::State& state) {
  SessionPair pair;
  pair.connect_peer();
  pair.peer.run_step(&Session::check_liveness);
  const Datagram request = SessionPair::take_datagram(pair.peer);
  IvAllocator iv_allocator(pair.gateway.random);
  const StepContext context = make_context(pair.gateway, pair.gateway.random, iv_allocator);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(Session(pair.gateway.session).handle_datagram(context, request));
  }
}
BENCHMARK(measure_liveness_response);

void measure_restore(benchmark::State& state) {
  SessionPair pair;
  pair.connect_peer();
  const SecretBytes serialized = pair.gateway.session.serialize_state();
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(Session::restore_state(serialized));
  }
}
BENCHMARK(measure_restore);

}  // namespace
}  // namespace ipsecgw::ike
