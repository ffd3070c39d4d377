#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "control_plane/membership/edge_path_history.h"
#include "proto/edge.pb.h"
#include "shared/common/event_loop.h"
#include "shared/common/liveness_monitor.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Matches the replies that front ends receive with the probes that members report, and decides
// which members have a failed outside path. Every controller has one. See journal/edge-probes.md.
//
// A test is a responder and a kind of source, probed by the members of one role. A member fails it
// if it gets no replies while the others get all of theirs. It is withdrawn only while a member
// with fewer faults can take its traffic.
class EdgeMonitor {
 public:
  // Gets a member's directive after each of its reports, and when its verdict changes.
  using DirectiveHandler = std::function<void(const IncarnationId& member, proto::EdgeDirective)>;

  EdgeMonitor(EventLoop& loop, Duration failure_timeout, DirectiveHandler handle_directive);

  void handle_report(const Member& sender, const proto::EdgeReport& report);

  // Describes each lost path and carrier, whether or not it withdraws a member.
  [[nodiscard]] std::vector<std::string> list_problems() const;

 private:
  // The role of the members, and their serialized EdgePath without `via` and `id`.
  using TestId = std::pair<Role, std::string>;

  struct Path {
    TestId test;
    proto::EdgePath description;
    EdgePathHistory history;
    bool has_failed = false;
  };
  struct Prober {
    Member member;
    proto::EdgeReport report;             // Without paths and replies.
    Duration report_time{};               // On liveness_.
    std::map<std::uint64_t, Path> paths;  // By ID.
    std::uint64_t backup_number = 0;      // Of its latest probe without the virtual addresses.
    bool awaits_directive = false;
    std::string problem;
    bool is_withdrawn = false;
  };
  // What one member's paths of one test show.
  struct TestResult {
    bool are_all_lost = true;
    bool are_all_steady = true;
    bool is_any_steady = false;
  };
  // Counts the members that get any replies in one test.
  struct TestTotals {
    int answered_count = 0;
    int all_steady_count = 0;
    int any_steady_count = 0;
  };
  struct NodeTarget {
    proto::EdgePath path;
    Duration report_time{};  // Of the latest front end that probed it.
  };

  void update_paths(Prober& prober, const proto::EdgeReport& report);
  void evaluate_members();
  void remove_silent_members();
  [[nodiscard]] std::map<TestId, TestResult> summarize_tests(const Prober& prober) const;
  void mark_failed_paths();
  [[nodiscard]] bool is_input_filtered(const Prober& prober, const Path& path) const;
  [[nodiscard]] static std::size_t count_faults(const Prober& prober);
  [[nodiscard]] std::set<IncarnationId> select_withdrawn_members() const;
  [[nodiscard]] proto::EdgeDirective make_directive(const Prober& prober) const;

  EventLoop& loop_;
  LivenessMonitor liveness_;
  const DirectiveHandler handle_directive_;
  std::map<IncarnationId, Prober> probers_;
  absl::flat_hash_map<std::uint64_t, IncarnationId> probers_by_path_id_;
  std::map<std::string, NodeTarget> node_targets_;  // By serialized path.
  std::map<std::string, Duration> overflow_times_;  // By machine address.
  Timer timer_;
};

}  // namespace ipsecgw
