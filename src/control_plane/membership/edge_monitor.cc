#include "control_plane/membership/edge_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Covers the time in which a kernel finds a dead router, or routers leave a dead front end.
constexpr std::uint64_t rerouting_probe_count = 5 * EdgePathHistory::probe_count;
constexpr std::size_t max_listed_name_count = 3;

std::string describe_loss(const proto::EdgePath& path) {
  const Endpoint responder = to_endpoint(path.responder());
  if (path.is_injected()) {
    return fmt::format("the machine filters packets from {} to {} that arrive on {}",
                       responder.address.to_string(),
                       to_endpoint(path.source()).address.to_string(), path.via());
  }
  return fmt::format(
      "no reply from {} of {} to probes from {}{}",
      responder.port == 0 ? responder.address.to_string() : responder.to_string(),
      path.side_index() == 0 ? "peer_responders" : "tenant_responders",
      path.has_source() ? to_endpoint(path.source()).address.to_string() : "the machine's address",
      path.via().empty() ? "" : " through " + path.via());
}

proto::EdgePath remove_member_fields(proto::EdgePath path) {
  path.clear_via();
  path.clear_id();
  return path;
}

}  // namespace

EdgeMonitor::EdgeMonitor(EventLoop& loop, Duration failure_timeout,
                         DirectiveHandler handle_directive)
    : loop_(loop),
      liveness_(failure_timeout, loop.get_time()),
      handle_directive_(std::move(handle_directive)),
      timer_(loop) {}

void EdgeMonitor::handle_report(const Member& sender, const proto::EdgeReport& report) {
  liveness_.advance_time(loop_.get_time());
  if (!timer_.is_pending()) {
    timer_.start_periodic(liveness_.get_timings().heartbeat_interval,
                          [this] { evaluate_members(); });
  }
  const Duration current_time = liveness_.get_observed_time();
  Prober& prober = probers_.try_emplace(sender.incarnation, Prober{sender}).first->second;
  if (report.sequence_number() <= prober.report.sequence_number()) return;
  if (prober.report.sequence_number() == 0) prober.backup_number = report.sequence_number();
  update_paths(prober, report);
  prober.report = report;
  prober.report.clear_paths();
  prober.report.clear_replies();
  prober.report_time = current_time;
  if (report.is_relay_node()) return;
  prober.awaits_directive = true;
  if (sender.role != Role::frontend) {
    // Without responders, nothing need delay a node's join.
    if (node_targets_.empty() && prober.problem.empty() && report.interface_problem().empty()) {
      prober.awaits_directive = false;
      handle_directive_(sender.incarnation, make_directive(prober));
    }
    return;
  }

  if (!report.holds_virtual_addresses()) prober.backup_number = report.sequence_number();
  if (report.has_overflow()) overflow_times_[report.machine_address()] = current_time;
  for (const proto::EdgePath& path : report.paths()) {
    if (!path.has_source() || path.is_injected()) continue;
    const proto::EdgePath target = remove_member_fields(path);
    node_targets_[target.SerializeAsString()] = {target, current_time};
  }
  for (const proto::EdgeReply& reply : report.replies()) {
    const auto entry = probers_by_path_id_.find(reply.path_id());
    if (entry == probers_by_path_id_.end()) continue;
    Prober& owner = probers_.at(entry->second);
    owner.paths.at(reply.path_id())
        .history.record_reply(reply.sequence_number(), owner.report.sequence_number(),
                              current_time);
  }
}

void EdgeMonitor::update_paths(Prober& prober, const proto::EdgeReport& report) {
  std::map<std::uint64_t, Path> previous_paths = std::exchange(prober.paths, {});
  for (const proto::EdgePath& path : report.paths()) {
    if (prober.paths.insert(previous_paths.extract(path.id())).inserted) continue;
    if (!probers_by_path_id_.try_emplace(path.id(), prober.member.incarnation).second) continue;
    prober.paths.emplace(path.id(),
                         Path{{prober.member.role, remove_member_fields(path).SerializeAsString()},
                              path,
                              EdgePathHistory(report.sequence_number())});
  }
  for (const auto& [id, path] : previous_paths) probers_by_path_id_.erase(id);
}

void EdgeMonitor::evaluate_members() {
  liveness_.advance_time(loop_.get_time());
  remove_silent_members();
  mark_failed_paths();
  for (auto& [incarnation, prober] : probers_) {
    prober.problem = prober.report.interface_problem();
    for (const auto& [id, path] : prober.paths) {
      if (path.has_failed && prober.problem.empty())
        prober.problem = describe_loss(path.description);
    }
  }
  const std::set<IncarnationId> withdrawn_members = select_withdrawn_members();
  for (auto& [incarnation, prober] : probers_) {
    const bool is_withdrawn = withdrawn_members.contains(incarnation);
    prober.awaits_directive |= std::exchange(prober.is_withdrawn, is_withdrawn) != is_withdrawn;
    if (std::exchange(prober.awaits_directive, false)) {
      handle_directive_(incarnation, make_directive(prober));
    }
  }
}

void EdgeMonitor::remove_silent_members() {
  const LivenessTimings& timings = liveness_.get_timings();
  std::erase_if(probers_, [&](const auto& entry) {
    const Prober& prober = entry.second;
    if (liveness_.get_silence(prober.report_time) <
        prober.report.interval_milliseconds() * 1ms + 3 * timings.heartbeat_interval) {
      return false;
    }
    for (const auto& [id, path] : prober.paths) probers_by_path_id_.erase(id);
    return true;
  });
  std::erase_if(node_targets_, [&](const auto& entry) {
    return liveness_.get_silence(entry.second.report_time) >= timings.edge_directive_lifetime;
  });
  // The replies that an overflow has dropped count as missed for this long.
  std::erase_if(overflow_times_, [&](const auto& entry) {
    return liveness_.get_silence(entry.second) >=
           static_cast<int>(EdgePathHistory::probe_count) * timings.heartbeat_interval;
  });
}

std::map<EdgeMonitor::TestId, EdgeMonitor::TestResult> EdgeMonitor::summarize_tests(
    const Prober& prober) const {
  std::map<TestId, TestResult> results;
  for (const auto& [id, path] : prober.paths) {
    TestResult& result = results[path.test];
    const bool is_steady = path.history.is_steady(prober.report.sequence_number(), liveness_);
    result.are_all_lost &= path.history.is_lost(prober.report.sequence_number());
    result.are_all_steady &= is_steady;
    result.is_any_steady |= is_steady;
  }
  return results;
}

// A responder that limits its rate, or a flood on the way back, drops replies at random. Some
// member then misses many in a row by chance, but most of the others are not steady.
void EdgeMonitor::mark_failed_paths() {
  std::map<TestId, TestTotals> totals;
  bool has_relay_node = false;
  for (const auto& [incarnation, prober] : probers_) {
    has_relay_node |= prober.report.is_relay_node() && prober.report.is_ready();
    for (const auto& [test, result] : summarize_tests(prober)) {
      TestTotals& total = totals[test];
      total.answered_count += result.are_all_lost ? 0 : 1;
      total.all_steady_count += result.are_all_steady ? 1 : 0;
      total.any_steady_count += result.is_any_steady ? 1 : 0;
    }
  }
  for (auto& [incarnation, prober] : probers_) {
    const std::uint64_t sent_number = prober.report.sequence_number();
    for (auto& [id, path] : prober.paths) {
      if (path.history.is_steady(sent_number, liveness_)) path.has_failed = false;
      if (path.has_failed || !path.history.is_lost(sent_number) ||
          overflow_times_.contains(prober.report.machine_address())) {
        continue;
      }
      TestTotals total = totals.at(path.test);
      if (total.answered_count == 0 && is_input_filtered(prober, path)) {
        path.has_failed = true;
        continue;
      }
      // Relay nodes send through the front ends, so they work wherever those do.
      if (total.answered_count == 0 && has_relay_node) {
        total = totals[{Role::frontend, path.test.second}];
      }
      if (total.any_steady_count == 0 || 2 * total.any_steady_count < total.answered_count) {
        continue;
      }
      path.has_failed = summarize_tests(prober).at(path.test).are_all_lost ||
                        (total.all_steady_count > 0 &&
                         path.history.count_missed_probes(sent_number) > rerouting_probe_count);
    }
  }
}

// path is lost for every front end. If the responder answers the own address of the machine that
// holds the virtual addresses, that machine's input is suspect. If the fault is elsewhere, the next
// holder fails too, and the addresses stay there.
bool EdgeMonitor::is_input_filtered(const Prober& prober, const Path& path) const {
  const std::uint64_t sent_number = prober.report.sequence_number();
  // After a takeover, the paths need probe_count replies to become steady.
  if (!path.description.has_source() ||
      sent_number <= prober.backup_number + 2 * EdgePathHistory::probe_count) {
    return false;
  }
  proto::EdgePath own_path = remove_member_fields(path.description);
  own_path.clear_source();
  return summarize_tests(prober)[{Role::frontend, own_path.SerializeAsString()}].is_any_steady;
}

// A lasting loss counts without a verdict too, because the last member to fail has no reference.
std::size_t EdgeMonitor::count_faults(const Prober& prober) {
  if (!prober.report.interface_problem().empty()) return std::numeric_limits<std::size_t>::max();
  std::set<TestId> tests;
  for (const auto& [id, path] : prober.paths) {
    if (path.has_failed ||
        path.history.count_missed_probes(prober.report.sequence_number()) > rerouting_probe_count) {
      tests.insert(path.test);
    }
  }
  return tests.size();
}

// Front ends that miss most nodes take themselves for cut off, so nodes leave in several steps.
std::set<IncarnationId> EdgeMonitor::select_withdrawn_members() const {
  // By role and group, of the members that are ready.
  std::map<std::pair<Role, std::string>, std::size_t> min_fault_counts;
  int member_node_count = 0;
  for (const auto& [incarnation, prober] : probers_) {
    if (!prober.report.is_ready()) continue;
    if (prober.member.role == Role::node) ++member_node_count;
    const std::size_t count = count_faults(prober);
    std::size_t& min_count =
        min_fault_counts.try_emplace({prober.member.role, prober.report.group()}, count)
            .first->second;
    min_count = std::min(min_count, count);
  }
  int node_budget = std::max((member_node_count - 1) / 2, 1);
  std::set<IncarnationId> members;
  for (const bool was_withdrawn : {true, false}) {
    for (const auto& [incarnation, prober] : probers_) {
      if (prober.is_withdrawn != was_withdrawn || prober.problem.empty()) continue;
      const auto min_count = min_fault_counts.find({prober.member.role, prober.report.group()});
      if (min_count == min_fault_counts.end() || count_faults(prober) <= min_count->second)
        continue;
      const bool is_member_node = prober.member.role == Role::node && prober.report.is_ready();
      if (!is_member_node || --node_budget >= 0) members.insert(incarnation);
    }
  }
  return members;
}

proto::EdgeDirective EdgeMonitor::make_directive(const Prober& prober) const {
  proto::EdgeDirective directive;
  directive.set_problem(prober.problem);
  directive.set_is_withdrawn(prober.is_withdrawn);
  bool is_untested = std::ranges::any_of(prober.paths, [&](const auto& entry) {
    return entry.second.history.is_untested(prober.report.sequence_number());
  });
  if (prober.member.role == Role::node) {
    const std::map<TestId, TestResult> results = summarize_tests(prober);
    for (const auto& [key, target] : node_targets_) {
      *directive.add_paths() = target.path;
      is_untested |= !results.contains({Role::node, key});
    }
  }
  directive.set_is_pending(is_untested && prober.problem.empty());
  return directive;
}

std::vector<std::string> EdgeMonitor::list_problems() const {
  std::map<std::pair<Role, std::string>, std::set<std::string>> names_by_problem;
  for (const auto& [incarnation, prober] : probers_) {
    const auto add_problem = [&, &member = prober.member](const std::string& problem) {
      names_by_problem[{member.role, problem}].insert(member.name);
    };
    if (!prober.report.interface_problem().empty()) {
      add_problem(prober.report.interface_problem());
      continue;
    }
    for (const auto& [id, path] : prober.paths) {
      if (path.has_failed || path.history.is_lost(prober.report.sequence_number())) {
        add_problem(describe_loss(path.description));
      }
    }
  }
  std::vector<std::string> problems;
  for (const auto& [key, names] : names_by_problem) {
    const auto listed_count = std::min(names.size(), max_listed_name_count);
    problems.push_back(fmt::format(
        "{}{} '{}'{}: {}", key.first == Role::node ? "node" : "front end",
        names.size() > 1 ? "s" : "",
        fmt::join(names.begin(), std::next(names.begin(), static_cast<int>(listed_count)), "', '"),
        names.size() > listed_count ? fmt::format(" and {} more", names.size() - listed_count) : "",
        key.second));
  }
  return problems;
}

}  // namespace ipsecgw
