#pragma once

#include <future>
#include <map>

#include "data_plane/frontend/frontend_config.h"
#include "data_plane/frontend/frontend_policy.h"
#include "data_plane/frontend/input_injector.h"
#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/packet_io/udp_socket.h"

namespace ipsecgw {

// The sockets for a front end's probes, except those from the edge's UDP ports. No method blocks.
//
// A reply to the group's address may reach any of its machines, so it shows only that the probe
// left. The front end therefore also probes from its own address on each named interface. Where
// every machine has the group's address, it also injects a responder's reply into that interface's
// input.
class ProbeSockets {
 public:
  // Fails if ICMP probes are configured and the process lacks CAP_NET_RAW. config must outlive the
  // result.
  [[nodiscard]] static Expected<std::unique_ptr<ProbeSockets>> open(
      const EdgeConfig& config, const proto::FrontendGroupRecord& group);

  // Sets the paths, and adds the replies that have arrived.
  void update_observation(FrontendPolicy::Observation& observation, TimePoint current_time);
  // Returns false if the probe must leave through the edge's socket of its side.
  [[nodiscard]] bool send_probe(const EdgeProbe& probe);

 private:
  struct SocketKey {
    std::size_t side_index = 0;
    std::string interface_name;  // Empty for the edge's address.
    bool is_icmp = false;

    auto operator<=>(const SocketKey&) const = default;
  };
  using Addresses = Expected<std::vector<InterfaceAddress>>;

  ProbeSockets(const EdgeConfig& config, std::vector<proto::EdgePath> group_paths)
      : config_(config), group_paths_(std::move(group_paths)) {}

  [[nodiscard]] static SocketKey get_socket_key(const proto::EdgePath& path);
  [[nodiscard]] Expected<void> open_socket(const SocketKey& key, const IpAddress& address);
  void open_injectors();
  void refresh_addresses(TimePoint current_time);
  void bind_interface_sockets(const std::vector<InterfaceAddress>& addresses);
  void add_interface_paths(const proto::EdgePath& group_path,
                           std::vector<proto::EdgePath>& paths) const;

  const EdgeConfig& config_;
  const std::vector<proto::EdgePath> group_paths_;
  DropCounters drops_;
  std::map<SocketKey, std::unique_ptr<UdpSocket>> sockets_;
  std::map<std::pair<std::size_t, std::string>, InputInjector>
      injectors_;                     // By side and interface.
  std::future<Addresses> addresses_;  // Reading them can wait for the RTNL lock.
  TimePoint refresh_time_;
  bool has_logged_injector_error_ = false;
  std::uint64_t full_batch_count_ = 0;
};

}  // namespace ipsecgw
