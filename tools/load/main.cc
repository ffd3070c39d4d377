// The ipsecgw-load command.
#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "load/concurrency.h"
#include "load/demo.h"
#include "load/deployment_arguments.h"
#include "load/fault_commands.h"
#include "load/part_record.h"
#include "load/progress.h"
#include "load/report.h"
#include "load/scenario_runner.h"
#include "scenario/description.h"
#include "scenario/reduction.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"
#include "shared/common/printable_text.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

constexpr int failed_run_exit_code = 1;
constexpr int invalid_input_exit_code = 2;
constexpr std::size_t max_record_size = std::size_t{16} << 20;

struct Arguments {
  std::optional<std::string> scenario_path;  // nullopt for the demo.
  std::optional<std::string> report_path;
  std::optional<std::string> html_path;
  std::optional<std::string> seed;
  std::optional<std::string> state_directory;
  std::optional<std::string> log_directory;
  std::optional<std::string> data_path;
  std::optional<std::string> scale;
  std::vector<std::string> skipped_event_names;
  bool is_dry_run = false;
  checker::TimeLimits time_limits = checker::TimeLimits::enforced;
  DeploymentArguments deployment;
  std::optional<std::string> record_path;
  std::vector<std::string> merged_record_paths;  // Empty unless the command is `merge`.
};

// Is opened before the run, so that a bad path costs no run and no earlier result can be mistaken
// for this one.
class OutputFile {
 public:
  OutputFile(std::string_view option, const std::optional<std::string>& path)
      : action_(fmt::format("{}: cannot write {}", option, path.value_or(""))),
        stream_(path.value_or("/dev/null")) {}

  Expected<void> write_text(std::string_view text) {
    if (stream_ << text << std::flush) return {};
    return make_system_error(action_);
  }

 private:
  std::string action_;
  std::ofstream stream_;
};

class ReportFiles {
 public:
  explicit ReportFiles(const Arguments& arguments)
      : json_file_("--report", arguments.report_path), html_file_("--html", arguments.html_path) {}

  Expected<void> check_access() { return write_files("", ""); }

  // Returns whether the run passed.
  Expected<bool> publish_report(const Report& report) {
    std::cout << escape_lines(report.format_summary()) << std::flush;
    RETURN_IF_ERROR(write_files(report.format_json(), report.format_html()));
    return report.has_passed();
  }

 private:
  Expected<void> write_files(std::string_view json, std::string_view html) {
    RETURN_IF_ERROR(json_file_.write_text(json));
    return html_file_.write_text(html);
  }

  OutputFile json_file_;
  OutputFile html_file_;
};

void define_report_options(CLI::App& command, Arguments& arguments) {
  command.add_option("--report", arguments.report_path, "Write the JSON report")->type_name("FILE");
  command.add_option("--html", arguments.html_path, "Write a page with charts of each event")
      ->type_name("FILE");
  command.add_flag_callback(
      "--untimed", [&arguments] { arguments.time_limits = checker::TimeLimits::ignored; },
      "Check safety and loss, but no limit on a duration or a rate");
}

void define_deployment_options(CLI::App& run, Arguments& arguments) {
  DeploymentArguments& deployment = arguments.deployment;
  CLI::Option* const endpoint =
      run.add_option("--endpoint", deployment.endpoints,
                     "Attach to the deployed cluster with these API endpoints")
          ->type_name("URL")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->excludes("--state-dir")
          ->excludes("--log-dir");
  const auto add_option = [&](const char* name, auto& value, const char* type, const char* help) {
    return run.add_option(name, value, help)->type_name(type)->needs(endpoint);
  };
  endpoint->needs(add_option("--token-file", deployment.token_path, "FILE", "API token"));
  add_option("--ca-file", deployment.ca_path, "FILE", "CA of the API (default: the system's)");
  endpoint->needs(add_option("--address", deployment.local_address, "ADDRESS",
                             "This machine's address, for peers and VTEPs"));
  add_option("--frontend-group", deployment.frontend_group, "NAME",
             "Group that carries the traffic");
  add_option("--next-hop", deployment.next_hops, "ADDRESS:PORT",
             "Balance the traffic over the front ends with these metrics endpoints")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_option("--part", deployment.part, "N/COUNT", "Play one part of the scenario")
      ->needs("--seed");
  add_option("--record", arguments.record_path, "FILE", "Write the measurements, for `merge`");
}

void define_merge_command(CLI::App& app, Arguments& arguments) {
  CLI::App* const merge = app.add_subcommand("merge", "Combine the records of the parts of a run");
  merge->add_option("scenario", arguments.scenario_path, "YAML file")
      ->required()
      ->type_name("FILE");
  merge->add_option("records", arguments.merged_record_paths, "Files from `run --record`")
      ->required()
      ->type_name("FILE");
  define_report_options(*merge, arguments);
}

void define_commands(CLI::App& app, Arguments& arguments) {
  app.require_subcommand(1);
  CLI::App* const run = app.add_subcommand("run", "Run a scenario file");
  run->add_option("scenario", arguments.scenario_path, "YAML file")->required()->type_name("FILE");
  run->add_option("--state-dir", arguments.state_directory,
                  "Attach to this running local cluster instead of starting one")
      ->type_name("DIR");
  run->add_option("--scale", arguments.scale,
                  "Run this fraction of the tunnels, nodes and traffic, such as 0.1 or 10%")
      ->type_name("RATIO");
  run->add_option("--skip", arguments.skipped_event_names, "Leave out the events with these names")
      ->type_name("NAME")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::App* const demo =
      app.add_subcommand("demo", "Show moves and a failover, sized for this machine");
  for (CLI::App* const command : {run, demo}) {
    define_report_options(*command, arguments);
    command
        ->add_option("--seed", arguments.seed, "Seed of traffic and selections (default: random)")
        ->type_name("N");
    command->add_option("--log-dir", arguments.log_directory, "Keep the cluster's logs here")
        ->type_name("DIR");
    command
        ->add_option("--data-path", arguments.data_path,
                     "Data path of the cluster (default: the scenario's). Only relay needs no root")
        ->type_name("relay|direct|dpdk");
    command->add_flag("--dry-run", arguments.is_dry_run,
                      "Validate the scenario and print its planned load, and start nothing");
  }
  define_deployment_options(*run, arguments);
  run->get_option("--data-path")->excludes("--state-dir")->excludes("--endpoint");
  define_merge_command(app, arguments);
}

// Turns termination signals into a stop request, so that the run cleans up. Threads inherit the
// signal mask, so this must precede the start of any.
std::stop_token watch_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const std::stop_source stop_source;
  std::thread([signals, stop_source] {
    int number = 0;
    sigwait(&signals, &number);
    print_progress("Stopping on signal {}", number);
    stop_source.request_stop();
  }).detach();
  return stop_source.get_token();
}

Expected<scenario::Scenario> load_scenario(const Arguments& arguments) {
  const std::optional<std::string>& path = arguments.scenario_path;
  ASSIGN_OR_RETURN(FieldReader reader,
                   path ? FieldReader::load_yaml_file(*path)
                        : FieldReader::parse_yaml(make_demo_scenario(count_available_cores())));
  ASSIGN_OR_RETURN(scenario::Scenario scenario,
                   scenario::read_scenario(reader, get_figure_names()));
  if (arguments.data_path) {
    FieldReader option(nlohmann::json{{"--data-path", *arguments.data_path}});
    scenario.cluster.settings.read_field(option, "data_path", "--data-path");
    RETURN_IF_ERROR(option.finish_reading());
  }
  if (arguments.scale) {
    const Expected<double> factor = parse_ratio(*arguments.scale);
    if (factor.value_or(0) == 0) {
      return make_field_error(ErrorCode::invalid_argument, "--scale", "{}",
                              factor ? "must be above 0" : factor.error().message);
    }
    scenario::scale_scenario(scenario, *factor);
  }
  for (const std::string& name : arguments.skipped_event_names) {
    if (const Expected<void> status = scenario::skip_events(scenario, name); !status) {
      return make_field_error(status.error().code, "--skip", "{}", status.error().message);
    }
  }
  return scenario;
}

Expected<RunOptions> make_run_options(const Arguments& arguments,
                                      const scenario::Scenario& scenario) {
  const Expected<std::uint64_t> seed = arguments.seed
                                           ? IntegerParser<std::uint64_t>()(*arguments.seed)
                                           : SecureRandom().generate_integer<std::uint32_t>();
  if (!seed) return make_field_error(seed.error().code, "--seed", "{}", seed.error().message);
  ASSIGN_OR_RETURN(const auto deployment, make_deployment_options(arguments.deployment, scenario));
  return RunOptions{.seed = *seed,
                    .gateway_executable =
                        std::filesystem::read_symlink("/proc/self/exe").replace_filename("ipsecgw"),
                    .state_directory = arguments.state_directory,
                    .log_directory = arguments.log_directory,
                    .deployment = deployment};
}

Expected<bool> merge_records(const Arguments& arguments, const scenario::Scenario& scenario) {
  std::vector<PartRecord> records;
  for (const std::string& path : arguments.merged_record_paths) {
    ASSIGN_OR_RETURN(const std::string text, read_binary_file(path, max_record_size));
    Expected<PartRecord> record = decode_part_record(text);
    if (!record) return make_error(record.error().code, "{}: {}", path, record.error().message);
    records.push_back(std::move(*record));
  }
  ASSIGN_OR_RETURN(RunRecord record,
                   merge_part_records(std::move(records), scenario::describe_scenario(scenario),
                                      arguments.time_limits));
  return ReportFiles(arguments).publish_report(
      Report(scenario, std::move(record), arguments.time_limits));
}

// Returns whether the run passed.
Expected<bool> run_command(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const scenario::Scenario scenario, load_scenario(arguments));
  if (!arguments.merged_record_paths.empty()) return merge_records(arguments, scenario);
  ASSIGN_OR_RETURN(const RunOptions options, make_run_options(arguments, scenario));
  const scenario::Part part = options.deployment ? options.deployment->part : scenario::Part{};
  ASSIGN_OR_RETURN(const scenario::Scenario part_scenario, scenario::extract_part(scenario, part));
  if (options.state_directory &&
      std::ranges::any_of(scenario.events, scenario::requires_fault_environment)) {
    return make_field_error(
        ErrorCode::invalid_argument, "--state-dir",
        "partition, impair and jump_clock require a cluster that the run starts");
  }
  if (arguments.is_dry_run) {
    std::cout << escape_lines(scenario::describe_scenario(part_scenario));
    return true;
  }
  ReportFiles report_files(arguments);
  RETURN_IF_ERROR(report_files.check_access());
  OutputFile record_file("--record", arguments.record_path);
  RETURN_IF_ERROR(record_file.write_text(""));

  if (!scenario.description.empty()) print_progress("{}", scenario.description);
  const PartRecord record{part, scenario::describe_scenario(scenario),
                          run_scenario(part_scenario, options, watch_termination_signals())};
  RETURN_IF_ERROR(record_file.write_text(encode_part_record(record)));
  return report_files.publish_report(Report(part_scenario, record.run, arguments.time_limits));
}

}  // namespace
}  // namespace ipsecgw::load

int main(int argc, char** argv) {
  using namespace ipsecgw::load;
  CLI::App app("Plays peers and tenant networks against a gateway cluster, and checks every packet",
               "ipsecgw-load");
  Arguments arguments;
  define_commands(app, arguments);
  const CLI::App& fault_command = define_fault_command(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : invalid_input_exit_code;
  }
  const ipsecgw::Expected<bool> has_passed =
      fault_command.parsed() ? run_fault_command(fault_command).map([] { return true; })
                             : run_command(arguments);
  if (!has_passed) {
    print_progress("error: {}", has_passed.error().to_string());
    return invalid_input_exit_code;
  }
  return *has_passed ? EXIT_SUCCESS : failed_run_exit_code;
}
