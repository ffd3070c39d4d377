// What happens during a scenario, and when. To add an action, add its type to Action, its row to
// the table in event_reader.cc and its overload to load::ActionExecutor.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "fault/link_fault.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::scenario {

// `previous` selects among the processes or tunnels that the triggering event affected. `leader`
// is the scheduler's controller or the store's leader. `quorum` is a majority of the role's
// processes. `stopped` selects all of the role that an event has killed or paused.
enum class Selection { random, busiest, previous, leader, all, quorum, stopped };

struct TunnelSelector {
  std::optional<std::size_t> group_index;
  Selection selection = Selection::random;
  std::optional<std::uint32_t> count;  // Default: all to which the action applies.
};

struct ProcessSelector {
  std::optional<std::string> name;  // If set, role, selection and count do not apply.
  std::optional<ProcessRole> role = ProcessRole::node;  // nullopt: any.
  Selection selection = Selection::random;
  std::optional<std::uint32_t> count;    // Default: one, or all with previous, all and stopped.
  bool includes_failure_domain = false;  // Adds the processes that share one with those selected.
  std::optional<std::string> witnessed_node;  // If set, only its witnesses are candidates.
};

struct SetLoad {
  TunnelSelector tunnels;
  double factor = 1;
};
// Deals the tunnels' rates out among them again, at random.
struct ShuffleLoad {
  TunnelSelector tunnels;
};
struct OpenTunnels {
  TunnelSelector tunnels;
  // Handshakes start at this rate, however many are in progress. Default: as fast as they end.
  std::optional<std::uint32_t> handshakes_per_second;
};
struct CloseTunnels {
  TunnelSelector tunnels;
  bool deletes_configuration = false;
};
struct MoveTunnels {
  TunnelSelector tunnels;
  std::optional<std::string> target_node;
  bool starts_rekey = false;
};
enum class SaKind { child, ike };
struct RekeyTunnels {
  TunnelSelector tunnels;
  SaKind sa_kind = SaKind::child;
};
struct RestartPeers {
  TunnelSelector tunnels;
  std::optional<std::uint32_t> handshakes_per_second;  // As for OpenTunnels.
};
struct RebindNats {
  TunnelSelector tunnels;
};
struct ReplaceRoutes {
  TunnelSelector tunnels;
};
struct JumpSequenceNumbers {
  TunnelSelector tunnels;
  std::uint64_t next_number = 1;
};
struct ProbeTunnels {
  TunnelSelector tunnels;
  Duration duration{};
};
struct ReplayPackets {
  TunnelSelector tunnels;
};
struct ForgePackets {
  TunnelSelector tunnels;
  double factor = 1;  // Of each tunnel's committed packet rate.
  bool spoofs_peer = false;
};
struct FloodTunnel {
  TunnelSelector tunnels;  // Selects one.
  double factor = 1;       // Of the packet rate that the front ends can read.
  Duration duration{};
  std::size_t packet_size = 1200;
  unsigned thread_count = 8;
};
struct AddNodes {
  std::uint32_t count = 1;
};
struct DrainNodes {
  ProcessSelector processes;
  bool waits_for_completion = true;
  Duration timeout = 60s;
};
struct UndrainNodes {
  ProcessSelector processes;
};
struct RestartProcesses {
  ProcessSelector processes;
  bool waits_for_readiness = false;
  std::optional<std::uint32_t> probed_tunnel_count;  // As for InjectFault.
};
struct ResumeProcesses {
  ProcessSelector processes;
};
// Makes a controller the scheduler, or a store member the leader.
struct ElectLeader {
  std::string process_name;
};

struct Kill {};
struct Pause {};
struct FailLinks {
  // Among the other processes. If there are none, the links between the faulty processes fail.
  ProcessSelector peers;
  fault::LinkFault fault;
};
struct JumpClock {
  Duration offset{};
};
struct DelaySyncs {
  Duration delay{};
};
struct Starve {
  unsigned competitor_count = 0;
};

struct InjectFault {
  std::string name;
  ProcessSelector processes;
  std::variant<Kill, Pause, FailLinks, JumpClock, DelaySyncs, Starve> effect;
  std::optional<Duration> duration;                  // Until the repair. nullopt: there is none.
  std::optional<std::uint32_t> probed_tunnel_count;  // Default: all that depend on the processes.

  [[nodiscard]] bool stops_processes() const {
    return std::holds_alternative<Kill>(effect) || std::holds_alternative<Pause>(effect);
  }
  // Whether the fault itself loses or delays packets for as long as it lasts, so that P3, P4 and P5
  // cannot apply.
  [[nodiscard]] bool is_exempt() const;
};

// A fault that something other than the generator injects.
struct ExpectFault {
  std::string name;
  std::optional<std::string> node_name;  // If unset, any tunnel may depend on the target.
  std::optional<std::uint32_t> probed_tunnel_count;  // Without node_name. Default: all.
  // The fault occurs when this TCP port last accepts a connection. If unset, it occurs at once.
  std::optional<Endpoint> watched_endpoint;
  Duration timeout{};  // Of the watch.
};

// Waits until the cluster has recovered from the fault of the triggering event.
struct MeasureRecovery {};

// Waits until every tunnel carries packets in both directions. It needs no API.
struct ExpectTraffic {};
// Waits until each running front end says that it forwards packets and reaches most nodes.
struct ExpectFrontends {};
// Waits until each running node has witnesses, and no stopped node among them.
struct ExpectWitnesses {};
// Requests a change, which the API must refuse as unavailable.
struct ExpectRefusal {};
// Waits until the cluster is ready, shows every tunnel as up, and accepts a change. No refused
// change may have been applied.
struct ExpectConvergence {};

// Kills every process, starts them again, and waits until every tunnel carries packets.
struct CrashCluster {
  Duration timeout = 5min;
};
// Creates a tunnel and deletes it.
struct ChangeConfiguration {};
// Measures the CPU time of the controllers' threads over duration, and then their memory.
struct MeasureControllers {
  Duration duration{};
};
// Reads every page of several filtered lists.
struct MeasureLists {};

// Counts the records that are written to the store during duration.
struct MeasureStoreWrites {
  Duration duration{};
};
// Waits until the API shows each BGP session as established, with exactly the device's routes.
struct ExpectRoutes {};

struct RunChaos {
  std::vector<InjectFault> faults;                // Each has a duration.
  std::optional<std::uint32_t> overlap_interval;  // One episode in this many has several faults.
  std::uint32_t move_count = 0;                   // At the start of each episode, and after it.
  std::vector<std::string> spared_names;          // These processes are never killed or paused.
};

using Action =
    std::variant<SetLoad, ShuffleLoad, OpenTunnels, CloseTunnels, MoveTunnels, RekeyTunnels,
                 RestartPeers, RebindNats, JumpSequenceNumbers, ProbeTunnels, ReplayPackets,
                 ForgePackets, FloodTunnel, AddNodes, DrainNodes, UndrainNodes, RestartProcesses,
                 ResumeProcesses, ElectLeader, InjectFault, ExpectFault, RunChaos, MeasureRecovery,
                 ExpectTraffic, ExpectFrontends, ExpectWitnesses, ExpectRefusal, ExpectConvergence,
                 CrashCluster, ChangeConfiguration, MeasureControllers, MeasureLists, ReplaceRoutes,
                 MeasureStoreWrites, ExpectRoutes>;

// A bound on one numeric field of the report.
struct FigureBound {
  std::string figure;
  double value = 0;
};

// An event starts `delay` after both conditions hold, or after the start of traffic if it has none.
struct Trigger {
  std::optional<std::size_t> previous_event_index;  // That earlier event has finished.
  std::vector<FigureBound> minimums;                // Each figure has reached its value.
  Duration delay{};
};

struct Event {
  std::string name;  // Default: the name of the action.
  Trigger trigger;
  std::optional<std::uint32_t> repeat_count;  // nullopt: until the end of the scenario.
  Duration repeat_interval{};
  Action action;
  std::optional<Duration> max_interruption;       // Of the faults of this name.
  std::optional<std::size_t> ending_event_index;  // It repeats until that event has finished.
  bool is_skipped = false;  // It finishes at once when the event that it follows has.
};

// Whether the event has a fault that works only in a network namespace and with the process
// wrapper.
[[nodiscard]] bool requires_fault_environment(const Event& event);

[[nodiscard]] bool delays_syncs(const Event& event);

// Whether the event starts, signals or inspects processes.
[[nodiscard]] bool requires_local_cluster(const Event& event);
// Whether each part of a run would select other nodes for the event.
[[nodiscard]] bool requires_single_part(const Event& event);

}  // namespace ipsecgw::scenario
