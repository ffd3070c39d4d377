// The DPDK ports of a process. See journal/dpdk-ports.md.
//
// Each port has a TAP interface, which stands for it in the kernel. The kernel keeps the addresses,
// routes and neighbors, and gets every frame that the packet threads do not take.
#pragma once

#include <deque>
#include <memory>
#include <thread>

#include "data_plane/dpdk/dpdk_config.h"
#include "data_plane/dpdk/port_queue.h"

namespace ipsecgw {

class PortSet {
 public:
  // Loads DPDK and starts its devices. Call it once in a process, before any other thread starts.
  // There is a queue for each of thread_count threads, each of which may keep held_buffer_count
  // received frames.
  [[nodiscard]] static Expected<std::unique_ptr<PortSet>> open(const DpdkConfig& config,
                                                               std::size_t thread_count,
                                                               std::size_t held_buffer_count);
  // The same with another driver.
  [[nodiscard]] static Expected<std::unique_ptr<PortSet>> start(
      std::unique_ptr<DeviceDriver> driver, const DpdkConfig& config, std::size_t thread_count,
      std::size_t held_buffer_count);

  // Call it once for each thread. drops belongs to that thread, and must outlive this object.
  [[nodiscard]] PortQueue& add_queue(DropCounters& drops);

  // Returns the kernel's index of the port's interface that has address. Fails unless there is one,
  // with an MTU of at least mtu.
  [[nodiscard]] Expected<int> find_internal_interface(const IpAddress& address,
                                                      std::size_t mtu) const;

  // Thread-safe, after the last add_queue().
  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  explicit PortSet(std::unique_ptr<DeviceDriver> driver) : driver_(std::move(driver)) {}

  // Copies each device's link state to its interface. Returns whether all have a carrier.
  bool update_links();

  const std::unique_ptr<DeviceDriver> driver_;
  std::deque<DevicePort> ports_;
  std::deque<PortQueue> queues_;
  std::jthread link_thread_;
};

}  // namespace ipsecgw
