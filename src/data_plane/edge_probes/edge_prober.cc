#include "data_plane/edge_probes/edge_prober.h"

#include <fmt/format.h>

#include "shared/common/log.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

// Nodes are many, and their reports have no replies.
constexpr int node_rounds_per_report = 4;
constexpr int idle_rounds_per_report = 16;

std::uint64_t make_path_id(const IncarnationId& member, const proto::EdgePath& path) {
  std::uint64_t key = 0;
  for (const char byte : path.SerializeAsString()) {
    key = mix_bits(key + static_cast<std::uint8_t>(byte) + 1);
  }
  return hash_id(member, key);
}

}  // namespace

proto::EdgeDirective EdgeProber::make_pending_directive() {
  proto::EdgeDirective directive;
  directive.set_is_pending(true);
  return directive;
}

EdgeProber::Round EdgeProber::start_round(proto::EdgeReport report, TimePoint current_time) {
  liveness_.advance_time(current_time);
  ++sequence_number_;
  Round round;
  std::string state = fmt::format("{} {}", report.is_ready(), report.interface_problem());
  for (proto::EdgePath& path : *report.mutable_paths()) {
    path.set_id(make_path_id(member_, path));
    state += fmt::format(" {}", path.id());
    round.probes.push_back({path, {path.id(), sequence_number_}});
  }
  if (state == reported_state_ && sequence_number_ < next_report_number_) return round;

  const int round_count = get_rounds_per_report(report);
  reported_state_ = std::move(state);
  next_report_number_ = sequence_number_ + round_count;
  report.set_sequence_number(sequence_number_);
  report.set_interval_milliseconds(
      static_cast<std::uint32_t>(round_count * liveness_.get_timings().heartbeat_interval / 1ms));
  *round.report.emplace().mutable_edge_report() = std::move(report);
  return round;
}

int EdgeProber::get_rounds_per_report(const proto::EdgeReport& report) const {
  if (directive_.is_pending()) return 1;
  if (report.paths().empty() && report.interface_problem().empty()) return idle_rounds_per_report;
  return role_ == Role::node ? node_rounds_per_report : 1;
}

bool EdgeProber::is_directive_expired() const {
  return liveness_.get_silence(directive_time_) >= liveness_.get_timings().edge_directive_lifetime;
}

void EdgeProber::handle_directive(const proto::EdgeDirective& directive) {
  // A restore of the store can lower the epoch of the real scheduler.
  if (directive.scheduler_epoch() < directive_.scheduler_epoch() && !is_directive_expired()) return;
  directive_time_ = liveness_.get_observed_time();
  if (directive.is_pending()) {
    directive_.set_scheduler_epoch(directive.scheduler_epoch());
    *directive_.mutable_paths() = directive.paths();
    return;
  }
  if (directive.is_withdrawn() && !directive_.is_withdrawn()) {
    log_warning("leaving the traffic to other members: {error}", directive.problem());
  } else if (directive.problem().empty() && !directive_.problem().empty()) {
    log_info("the outside links work again");
  }
  directive_ = directive;
}

}  // namespace ipsecgw
