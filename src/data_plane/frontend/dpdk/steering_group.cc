#include "data_plane/frontend/dpdk/steering_group.h"

namespace ipsecgw {
namespace {

constexpr Duration path_refresh_interval = 1s;

}  // namespace

SteeringGroup::SteeringGroup(const FrontendConfig& config, PortSteering::PortSides port_sides,
                             LinkMemberId frontend, UdpSocket& link_socket, NextHopTable next_hops,
                             PortQueue& queue, PacketCounters& counters,
                             std::function<TimePoint()> read_time)
    : options_{config.edge, link_socket.get_local_endpoint(), std::move(port_sides),
               std::move(read_time)},
      queue_(queue),
      counters_(counters),
      next_hops_(std::move(next_hops)),
      link_output_(link_socket, next_hops_, queue, config.mtu),
      table_(frontend, link_output_),
      first_steering_(options_, table_, queue, counters,
                      std::bind_front(&SteeringGroup::deliver_exceptions, this)) {}

SteeringGroup::FurtherQueue::FurtherQueue(SteeringGroup& group, PortQueue& queue,
                                          PacketCounters& queue_counters)
    : counters(queue_counters),
      steering(group.options_, group.table_, queue, queue_counters,
               [&group, &queue](SteeringExceptions& exceptions, TimePoint /*current_time*/) {
                 const std::lock_guard lock(group.inbox_mutex_);
                 group.inbox_.take_exceptions(exceptions, queue);
               }) {}

PortSteering& SteeringGroup::add_queue(PortQueue& queue, PacketCounters& counters) {
  return further_queues_.emplace_back(*this, queue, counters).steering;
}

void SteeringGroup::deliver_exceptions(SteeringExceptions& exceptions, TimePoint current_time) {
  exceptions.deliver_exceptions(*router_, table_.is_edge_open(), queue_, current_time);
  table_.get_lock().end_changes();
}

PacketThread::InputState SteeringGroup::poll_frames(PacketRouter& router, TimePoint current_time,
                                                    bool is_stale) {
  router_ = &router;
  table_.get_lock().end_changes();
  const PacketThread::InputState state = first_steering_.poll_frames(current_time, is_stale);
  if (further_queues_.empty()) return state;
  std::unique_lock lock(inbox_mutex_);
  std::swap(inbox_, taken_inbox_);
  lock.unlock();
  if (taken_inbox_.is_empty()) return state;
  deliver_exceptions(taken_inbox_, current_time);
  return std::max(state, PacketThread::InputState::drained);
}

TimePoint SteeringGroup::finish_iteration(TimePoint current_time) {
  if (next_hops_.apply_updates(current_time) || current_time >= path_refresh_time_) {
    path_refresh_time_ = current_time + path_refresh_interval;
    table_.update_paths();
  }
  table_.get_lock().end_changes();
  return first_steering_.finish_iteration(current_time);
}

bool SteeringGroup::collect_counts() {
  const auto add_increase = [](std::uint64_t total, Counter& collected_count, Counter& sum) {
    sum.increment(total - collected_count.get_value());
    collected_count.increment(total - collected_count.get_value());
  };
  bool has_traffic = first_steering_.take_traffic_flag();
  for (auto& [counters, collected_counts, steering] : further_queues_) {
    has_traffic |= steering.take_traffic_flag();
    for (const auto counter :
         {&PacketCounters::received_from_peers, &PacketCounters::received_from_tenants,
          &PacketCounters::received_bytes, &PacketCounters::steered_from_peers,
          &PacketCounters::steered_from_tenants}) {
      add_increase((counters.*counter).get_value(), collected_counts.*counter, counters_.*counter);
    }
    for (std::size_t index = 0; index < drop_reason_names.size(); ++index) {
      const auto reason = static_cast<DropReason>(index);
      const std::uint64_t count =
          counters.drops.get_count(reason) - collected_counts.drops.get_count(reason);
      collected_counts.drops.count_drop(reason, count);
      counters_.drops.count_drop(reason, count);
    }
  }
  return has_traffic;
}

}  // namespace ipsecgw
