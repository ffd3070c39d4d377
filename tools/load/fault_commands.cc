#include "load/fault_commands.h"

#include <iostream>
#include <nlohmann/json.hpp>

#include "fault/process_wrapper.h"
#include "management/local_cluster/manifest.h"
#include "scenario/event_reader.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

Expected<void> prepare_cluster(FieldReader& arguments) {
  const auto directory =
      std::filesystem::absolute(arguments.read_required("state-dir", parse_string));
  RETURN_IF_ERROR(create_private_directory(directory));
  if (!std::filesystem::is_empty(directory)) {
    return make_field_error(ErrorCode::already_exists, "--state-dir", "{} is not empty",
                            directory.string());
  }
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::create());
  manifest.executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("ipsecgw");
  LocalClusterOptions options;
  ASSIGN_OR_RETURN(options.wrapper,
                   fault::write_process_wrapper(directory, manifest.executable.parent_path()));
  RETURN_IF_ERROR(manifest.apply_options(options));
  RETURN_IF_ERROR(manifest.save(directory));
  return fault::prepare_link_faults();
}

Expected<fault::Repair> impair_links(FieldReader& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster,
                   LocalCluster::open(arguments.read_required("state-dir", parse_string)));
  ASSIGN_OR_RETURN(const LocalClusterOptions options, cluster.get_options());
  if (!options.wrapper) arguments.reject_field("state-dir", "is not from `fault prepare`");
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> all_processes, cluster.list_processes());
  const auto find_process = [&](std::string_view name) -> Expected<LocalProcess> {
    const auto process = std::ranges::find(all_processes, name, &LocalProcess::name);
    if (process != all_processes.end()) return *process;
    return make_error(ErrorCode::not_found, "the cluster has no process '{}'", name);
  };
  const auto processes = arguments.read_list("process", find_process);
  const auto peers = arguments.read_list("peer", find_process);
  const fault::LinkFault fault =
      scenario::read_link_fault(arguments, scenario::read_impairment(arguments));
  RETURN_IF_ERROR(arguments.get_status());
  return fault::inject_link_fault(cluster, fault, processes, peers);
}

Expected<fault::Repair> delay_interface(FieldReader& arguments) {
  const std::string name = arguments.read_required("interface", parse_string);
  const Duration delay = arguments.read_required("delay", parse_duration);
  RETURN_IF_ERROR(arguments.get_status());
  return fault::delay_interface(name, delay);
}

}  // namespace

CLI::App& define_fault_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "fault", "Inject a fault into this network namespace until standard input ends");
  command.require_subcommand(1);
  CLI::App& prepare = *command.add_subcommand(
      "prepare", "Dedicate this network namespace to a new cluster, and change its routes");
  prepare.add_option("--state-dir")->required();

  CLI::App& impair = *command.add_subcommand("impair", "Act as a scenario's impair event");
  impair.add_option("--state-dir")->required();
  for (const char* name : {"--process", "--peer"}) {
    impair.add_option(name)->required()->delimiter(',')->take_all();
  }
  for (const char* name : {"--direction", "--traffic", "--loss", "--duplication", "--reordering"}) {
    impair.add_option(name);
  }
  impair.add_option("--reordering_delay,--reordering-delay");

  CLI::App& delay = *command.add_subcommand("delay", "Delay the IPv4 output of an interface");
  for (const char* name : {"--interface", "--delay"}) delay.add_option(name)->required();
  return command;
}

Expected<void> run_fault_command(const CLI::App& command) {
  const CLI::App& action = *command.get_subcommands().front();
  nlohmann::json values;
  for (const CLI::Option* option : action.parse_order()) {
    const std::vector<std::string>& texts = option->results();
    values[option->get_single_name()] =
        option->get_delimiter() == ',' ? nlohmann::json(texts) : nlohmann::json(texts.front());
  }
  FieldReader arguments(values);
  if (action.get_name() == "prepare") return prepare_cluster(arguments);
  ASSIGN_OR_RETURN(const fault::Repair repair, action.get_name() == "impair"
                                                   ? impair_links(arguments)
                                                   : delay_interface(arguments));
  std::cout << "injected" << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  return repair();
}

}  // namespace ipsecgw::load
