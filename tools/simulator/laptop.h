// A remote user's device behind a NAT, and the host in the tenant network that it talks to.
#pragma once

#include <map>
#include <set>

#include "control_plane/ike/testing/password_client.h"
#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// It signs in with a password, and signs in again instead of rekeying. It reports a violation of
// P1, P2 or P6 to the cluster's trace.
class Laptop {
 public:
  static constexpr std::string_view password = "correct";

  // cluster must outlive this object. index is unique. The endpoint and the user must exist.
  Laptop(Cluster& cluster, std::uint32_t index, const proto::RemoteEndpointRecord& endpoint,
         std::string user_name);

  // Forgets its SAs without telling the gateway, and asks for the address that it had.
  void sign_in();
  // Sends one DELETE if it is connected, and forgets its SAs.
  void sign_out();
  // Forgets its SAs without telling the gateway.
  void shut_down();
  void rebind_nat() { ++mapping_.port; }

  // Sends one packet each way, if it is connected.
  void send_packets();
  // Whether each direction has delivered a packet that was sent at or after time.
  [[nodiscard]] bool has_delivered_since(TimePoint time) const;

  // Takes a datagram for get_public_address().
  void handle_datagram(const ReceivedDatagram& datagram);
  // Takes a VXLAN datagram whose packet has this laptop's index.
  void handle_vxlan_datagram(ByteSpan datagram);
  [[nodiscard]] static std::uint32_t read_laptop_index(ByteSpan vxlan_datagram);

  [[nodiscard]] std::uint32_t get_index() const { return index_; }
  [[nodiscard]] Vni get_vni() const { return network_.vni(); }
  [[nodiscard]] const IpAddress& get_public_address() const { return mapping_.address; }
  [[nodiscard]] const IpAddress& get_assigned_address() const { return assigned_address_; }
  [[nodiscard]] bool is_signing_in() const { return request_.has_value(); }
  // Returns nullopt unless it is connected.
  [[nodiscard]] std::optional<SaId> get_child_id() const {
    return child_ ? std::optional(child_->sa_id()) : std::nullopt;
  }

 private:
  void send_request(std::optional<Bytes> request, unsigned transmission_count = 0);
  void send_ike_message(Bytes message);
  void handle_ike_message(ByteSpan message);
  void handle_esp_packet(ByteSpan packet);
  [[nodiscard]] Bytes create_packet(const IpAddress& source, const IpAddress& destination);
  void record_arrival(ByteSpan packet, TimePoint& last_send_time);

  Cluster& cluster_;
  const std::uint32_t index_;
  const proto::NetworkRecord network_;
  const std::string gateway_id_;
  const std::string user_name_;
  Endpoint mapping_;
  IpAddress assigned_address_;
  std::optional<ike::PasswordClient> client_;
  std::optional<Bytes> request_;
  std::optional<proto::ChildSaParameters> child_;
  std::uint64_t sent_packet_count_ = 0;
  std::set<std::uint64_t> received_numbers_;  // Of child_.
  std::map<std::uint64_t, TimePoint> undelivered_send_times_;
  TimePoint last_inbound_send_time_ = TimePoint::min();  // Both are of delivered packets.
  TimePoint last_outbound_send_time_ = TimePoint::min();
  Timer retransmission_timer_{cluster_.loop};
};

}  // namespace ipsecgw::simulator
