#include "data_plane/packet_io/direct/neighbor_resolver.h"

#include <net/if.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

namespace ipsecgw {
namespace {

constexpr std::chrono::milliseconds neighbor_expiry_check_interval = 10s;

}  // namespace

Expected<std::unique_ptr<NeighborResolver>> NeighborResolver::open(
    std::function<void()> notify_updates) {
  ASSIGN_OR_RETURN(RouteNetlink netlink, RouteNetlink::open(/*reports_changes=*/true));
  FileDescriptor wake_event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wake_event.is_open()) return make_system_error("create an eventfd");
  return std::make_unique<NeighborResolver>(std::move(netlink), std::move(wake_event),
                                            std::move(notify_updates));
}

NeighborResolver::NeighborResolver(RouteNetlink netlink, FileDescriptor wake_event,
                                   std::function<void()> notify_updates)
    : netlink_(std::move(netlink)),
      notify_updates_(std::move(notify_updates)),
      wake_event_(std::move(wake_event)),
      thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {}

void NeighborResolver::watch_neighbor(const NeighborKey& key) {
  {
    const std::lock_guard lock(mutex_);
    requests_.push_back(key);
  }
  eventfd_write(wake_event_.get_value(), 1);
}

NeighborResolver::Updates NeighborResolver::take_updates() {
  const std::lock_guard lock(mutex_);
  has_updates_ = false;
  return std::exchange(updates_, {});
}

void NeighborResolver::run_until_stopped(const std::stop_token& stop_token) {
  prctl(PR_SET_NAME, "neighbors");
  const std::stop_callback wake(stop_token, [this] { eventfd_write(wake_event_.get_value(), 1); });
  std::array descriptors{pollfd{wake_event_.get_value(), POLLIN},
                         pollfd{netlink_.get_change_descriptor(), POLLIN}};
  while (!stop_token.stop_requested()) {
    poll(descriptors.data(), descriptors.size(),
         static_cast<int>(neighbor_expiry_check_interval.count()));
    eventfd_t event_count = 0;
    eventfd_read(wake_event_.get_value(), &event_count);
    const Updates updates = collect_updates();
    if (updates.have_routes_changed || !updates.links.empty()) {
      publish_updates(updates);
      notify_updates_();
    }
  }
}

NeighborResolver::Updates NeighborResolver::collect_updates() {
  std::unique_lock lock(mutex_);
  const std::vector<NeighborKey> requests = std::exchange(requests_, {});
  lock.unlock();

  const NetworkChanges changes = netlink_.consume_changes();
  Updates updates{.have_routes_changed = changes.have_routes_changed};
  if (changes.have_interfaces_changed) {
    interfaces_.clear();
    for (const auto& [key, watch] : watches_) refresh_watch(key, updates);
  }
  for (const NeighborKey& key : changes.neighbors) {
    if (watches_.contains(key)) refresh_watch(key, updates);
  }
  const TimePoint current_time = Clock::now();
  for (const NeighborKey& key : requests) {
    watches_[key].expiry_time = current_time + watch_lifetime;
    refresh_watch(key, updates);
    // The caller may have discarded an earlier report.
    if (const auto& link = watches_[key].link) updates.links[key] = link;
  }
  if (current_time >= expiry_check_time_) {
    expiry_check_time_ = current_time + neighbor_expiry_check_interval;
    interfaces_.clear();  // rtnetlink reports no change of an interface's XDP features.
    std::erase_if(watches_, [&](const auto& entry) {
      const bool has_expired = entry.second.expiry_time <= current_time;
      if (has_expired) updates.links[entry.first] = std::nullopt;
      return has_expired;
    });
  }
  return updates;
}

void NeighborResolver::refresh_watch(const NeighborKey& key, Updates& updates) {
  const std::optional<EthernetLink> link = read_link(key);
  if (std::exchange(watches_.at(key).link, link) == link) return;
  updates.links[key] = link;
  // A multipath route avoids a failed neighbor, and the kernel gives no notice of that.
  updates.have_routes_changed |= !link;
}

std::optional<EthernetLink> NeighborResolver::read_link(const NeighborKey& key) {
  const auto& [interface_index, address] = key;
  const auto [entry, is_new] = interfaces_.try_emplace(interface_index);
  NetworkInterface& interface = entry->second;
  std::array<char, IF_NAMESIZE> name{};
  if (is_new && if_indextoname(interface_index, name.data()) != nullptr) {
    interface = NetworkInterface::read(name.data()).value_or(NetworkInterface());
  }
  if (!interface.is_running) return std::nullopt;
  const std::optional<MacAddress> mac_address = netlink_.find_neighbor(interface_index, address);
  if (!mac_address) return std::nullopt;
  return EthernetLink{*mac_address, interface.mac_address, interface.mtu,
                      interface.transmits_xdp_frames};
}

void NeighborResolver::publish_updates(const Updates& updates) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, link] : updates.links) updates_.links[key] = link;
  updates_.have_routes_changed |= updates.have_routes_changed;
  has_updates_ = true;
}

}  // namespace ipsecgw
