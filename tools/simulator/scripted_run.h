// Runs in which one tunnel undergoes given operations, and at most one fault, at exact times.
//
// Every latency is constant and the seed is fixed, so two scripts run identically until the first
// time at which they differ. The steps of a run without a fault are thus the points at which a
// fault can be injected.
#pragma once

#include "simulator/step_recorder.h"

namespace ipsecgw::simulator {

// Every latency of a scripted run is a multiple of this.
inline constexpr Duration step_interval = 200us;

enum class SaKind { child, ike };
enum class Initiator { peer, gateway, both };

struct Rekey {
  SaKind sa_kind = SaKind::child;
  Initiator initiator = Initiator::peer;  // With both, the two requests collide.
};

// Those from move on transfer the tunnel.
enum class Operation {
  creation,
  deletion,
  reconnection,
  standby_drain,
  move,
  drain,
  failover,    // The node goes silent.
  node_crash,  // The node's machine reports it.
};

struct ScriptedFault {
  enum class Kind { crash, pause };

  Kind kind = Kind::crash;
  std::string target;
  TimePoint time;  // It follows every step of that time.
};

struct Script {
  // The seed decides which end wins a collision, and which roles share a controller.
  std::uint64_t seed = 1;
  std::optional<Rekey> rekey;
  std::optional<Operation> operation;
  Duration operation_offset{};  // From the start of the rekey. It may be negative.
  // The peer checks liveness about 300 times before the start. None of that is stored.
  bool has_liveness_checks = false;
  std::optional<ScriptedFault> fault;

  [[nodiscard]] std::string to_string() const;
};

struct ScriptResult {
  RunResult result;
  ProtocolSteps steps;
};

// Checks what a seeded run checks, that the rekey and the operation complete, and P3.
[[nodiscard]] ScriptResult run_script(const Script& script, bool is_verbose = false);

}  // namespace ipsecgw::simulator
