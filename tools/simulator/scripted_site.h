// An office and its tenant network, whose every IKE message a test can delay or lose.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "control_plane/ike/testing/linux_policies.h"
#include "control_plane/ike/testing/session_pair.h"
#include "data_plane/esp/selector_matcher.h"
#include "data_plane/esp/transform.h"
#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// It reports a violation of P1 or P2 to the cluster's trace.
class ScriptedSite {
 public:
  // Returns the delay of an IKE message, or nullopt to lose it.
  using IkeRule = std::function<std::optional<Duration>(const ike::Header&, bool is_from_gateway)>;

  struct Flow {
    IpAddress office_host;
    IpAddress cloud_host;
  };

  // Receives everything that the front ends send from now on. cluster must outlive this object,
  // and its loop must not run afterwards. The device matches tunnel, and has no SA.
  ScriptedSite(Cluster& cluster, const proto::TunnelRecord& tunnel);

  // As SessionHost::run_step(), and sends the result.
  template <typename Method, typename... Args>
  void run_step(Method method, const Args&... args) {
    run_command([&](ike::SessionHost& host) { host.run_step(method, args...); });
  }
  void run_command(const std::function<void(ike::SessionHost&)>& command);
  void start_handshake();
  void rekey_child();

  // Sends one packet of packet_size bytes each way on each flow.
  void send_packets(std::size_t packet_size = 100);
  // Calls send_packets() in every interval.
  void start_traffic(Duration interval, std::size_t packet_size = 100);
  void stop_traffic() { traffic_timer_.cancel(); }
  // Returns the send time of each packet that has not arrived.
  [[nodiscard]] std::vector<TimePoint> list_missing_packets() const;
  // Returns the index of each flow that misses a packet that was sent at or after start_time.
  [[nodiscard]] std::set<std::size_t> list_failed_flows(TimePoint start_time) const;

  // packet is an inner one. Does nothing without a child SA for it.
  void send_esp_packet(const Bytes& packet);

  void replay_last_packets(const Endpoint& source);
  void set_next_sequence_number(std::uint64_t number);

  ike::SessionHost device{/*seed=*/7, "203.0.113.7"};
  IkeRule ike_rule;
  std::function<void(ByteSpan packet)> handle_tcp_packet;  // Decrypted. It may be null.
  Endpoint nat_t_mapping{device.address, 4500};  // As the gateway sees the device's port 4500.
  std::vector<Flow> flows;
  bool is_office_sending = true;
  bool has_linux_policies = false;
  std::set<SaId> expired_child_ids;  // They carry no packets, although IKE may still have them.
  std::size_t ike_message_count = 0;
  std::size_t delivered_packet_count = 0;
  std::uint64_t highest_gateway_sequence_number = 0;

 private:
  struct Child {
    explicit Child(const proto::ChildSaParameters& parameters);

    esp::SelectorMatcher selectors;
    esp::Transform inbound;
    esp::Transform outbound;
    bool is_outbound_enabled = false;
    std::uint64_t next_number = 1;
    absl::flat_hash_set<std::uint64_t> received_numbers;
  };

  struct SentPacket {
    TimePoint time;
    std::size_t flow_index;
  };

  void set_clocks();
  void finish_step();
  void install_children();
  void apply_ike_rule(ByteSpan message, bool is_from_gateway, Task deliver_message);
  void send_ike_message(const ike::Datagram& datagram);

  [[nodiscard]] Bytes create_packet(std::size_t flow_index, bool is_from_office, std::size_t size);
  void send_vxlan_packet(Bytes packet);

  void handle_datagram(const ReceivedDatagram& datagram);
  void handle_ike_message(const ike::Path& path, ByteSpan message);
  void handle_esp_packet(ByteSpan packet);
  void record_arrival(ByteSpan packet);

  Cluster& cluster_;
  const proto::NetworkRecord network_;
  const ike::Path ike_path_;
  const ike::Path nat_t_path_;
  std::map<Spi, Child> children_;  // By inbound SPI.
  ike::LinuxPolicies policies_{{}};
  std::map<std::uint64_t, SentPacket> missing_packets_;
  std::uint64_t sent_packet_count_ = 0;
  EdgeDatagram last_ike_datagram_;
  EdgeDatagram last_esp_datagram_;
  Timer ike_timer_;
  Timer traffic_timer_;
};

}  // namespace ipsecgw::simulator
