// The ipsecgw-sim command. See docs/testing.md.
#include <malloc.h>
#include <sched.h>

#include <CLI/CLI.hpp>

#include "simulator/enumeration.h"
#include "simulator/job_pool.h"
#include "simulator/laptop_run.h"
#include "simulator/scale_run.h"
#include "simulator/seeded_run.h"
#include "simulator/single_faults.h"
#include "simulator/store_outage_run.h"

namespace ipsecgw::simulator {
namespace {

std::size_t count_usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::max(CPU_COUNT(&cores), 1);
}

// The selected numbers are first, first + stride, and so on.
struct Arguments {
  std::uint64_t first = 0;
  std::optional<std::uint64_t> count;
  std::uint64_t stride = 1;
  std::size_t process_count = count_usable_cores();
  bool keeps_going = false;
  bool is_verbose = false;
  ScaleOptions scale;
  unsigned outage_seconds = 24 * 3600;
};

void print_summary(const RunResult& total, std::uint64_t failure_count) {
  for (const auto& [name, count] : total.event_counts) fmt::print("{:<28}{}\n", name, count);
  fmt::print("{:<28}at most {:g} s\n", "worst outage under P3", to_seconds(total.max_outage));
  fmt::print("{:<28}{:016x}\n", "trace hash", total.trace_hash);
  fmt::print("{:<28}{}\n", "failures", failure_count);
}

// Runs job with count numbers, each of which is a `noun`. Returns whether all of them passed.
Expected<bool> run_selection(const Arguments& arguments, std::string_view noun, std::uint64_t count,
                             const Job& job) {
  const auto get_number = [&](std::uint64_t index) {
    return arguments.first + index * arguments.stride;
  };
  RunResult total;
  std::uint64_t failure_count = 0;
  const auto handle_result = [&](std::uint64_t index, const RunResult& result) {
    total.merge(result);
    if (result.violation.empty()) return true;
    ++failure_count;
    fmt::print("{} {}: {}\n", noun, get_number(index), result.violation);
    std::fflush(stdout);
    return arguments.keeps_going;
  };
  const auto run_job = [&](std::uint64_t index) { return job(get_number(index)); };
  RETURN_IF_ERROR(run_jobs(count, arguments.process_count, run_job, handle_result));
  print_summary(total, failure_count);
  return failure_count == 0;
}

Expected<bool> run_scripts(const Arguments& arguments, const std::vector<Script>& scripts,
                           FaultModel model) {
  if (arguments.first >= scripts.size()) {
    return make_field_error(ErrorCode::invalid_argument, "--first",
                            "must be below {}, the number of scripts", scripts.size());
  }
  const std::uint64_t max_count = (scripts.size() - arguments.first - 1) / arguments.stride + 1;
  return run_selection(arguments, "script",
                       std::min(arguments.count.value_or(max_count), max_count),
                       [&](std::uint64_t number) {
                         return enumerate_faults(scripts[number], model, arguments.is_verbose);
                       });
}

void print_phase(const PhaseCost& cost) {
  fmt::print(
      "{}: {:.1f} s, {} control messages of {} kB, {} datagrams, {} store writes of {} kB, "
      "{:.1f} CPU-seconds\n",
      cost.name, to_seconds(cost.virtual_time), cost.message_count, cost.message_byte_count / 1000,
      cost.datagram_count, cost.store_write_count, cost.store_byte_count / 1000,
      to_seconds(cost.cpu_time));
  for (const auto& [step, time] : cost.failover_steps) {
    fmt::print("  {} after {:.0f} ms\n", step, to_milliseconds(time));
  }
  std::fflush(stdout);
}

bool run_scale_mode(const Arguments& arguments) {
  ScaleOptions options = arguments.scale;
  options.seed = arguments.first;
  options.is_verbose = arguments.is_verbose;
  const RunResult result = run_at_scale(options, print_phase);
  const bool has_passed = result.violation.empty();
  if (!has_passed) fmt::print("{}\n", result.violation);
  print_summary(result, has_passed ? 0 : 1);
  return has_passed;
}

Expected<bool> run_mode(const std::string& mode, const Arguments& arguments) {
  if (mode == "scale") return run_scale_mode(arguments);
  if (mode == "interleavings")
    return run_scripts(arguments, list_interleaving_scripts(), FaultModel::participant_crash);
  if (mode == "takeovers")
    return run_scripts(arguments, list_takeover_scripts(), FaultModel::controller_takeover);
  if (mode == "single-faults") {
    const std::vector<SingleFault> faults = list_single_faults();
    const std::uint64_t count =
        arguments.count.value_or((faults.size() - 1) / arguments.stride + 1);
    return run_selection(arguments, "case", count, [&](std::uint64_t number) {
      return run_single_fault(faults[number % faults.size()], /*seed=*/number,
                              arguments.is_verbose);
    });
  }
  if (mode == "store-outage") {
    return run_selection(arguments, "seed", arguments.count.value_or(1), [&](std::uint64_t seed) {
      return run_with_store_outage({.seed = seed, .is_verbose = arguments.is_verbose},
                                   arguments.outage_seconds * 1s);
    });
  }
  const auto run_job = mode == "laptops" ? run_laptops : run_seed;
  return run_selection(arguments, "seed", arguments.count.value_or(1),
                       [&](std::uint64_t seed) { return run_job(seed, arguments.is_verbose); });
}

int run_command(int argc, char** argv) {
  CLI::App app(
      "Runs a whole ipsecgw cluster on virtual time, under faults, and checks its promises.",
      "ipsecgw-sim");
  std::string mode;
  Arguments arguments;
  const CLI::Range positive(std::int64_t{1}, std::numeric_limits<std::int64_t>::max(), "POSITIVE");
  const CLI::Range not_negative(std::int64_t{0}, std::numeric_limits<std::int64_t>::max(),
                                "NONNEGATIVE");
  app.add_option(
         "mode", mode,
         "Random runs of sites or laptops, one of three enumerations, one large run, or a long "
         "store outage")
      ->required()
      ->transform(CLI::IsMember({"seeds", "laptops", "interleavings", "takeovers", "single-faults",
                                 "scale", "store-outage"},
                                CLI::ignore_case));
  app.add_option("--first", arguments.first, "The first seed or script (default: 0)")
      ->check(not_negative);
  app.add_option("--count", arguments.count, "How many to run (default: one seed, or all scripts)")
      ->check(positive);
  app.add_option("--stride", arguments.stride, "The distance between their numbers (default: 1)")
      ->check(positive);
  app.add_option("--jobs", arguments.process_count, "Parallel processes (default: one per core)")
      ->check(CLI::Range(1, 512));
  app.add_option("--nodes", arguments.scale.node_count, "Nodes of `scale` (default: 1000)")
      ->check(CLI::Range(ScaleOptions::min_node_count, std::size_t{10'000}));
  app.add_option("--tunnels", arguments.scale.tunnel_count, "Tunnels of `scale` (default: 250000)")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--seconds", arguments.outage_seconds,
                 "Virtual duration of `store-outage` (default: 86400)")
      ->check(CLI::Range(1, 1'000'000));
  app.add_flag("--keep-going", arguments.keeps_going, "Do not stop at the first failure");
  app.add_flag("--trace", arguments.is_verbose,
               "Print the events of each seed, or of a script's failing run, to standard error");
  CLI11_PARSE(app, argc, argv);

  const Expected<bool> has_passed = run_mode(mode, arguments);
  if (has_passed) return *has_passed ? 0 : 1;
  fmt::print(stderr, "error: {}\n", has_passed.error().to_string());
  return 2;
}

}  // namespace
}  // namespace ipsecgw::simulator

int main(int argc, char** argv) {
  // Each run then reuses the pages of the last one, instead of faulting in new ones.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  return ipsecgw::simulator::run_command(argc, argv);
}
