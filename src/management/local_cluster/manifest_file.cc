// The JSON form of Manifest.
#include <nlohmann/json.hpp>

#include "control_plane/migration/manifest_migration.h"
#include "management/local_cluster/manifest.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::string_view file_name = "cluster.json";
constexpr int manifest_version = 2;
constexpr IntegerParser<std::uint32_t> parse_positive_integer{.min = 1};
constexpr IntegerParser<std::uint16_t> parse_port;

Json encode_process(const ProcessRecord& process) {
  return {{"role", get_process_role_name(process.role)},
          {"number", process.number},
          {"first_port", process.first_port},
          {"pid", process.identity.pid},
          {"start_time", process.identity.start_time}};
}

ProcessIdentity read_identity(FieldReader& reader) {
  return {.pid = reader.read_required("pid", IntegerParser<pid_t>{}),
          .start_time = reader.read_required("start_time", parse_string)};
}

Json encode_network(const MachineNetwork& network) {
  Json object{{"index", network.index}, {"edge_mtu", network.edge_mtu}};
  for (const auto& [number, holder] : network.holders) {
    object["machines"].push_back(
        {{"number", number}, {"pid", holder.pid}, {"start_time", holder.start_time}});
  }
  return object;
}

MachineNetwork read_network(FieldReader& reader) {
  const auto holders = reader.read_optional_list("machines", [](FieldReader& machine) {
    return std::pair{machine.read_required("number", parse_positive_integer),
                     read_identity(machine)};
  });
  return {.index = reader.read_required(
              "index", IntegerParser<std::uint32_t>{0, MachineNetwork::index_count - 1}),
          .edge_mtu = reader.read_required("edge_mtu", parse_positive_integer),
          .holders = {holders.begin(), holders.end()}};
}

ProcessRecord read_process(FieldReader& reader) {
  return {.role = reader.read_required("role", parse_process_role),
          .number = reader.read_required("number", parse_positive_integer),
          .first_port = reader.read_required("first_port", parse_port),
          .identity = read_identity(reader)};
}

}  // namespace

Expected<Manifest> Manifest::load(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / file_name;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return make_error(ErrorCode::not_found,
                      "{} has no local cluster; start one with `ipsecgw cluster up`",
                      directory.string());
  }
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  Json document = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) {
    return make_error(ErrorCode::invalid_argument, "{} is not a JSON object", path.string());
  }
  migration::migrate_manifest(document);
  FieldReader reader(std::move(document));
  reader.read_required("version", IntegerParser<int>{manifest_version, manifest_version});
  Manifest manifest{
      .executable = reader.read_required("executable", parse_string),
      .options = reader.read_required("options", read_stored_options),
      .internal_address = reader.read_required("internal_address", IpAddress::parse),
      .first_edge_port = reader.read_required("first_edge_port", parse_port),
      .processes = reader.read_list("processes", read_process),
      .network = reader.read_optional("network", read_network).value_or(MachineNetwork{})};
  if (const Expected<void> status = reader.finish_reading(); !status) {
    return make_error(ErrorCode::invalid_argument, "{}: {}", path.string(),
                      status.error().to_string());
  }
  return manifest;
}

Expected<void> Manifest::save(const std::filesystem::path& directory) const {
  Json object{{"version", manifest_version},
              {"executable", executable.string()},
              {"options", encode_stored_options(options)},
              {"internal_address", internal_address.to_string()},
              {"first_edge_port", first_edge_port}};
  for (const ProcessRecord& process : processes) {
    object["processes"].push_back(encode_process(process));
  }
  if (options.uses_direct_path()) object["network"] = encode_network(network);
  // A manifest that load() refuses would leave processes that nothing can stop.
  FieldReader options_reader(object["options"]);
  std::ignore = read_stored_options(options_reader);
  RETURN_IF_ERROR(options_reader.finish_reading());
  return write_file_atomically(directory / file_name, object.dump(2) + "\n");
}

}  // namespace ipsecgw
