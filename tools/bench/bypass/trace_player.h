#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/bypass/emulated_network.h"
#include "bench/bypass/trace.h"
#include "load/generator.h"

namespace ipsecgw::bench {

// Runs the trials of the bypass benchmark. It takes over the child SAs of the generator's tunnels,
// which must send no further ESP of their own.
class TracePlayer {
 public:
  struct Request {
    std::uint64_t seed = 0;
    std::vector<pid_t> pids;  // Whose CPU time is measured.
    // Duplicates, alters and drops captured frames, to show that the verification finds each.
    bool tampers_with_capture = false;
    // Called with "playing" when the traces are ready, and with "verifying" after the playback.
    std::function<void(std::string_view)> report_phase;
    // Called every millisecond of the playback, with the time since its start.
    std::function<void(Duration)> handle_tick;
  };

  // network outlives this object. packet_count is that of both directions in one trial.
  TracePlayer(EmulatedNetwork& network, load::Generator& generator,
              std::span<const peer::TunnelId> ids, const TraceFormat& format,
              std::size_t packet_count);

  // Plays new traces as fast as the gateway takes them, and returns the result of traffic_run.h.
  [[nodiscard]] Expected<nlohmann::json> run_trial(const Request& request);

 private:
  // Calls function for both directions at once.
  static void visit_directions(const std::function<void(checker::Direction)>& function);

  EmulatedNetwork& network_;
  std::vector<TracedTunnel> tunnels_;
  checker::PerDirection<std::unique_ptr<Trace>> traces_;
};

}  // namespace ipsecgw::bench
