#pragma once

#include "control_plane/ike/testing/password_client.h"
#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {

// A remote user's device behind a NAT. It retransmits its requests and answers the gateway's.
class TestRemoteClient {
 public:
  static constexpr Duration retransmission_interval = 4s;

  // Of its newest IKE SA.
  enum class State : std::uint8_t { signing_in, connected, refused, deleted };

  TestRemoteClient(ShardCluster& cluster, std::string user_name);

  // It keeps its other IKE SAs, and sends INITIAL_CONTACT if it has none.
  void start_sign_in(const IpAddress& requested_address);
  // Sends one DELETE, and forgets every IKE SA.
  void sign_out();
  // Forgets every IKE SA, and goes online.
  void restart_daemon();
  void share_nat_with(const TestRemoteClient& other);

  [[nodiscard]] State get_state() const;
  [[nodiscard]] ike::IkeSpi get_responder_spi() const;

  std::uint16_t port = 4500;  // Of the NAT's mapping. Datagrams to a former port are lost.
  bool is_offline = false;
  int lost_request_count = 0;  // It loses this many further requests of the gateway.

 private:
  void poll_link();
  void handle_message(const Bytes& message);
  void send_request(std::optional<Bytes> request);
  [[nodiscard]] ike::Path get_path() const;

  ShardCluster& cluster_;
  std::string user_name_;
  const TestPeer* link_;  // It records the datagrams for the NAT's address.
  std::size_t read_count_ = 0;
  std::deque<ike::PasswordClient> ike_sas_;
  std::optional<Bytes> request_;
  TimePoint retransmission_time_;
  Timer timer_{cluster_.loop};
};

}  // namespace ipsecgw
