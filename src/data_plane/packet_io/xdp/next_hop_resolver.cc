#include "data_plane/packet_io/xdp/next_hop_resolver.h"

#include <sys/prctl.h>

#include "shared/common/time.h"

namespace ipsecgw {
namespace {

constexpr Duration change_detection_interval = 500ms;
// Requests accumulate for this long, so that many share one wake-up.
constexpr Duration batch_interval = 20ms;

}  // namespace

NextHopResolver::NextHopResolver(RouteNetlink netlink, NetworkInterface interface,
                                 const IpAddress& source)
    : netlink_(std::move(netlink)),
      interface_(std::move(interface)),
      source_(source),
      thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {}

void NextHopResolver::request_next_hop(const IpAddress& destination) {
  const std::lock_guard lock(mutex_);
  requests_.push_back(destination);
  request_condition_.notify_one();
}

std::vector<NextHopResolver::Answer> NextHopResolver::take_answers() {
  if (!has_answers_) return {};
  const std::lock_guard lock(mutex_);
  has_answers_ = false;
  return std::exchange(answers_, {});
}

void NextHopResolver::run_until_stopped(const std::stop_token& stop_token) {
  prctl(PR_SET_NAME, "next_hops");
  TimePoint detection_time;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    request_condition_.wait_until(lock, stop_token, detection_time,
                                  [this] { return !requests_.empty(); });
    const std::vector<IpAddress> requests = std::exchange(requests_, {});
    lock.unlock();

    if (Clock::now() >= detection_time) {
      detect_changes();
      detection_time = Clock::now() + change_detection_interval;
    }
    for (const IpAddress& destination : requests) {
      const Answer answer{destination, resolve_next_hop(destination)};
      const std::lock_guard answer_lock(mutex_);
      answers_.push_back(answer);
      has_answers_ = true;
    }
    if (!requests.empty()) std::this_thread::sleep_for(batch_interval);
  }
}

std::optional<EthernetNextHop> NextHopResolver::resolve_next_hop(const IpAddress& destination) {
  if (destination.get_family() != source_.get_family()) return std::nullopt;
  const std::optional<KernelRoute> route = netlink_.find_route(source_, destination);
  if (!route || route->interface_index != interface_.index) return std::nullopt;
  if (!neighbors_.contains(route->neighbor)) {
    const auto mac_address = netlink_.find_neighbor(interface_.index, route->neighbor);
    if (!mac_address) return std::nullopt;
    neighbors_.emplace(route->neighbor, *mac_address);
  }
  const std::uint32_t mtu = std::min(route->path_mtu.value_or(UINT16_MAX), interface_.mtu);
  return EthernetNextHop{neighbors_.at(route->neighbor), static_cast<std::uint16_t>(mtu)};
}

void NextHopResolver::detect_changes() {
  const bool have_routes_changed = netlink_.consume_changes().have_routes_changed;
  if (have_routes_changed) {
    interface_.mtu = NetworkInterface::read(interface_.name).value_or(interface_).mtu;
  }
  const std::size_t changed_neighbor_count = std::erase_if(neighbors_, [this](const auto& entry) {
    return netlink_.find_neighbor(interface_.index, entry.first) != entry.second;
  });
  if (have_routes_changed || changed_neighbor_count != 0) ++generation_;
}

}  // namespace ipsecgw
