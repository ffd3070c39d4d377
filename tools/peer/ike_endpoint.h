#pragma once

#include <vector>

#include "control_plane/ike/session.h"
#include "peer/environment.h"
#include "peer/esp_endpoint.h"
#include "peer/password_authenticator.h"
#include "peer/tunnel_config.h"

namespace ipsecgw::peer {

// The SPIs on which a peer receives contain its tunnel, so a packet for another peer is recognized.
[[nodiscard]] TunnelId get_tunnel_of_spi(Spi spi);

// The IKE daemon of a simulated peer. It connects, reconnects if it loses the tunnel, keeps the
// EspEndpoint up to date, and reports each negotiation to the checker. It drops an SA at its hard
// lifetime, and reconnects if that leaves the tunnel without one.
class IkeEndpoint {
 public:
  // Every argument outlives this object.
  IkeEndpoint(const TunnelConfig& config, Environment& environment, EspEndpoint& esp,
              checker::TunnelChecker& checker);

  // local_port is the UDP port that the gateway sees.
  void connect_to_gateway(TimePoint time, const Credentials& credentials, std::uint16_t local_port);
  void delete_all_sas(TimePoint time);
  // Forgets every SA without telling the gateway, and connects again with INITIAL_CONTACT.
  void restart_daemon(TimePoint time);
  void rekey_child_sa(TimePoint time);
  void rekey_ike_sa(TimePoint time);

  void handle_message(TimePoint time, bool is_nat_t_port, ByteSpan message);
  void handle_timeout(TimePoint time);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min({session_deadline_, reconnect_time_, expiry_time_});
  }

  // Returns the messages that the calls above produced.
  [[nodiscard]] std::vector<ike::Datagram> take_datagrams() { return std::exchange(outbox_, {}); }

  // Whether the gateway acknowledged the tunnel's setup, and therefore has to carry its traffic.
  [[nodiscard]] bool is_acknowledged() const { return state_ >= State::established; }
  [[nodiscard]] bool is_connecting() const { return state_ == State::connecting; }
  // Returns a laptop's address while it has a session.
  [[nodiscard]] const std::optional<IpAddress>& get_assigned_address() const {
    return assigned_address_;
  }
  // Returns when the latest handshake ended, or TimePoint::max() while one is in progress.
  [[nodiscard]] TimePoint get_handshake_end_time() const { return handshake_end_time_; }

 private:
  enum class State { closed, connecting, established, reconnecting };

  [[nodiscard]] ike::StepContext make_context(TimePoint time);
  void start_handshake(TimePoint time);
  void drop_expired_sas(TimePoint time);
  void apply_effects(TimePoint time, ike::Effects effects);
  void handle_event(TimePoint time, const ike::Event& event);
  void record_rekey(TimePoint time, const ike::Event& event);
  void record_request(TimePoint time, const ike::Datagram& datagram);

  State state_ = State::closed;
  TimePoint session_deadline_ = TimePoint::max();
  TimePoint reconnect_time_ = TimePoint::max();
  TimePoint ike_expiry_time_ = TimePoint::max();
  TimePoint expiry_time_ = TimePoint::max();  // The earliest of the IKE SA and the children.
  const TunnelConfig& config_;
  Environment& environment_;
  EspEndpoint& esp_;
  checker::TunnelChecker& checker_;
  std::vector<ike::Datagram> outbox_;
  ike::Policy policy_;
  ike::Path ike_path_;
  ike::Path nat_t_path_;
  ike::Session session_;
  unsigned handshake_count_ = 0;
  TimePoint handshake_start_time_;
  TimePoint handshake_end_time_ = TimePoint::max();
  std::unique_ptr<PasswordAuthenticator> authenticator_;  // Only for a laptop.
  std::optional<IpAddress> assigned_address_;
  bool has_first_child_ = false;  // No child has been rekeyed since the handshake.

  // The age of an SA counts from the first transmission of the request that created it, because the
  // gateway may have created it then, however many responses the WAN lost.
  std::pair<ike::IkeSpi, ike::MessageId> creation_request_id_;
  TimePoint creation_request_time_;
  TimePoint child_creation_time_;
  TimePoint ike_creation_time_;
};

}  // namespace ipsecgw::peer
