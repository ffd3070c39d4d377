#include "load/usage_check.h"

#include "load/progress.h"

namespace ipsecgw::load {
namespace {

// The totals of 60,000 busy tunnels are up to 33 s old.
constexpr Duration usage_timeout = 45s;
constexpr Duration usage_poll_interval = 1s;

}  // namespace

Expected<void> compare_usage(const RunContext& context) {
  print_progress("Comparing usage with the delivered packets");
  std::vector<std::uint64_t> offered_counts(context.plan.tunnels.size());
  std::vector<std::uint64_t> delivered_counts(offered_counts.size());
  context.generator.apply_command(
      context.all_tunnel_ids, [&](peer::SimulatedTunnel& tunnel, TimePoint /*time*/) {
        offered_counts[tunnel.get_id()] = tunnel.get_checker().get_offered_count();
        delivered_counts[tunnel.get_id()] = tunnel.get_checker().get_delivered_count();
      });
  for (const TimePoint deadline = Clock::now() + usage_timeout;;) {
    ASSIGN_OR_RETURN(const std::vector<std::uint64_t> usage_counts, context.api.list_usage());
    const bool is_complete = context.record.access_value([&](RunRecord& record) {
      UsageComparison& comparison = record.usage.emplace();
      for (const TunnelId id : context.all_tunnel_ids) {
        comparison.add_tunnel({.offered = offered_counts[id],
                               .delivered = delivered_counts[id],
                               .excused = record.excused_usage_counts[id],
                               .reported = usage_counts[id]});
      }
      return comparison.missing_count == 0;
    });
    if (is_complete || Clock::now() >= deadline) return {};
    RETURN_IF_ERROR(sleep_until(context.stop_token, Clock::now() + usage_poll_interval));
  }
}

}  // namespace ipsecgw::load
