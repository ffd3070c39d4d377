#pragma once

#include "control_plane/ike/testing/session_pair.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// A customer's device: the IKE core, on an event loop.
class TestPeer : private ike::SessionHost {
 public:
  using EffectsHandler = std::function<void(TestPeer&, const ike::Effects&)>;

  // handle_effects sends the datagrams of each step.
  TestPeer(EventLoop& loop, std::uint64_t seed, std::string_view local_address,
           EffectsHandler handle_effects);

  void start_handshake();
  void rekey_child();
  void handle_datagram(const ike::Datagram& datagram);

  // As SessionHost::run_step(), at the time of the event loop.
  template <typename Method, typename... Args>
  void run_step(Method method, const Args&... args) {
    current_time = loop_.get_time();
    wall_time = loop_.get_wall_time();
    finish_step(SessionHost::run_step(method, args...));
  }

  using SessionHost::address;
  using SessionHost::count_events;
  using SessionHost::policy;
  using SessionHost::session;

  std::vector<ike::Datagram> sent_datagrams;
  std::vector<ike::Datagram> received_datagrams;
  bool is_paused = false;  // It records datagrams without handling them.

 private:
  void finish_step(const ike::Effects& effects);

  EventLoop& loop_;
  EffectsHandler handle_effects_;
  Timer timer_;
};

}  // namespace ipsecgw
