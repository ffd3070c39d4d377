#include "data_plane/dpdk/port_set.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <filesystem>

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

constexpr Duration link_poll_interval = 50ms;
// Admission reads the speeds once, and a card may take seconds to negotiate its link.
constexpr Duration link_start_timeout = 10s;
constexpr std::uint32_t max_port_mtu = 9216;
// For a thread's cache in the pool, and the frames of one iteration.
constexpr std::size_t spare_buffer_count = 4096;

Expected<std::unique_ptr<DeviceDriver>> load_driver() {
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path() /
      "../lib/ipsecgw/libipsecgw-dpdk.so";
  // It is never closed, because DPDK's threads run until the process exits.
  void* module = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = module != nullptr ? dlsym(module, "ipsecgw_create_device_driver") : nullptr;
  if (symbol == nullptr) {
    return make_field_error(ErrorCode::failed_precondition, "data_path", "cannot load DPDK: {}",
                            dlerror());
  }
  return std::unique_ptr<DeviceDriver>(
      reinterpret_cast<decltype(&ipsecgw_create_device_driver)>(symbol)());
}

// net_af_packet receives from every interface until it has bound its socket. Those frames are
// copies of packets that other processes have forwarded.
void discard_early_frames(DeviceDriver& driver, const DriverOptions& options) {
  // It exceeds any ring, and ends the loop under a flood.
  constexpr std::size_t max_frame_count = 1 << 22;
  std::array<Frame, 64> frames;
  for (std::size_t port = 0; port < options.devices.size(); ++port) {
    for (std::uint16_t queue = 0; queue < options.queue_count; ++queue) {
      for (std::size_t total_count = 0; total_count < max_frame_count;) {
        const std::size_t count = driver.receive_frames(port, queue, frames);
        if (count == 0) break;
        driver.free_buffers(std::span(frames).first(count));
        total_count += count;
      }
    }
  }
}

}  // namespace

Expected<std::unique_ptr<PortSet>> PortSet::open(const DpdkConfig& config, std::size_t thread_count,
                                                 std::size_t held_buffer_count) {
  ASSIGN_OR_RETURN(std::unique_ptr<DeviceDriver> driver, load_driver());
  return start(std::move(driver), config, thread_count, held_buffer_count);
}

Expected<std::unique_ptr<PortSet>> PortSet::start(std::unique_ptr<DeviceDriver> driver,
                                                  const DpdkConfig& config,
                                                  std::size_t thread_count,
                                                  std::size_t held_buffer_count) {
  std::unique_ptr<PortSet> set(new PortSet(std::move(driver)));
  const std::size_t port_buffer_count = 2 * config.ring_size + PortQueue::max_backlog_count;
  DriverOptions options{
      .queue_count = static_cast<std::uint16_t>(thread_count),
      .ring_size = config.ring_size,
      .buffer_count =
          static_cast<std::uint32_t>(thread_count * (config.ports.size() * port_buffer_count +
                                                     held_buffer_count + spare_buffer_count)),
      .uses_huge_pages = config.uses_huge_pages,
      .log_message = [](std::string_view message) { log_warning("DPDK: {}", message); }};
  for (const DpdkPortConfig& port : config.ports) {
    const std::string field = fmt::format("dpdk.ports[{}].interface", options.devices.size());
    Expected<TapInterface> tap = TapInterface::open(port.interface_name);
    if (!tap) return make_field_error(tap.error().code, field, "{}", tap.error().message);
    const std::uint32_t mtu = options.devices.emplace_back(port.device).mtu =
        tap->get_interface().mtu;
    if (mtu > max_port_mtu) {
      return make_field_error(ErrorCode::failed_precondition, field,
                              "expected an MTU of at most {}, but '{}' has {}", max_port_mtu,
                              port.interface_name, mtu);
    }
    set->ports_.emplace_back(std::move(*tap), port.device.is_pci);
  }
  if (const std::string problem = set->driver_->start_devices(options); !problem.empty()) {
    return make_field_error(ErrorCode::failed_precondition, "dpdk", "{}", problem);
  }
  discard_early_frames(*set->driver_, options);
  // A card keeps its own address, which a cloud's network may enforce. A virtual device has no
  // filter.
  for (std::size_t index = 0; index < set->ports_.size(); ++index) {
    if (!set->ports_[index].is_pci) continue;
    RETURN_IF_ERROR(
        set->ports_[index].tap.set_mac_address(set->driver_->read_status(index).mac_address));
  }
  const TimePoint deadline = Clock::now() + link_start_timeout;
  while (!set->update_links() && Clock::now() < deadline)
    std::this_thread::sleep_for(link_poll_interval);
  set->link_thread_ = std::jthread([ports = set.get()](const std::stop_token& stop_token) {
    prctl(PR_SET_NAME, "dpdk-links");
    for (; !stop_token.stop_requested(); ports->update_links())
      std::this_thread::sleep_for(link_poll_interval);
  });
  return set;
}

PortQueue& PortSet::add_queue(DropCounters& drops) {
  return queues_.emplace_back(*driver_, ports_, static_cast<std::uint16_t>(queues_.size()), drops);
}

bool PortSet::update_links() {
  bool have_carriers = true;
  for (std::size_t index = 0; index < ports_.size(); ++index) {
    DevicePort& port = ports_[index];
    const PortStatus status = driver_->read_status(index);
    if (status.needs_restart) {
      log_error("exiting, because the device of {interface} was reset or removed",
                port.tap.get_interface().name);
      _exit(EXIT_FAILURE);
    }
    // A failed read of the device's counters yields zero.
    port.missed_frame_count.store(
        std::max(status.missed_frame_count, port.missed_frame_count.load()),
        std::memory_order_relaxed);
    have_carriers &= status.has_carrier;
    if (std::exchange(port.has_carrier, status.has_carrier) == status.has_carrier) continue;
    // The speed that a virtual device reports is nominal.
    port.tap.set_link(status.has_carrier, port.is_pci ? status.megabits_per_second : 0);
    log_info("the port of {interface} is {}", port.tap.get_interface().name,
             status.has_carrier ? "up" : "down");
  }
  return have_carriers;
}

Expected<int> PortSet::find_internal_interface(const IpAddress& address, std::size_t mtu) const {
  const std::string name = find_interface_name(address).value_or("");
  for (const DevicePort& port : ports_) {
    const NetworkInterface& interface = port.tap.get_interface();
    if (interface.name != name) continue;
    if (interface.mtu >= mtu) return interface.index;
    return make_field_error(ErrorCode::failed_precondition, "mtu",
                            "expected at most {}, the MTU of '{}', got {}", interface.mtu, name,
                            mtu);
  }
  return make_field_error(ErrorCode::failed_precondition, "address",
                          "no interface of dpdk.ports has {}", address.to_string());
}

std::vector<Metric> PortSet::collect_metrics() const {
  Metric metric{.name = "ipsecgw_dpdk_frames_total",
                .help = "Frames of each DPDK port, by what happened to them."};
  for (std::size_t index = 0; index < ports_.size(); ++index) {
    const auto add_sample = [&](const char* event, std::uint64_t count) {
      metric.samples.push_back(
          {{{"interface", ports_[index].tap.get_interface().name}, {"event", event}},
           static_cast<double>(count)});
    };
    for (const auto& [event, counter] : {std::pair{"received", &PortCounters::received},
                                         {"transmitted", &PortCounters::transmitted},
                                         {"to_kernel", &PortCounters::to_kernel},
                                         {"from_kernel", &PortCounters::from_kernel},
                                         {"kernel_limit", &PortCounters::kernel_limit}}) {
      std::uint64_t count = 0;
      for (const PortQueue& queue : queues_)
        count += (queue.get_counters(index).*counter).get_value();
      add_sample(event, count);
    }
    add_sample("missed", ports_[index].missed_frame_count);
  }
  return {metric};
}

}  // namespace ipsecgw
