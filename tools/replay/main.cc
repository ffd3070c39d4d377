#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "replay/plot.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"
#include "shared/common/log.h"

int main(int argc, char** argv) {
  using namespace ipsecgw;
  replay::ReplayOptions options;
  std::map<std::string, std::optional<std::string>> pool_arguments;
  std::string plot_path;
  CLI::App app("Replays a week of synthetic traffic through the scheduler, on virtual time.");
  const auto add_duration = [&](const char* name, auto& field, Duration unit, const char* help) {
    return app.add_option_function<int>(
        name, [&field, unit](int count) { field = count * unit; }, help);
  };
  app.add_option("--tunnels", options.tunnel_count, "Default: 60000")
      ->check(CLI::Range(3000, 120'000));
  add_duration("--days", options.duration, 24h, "Default: 7")->check(CLI::Range(1, 28));
  add_duration("--step-minutes", options.step, 1min, "Between load summaries (default: 5)")
      ->check(CLI::Range(1, 60));
  add_duration("--ramp-step-seconds", options.ramp_step, 1s, "The same, while the load rises")
      ->check(CLI::Range(1, 3600));
  add_duration("--ramp-minutes", options.ramps.duration, 1min, "All tunnels rise in this time")
      ->check(CLI::Range(1, 300));
  app.add_flag("--random-ramps", options.ramps.is_random,
               "The seed draws each morning's start, duration, shape and height");
  add_duration("--surge-hour", options.surge_time, 1h, "When all tunnels send their commitment")
      ->check(CLI::Range(0, 28 * 24));
  app.add_option("--committed-share", options.committed_share, "Of the peak load (default: 0.2)")
      ->check(CLI::Range(0.01, 1.0));
  app.add_option("--placement", pool_arguments["placement"], "As in a controller's pool settings");
  app.add_option("--target-utilization", pool_arguments["target_utilization"], "The same");
  app.add_option("--overcommit", pool_arguments["overcommit"], "The same");
  app.add_option("--forecast-horizon", pool_arguments["forecast_horizon"], "The same");
  app.add_option("--seed", options.seed, "Of the traffic (default: 1)");
  app.add_option("--plot", plot_path, "SVG file to write");
  CLI11_PARSE(app, argc, argv);

  nlohmann::json pool_fields{{"max_nodes", 1000}};
  for (const auto& [name, value] : pool_arguments) {
    if (value) pool_fields[name] = *value;
  }
  FieldReader reader(pool_fields);
  options.pool = read_pool_options(reader, {});
  Expected<void> status = reader.finish_reading();
  if (status) {
    set_log_level(LogLevel::warning);
    const replay::ReplayResult result = replay::run_replay(options);
    fmt::print("{}\n", nlohmann::json(replay::compute_figures(result)).dump(2));
    if (!plot_path.empty())
      status = write_file_atomically(plot_path, replay::render_plot(result.samples), 0644);
  }
  if (!status) fmt::print(stderr, "{}\n", status.error().to_string());
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
