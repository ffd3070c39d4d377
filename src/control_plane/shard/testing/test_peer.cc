#include "control_plane/shard/testing/test_peer.h"

namespace ipsecgw {

TestPeer::TestPeer(EventLoop& loop, std::uint64_t seed, std::string_view local_address,
                   EffectsHandler handle_effects)
    : SessionHost(seed, local_address),
      loop_(loop),
      handle_effects_(std::move(handle_effects)),
      timer_(loop) {
  fails_over_before_each_message = false;
}

void TestPeer::start_handshake() {
  const IpAddress gateway = IpAddress::parse("192.0.2.1").value();
  run_step(&ike::Session::start_handshake, ike::Path{{address, 500}, {gateway, 500}},
           ike::Path{{address, 4500}, {gateway, 4500}, /*is_nat_t_port=*/true});
}

void TestPeer::rekey_child() {
  run_step(&ike::Session::rekey_child, session.get_children().back().sa_id());
}

void TestPeer::handle_datagram(const ike::Datagram& datagram) {
  received_datagrams.push_back(datagram);
  if (is_paused) return;
  current_time = loop_.get_time();
  wall_time = loop_.get_wall_time();
  ike::Effects effects = receive_datagram(datagram);
  // Only the queue has the responses of half-open SAs.
  effects.datagrams.assign(output_queue.begin(), output_queue.end());
  finish_step(effects);
}

void TestPeer::finish_step(const ike::Effects& effects) {
  sent_datagrams.insert(sent_datagrams.end(), output_queue.begin(), output_queue.end());
  output_queue.clear();
  handle_effects_(*this, effects);

  timer_.cancel();
  if (const auto deadline = session.get_next_deadline(current_time, wall_time)) {
    timer_.start_once(*deadline - current_time,
                      [this] { run_step(&ike::Session::handle_timeout); });
  }
}

}  // namespace ipsecgw
