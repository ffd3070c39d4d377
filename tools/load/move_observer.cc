#include "load/move_observer.h"

#include "load/progress.h"

namespace ipsecgw::load {
namespace {

constexpr Duration move_poll_interval = 1s;

}  // namespace

MoveObserver::MoveObserver(const RunContext& context)
    : context_(context), thread_([this](const std::stop_token& stop_token) {
        do {
          if (const Expected<void> status = poll_tunnel_nodes(); !status) {
            print_progress("Cannot observe moves: {}", status.error().to_string());
          }
        } while (sleep_until(stop_token, Clock::now() + move_poll_interval));
      }) {}

Expected<void> MoveObserver::poll_tunnel_nodes() {
  const TimePoint start_time = Clock::now();
  ASSIGN_OR_RETURN(std::vector<std::string> nodes, context_.api.list_tunnel_nodes());
  TunnelIds moved_ids;
  for (TunnelId id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id].empty() && !nodes[id].empty() && nodes_[id] != nodes[id])
      moved_ids.push_back(id);
  }
  context_.generator.apply_command(moved_ids,
                                   [this](peer::SimulatedTunnel& tunnel, TimePoint time) {
                                     tunnel.get_checker().begin_move(poll_time_);
                                     tunnel.get_checker().end_move(time);
                                   });
  context_.record.access_value([&](RunRecord& record) { record.move_count += moved_ids.size(); });
  nodes_ = std::move(nodes);
  poll_time_ = start_time;
  return {};
}

}  // namespace ipsecgw::load
