// The links between simulated processes, and their faults.
#pragma once

#include <list>
#include <set>
#include <unordered_map>

#include "shared/packet/testing/memory_datagram_network.h"
#include "shared/rpc/testing/memory_network.h"
#include "simulator/process.h"
#include "simulator/sampler.h"
#include "simulator/trace.h"

namespace ipsecgw::simulator {

// In a link's end, it stands for all peers and tenant networks.
inline const IpAddress external_address{};

using AddressSet = std::set<IpAddress>;

enum class Channel { control, datagram };

// What happens to the messages from any of sources to any of destinations.
struct LinkFault {
  AddressSet sources;
  AddressSet destinations;
  std::optional<Channel> channel;  // Unset means both.
  double loss_ratio = 0;
  // A delayed message, and the second copy of a duplicated one, take up to max_delay longer.
  double delay_ratio = 0;
  double duplication_ratio = 0;
  Duration max_delay{};
  std::size_t max_payload_size = SIZE_MAX;  // Larger datagrams between processes are lost.
  TimePoint release_time;  // Messages are held until then, as TCP holds them during an outage.
};

class Network {
 public:
  // Observers see each message when it is sent, whatever happens to it then.
  using MessageObserver = std::function<void(const Member& sender, const Member& recipient,
                                             const proto::ControlMessage&)>;
  using DatagramObserver = std::function<void(const ReceivedDatagram&)>;

  // A healthy link takes latency plus up to jitter, which reorders messages.
  Network(EventLoop& loop, Sampler& sampler, Trace& trace, Duration latency, Duration jitter);

  // Call it before the process starts.
  void add_process(const Process& process) {
    addresses_[process.get_name()] = process.get_address();
  }
  [[nodiscard]] MemoryNetwork& get_control_network() { return control_network_; }
  [[nodiscard]] MemoryDatagramNetwork& get_datagram_network() { return datagram_network_; }

  // Faults on one link add up. Returns the task that ends this one.
  [[nodiscard]] Task add_fault(LinkFault fault);
  // Returns whether every datagram from source to destination is lost or held.
  [[nodiscard]] bool is_link_down(const IpAddress& source, const IpAddress& destination) const;
  // Returns the delay of each copy of one message that arrives.
  [[nodiscard]] std::vector<Duration> sample_delays(const IpAddress& source,
                                                    const IpAddress& destination, Channel channel);
  [[nodiscard]] Duration sample_latency() { return latency_ + sampler_.sample_duration(jitter_); }
  // Every message that was sent so far arrives by this time.
  [[nodiscard]] TimePoint get_last_arrival_time() const { return last_arrival_time_; }

  void add_message_observer(MessageObserver observer) {
    message_observers_.push_back(std::move(observer));
  }
  void add_datagram_observer(DatagramObserver observer) {
    datagram_observers_.push_back(std::move(observer));
  }

 private:
  [[nodiscard]] std::vector<Duration> route_message(const Member& sender, const Member& recipient,
                                                    const proto::ControlMessage& message);
  [[nodiscard]] std::vector<Duration> route_datagram(const ReceivedDatagram& datagram);

  EventLoop& loop_;
  Sampler& sampler_;
  Trace& trace_;
  Duration latency_;
  Duration jitter_;
  MemoryNetwork control_network_;
  MemoryDatagramNetwork datagram_network_;
  std::unordered_map<std::string, IpAddress> addresses_;
  std::list<LinkFault> faults_;
  TimePoint last_arrival_time_;
  std::vector<MessageObserver> message_observers_;
  std::vector<DatagramObserver> datagram_observers_;
};

}  // namespace ipsecgw::simulator
