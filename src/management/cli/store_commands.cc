// The commands that act on etcd directly, so that they work while no controller does.
#include "control_plane/controller/controller_process.h"
#include "control_plane/restore/restore.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store_admin/backup.h"
#include "control_plane/store_admin/backup_file.h"
#include "control_plane/store_admin/key_rotation.h"
#include "control_plane/store_admin/maintenance.h"
#include "control_plane/store_admin/member_comparison.h"
#include "control_plane/store_admin/record_rewrite.h"
#include "control_plane/store_admin/repair_generation.h"
#include "control_plane/store_admin/space_repair.h"
#include "management/cli/connection.h"
#include "management/cli/generation_reports.h"
#include "management/cli/text_output.h"
#include "management/local_cluster/local_cluster.h"
#include "shared/common/text.h"

namespace ipsecgw::cli {
namespace {

struct StoreAccess {
  ControllerConfig config;
  StoreClient client;
  std::optional<LocalCluster> local_cluster;
};

Expected<StoreAccess> open_store(FieldReader& arguments) {
  std::optional<std::filesystem::path> path = arguments.read_optional("config", parse_string);
  std::optional<LocalCluster> cluster;
  if (!path) {
    if (arguments.has_field("endpoint")) {
      return make_error(ErrorCode::invalid_argument,
                        "this command calls etcd, so it takes --config, not --endpoint");
    }
    ASSIGN_OR_RETURN(cluster, read_state_directory(arguments).and_then(LocalCluster::open));
    path = cluster->get_config_path("controller-1");
  }
  ASSIGN_OR_RETURN(FieldReader file, FieldReader::load_yaml_file(*path));
  ASSIGN_OR_RETURN(const ControllerConfig config, read_controller_config(file));
  const auto fetch_reports = [member = config.member] { return fetch_generation_reports(member); };
  return StoreAccess{config, StoreClient(config.store_tls, fetch_reports), cluster};
}

Json describe_member(const StoreMemberReport& report) {
  const auto& status = report.etcd_status;
  return {{"name", report.name.empty() ? Json() : Json(report.name)},
          {"endpoint", report.endpoint.to_string()},
          {"state", get_state_name(report.state)},
          {"version", status ? Json(status->version()) : Json()},
          {"generation", report.generation ? Json(*report.generation) : Json()},
          {"revision", status ? Json(status->header().revision()) : Json()},
          {"size_bytes", status ? Json(status->db_size()) : Json()},
          {"used_bytes", status ? Json(status->db_size_in_use()) : Json()},
          {"problem", report.problem.empty() ? Json() : Json(report.problem)}};
}

Expected<Output> show_store(StoreAccess& store, FieldReader& /*arguments*/) {
  Json members = Json::array();
  bool has_quorum = false;
  for (const StoreMemberReport& report :
       inspect_store(store.client, store.config.store_endpoints)) {
    has_quorum |= report.is_in_quorum();
    members.push_back(describe_member(report));
  }
  return Output{{{"has_quorum", has_quorum}, {"members", members}},
                format_table(members, {"name", "endpoint", "state", "version", "generation",
                                       "revision", "size_bytes", "used_bytes", "problem"})};
}

Output describe_backup(const std::string& path, const BackupSummary& backup) {
  const Json summary{{"file", path},
                     {"revision", backup.revision},
                     {"tenant_count", backup.tenant_count},
                     {"network_count", backup.network_count},
                     {"tunnel_count", backup.tunnel_count}};
  return {summary, format_fields(summary, {"file", "revision", "tenant_count"})};
}

Expected<Output> back_up_store(StoreAccess& store, FieldReader& arguments) {
  const std::string path = arguments.read_required("file", parse_string);
  ASSIGN_OR_RETURN(const auto member,
                   find_intact_member(store.client, store.config.store_endpoints));
  ASSIGN_OR_RETURN(const BackupStream backup, create_backup(store.client, member));
  ASSIGN_OR_RETURN(const BackupSummary summary, write_backup_file(path, backup));
  return describe_backup(path, summary);
}

Expected<Output> restore_store(StoreAccess& store, FieldReader& arguments) {
  const std::string path = arguments.read_required("file", parse_string);
  const auto revived = arguments.read_optional(
      "revive", EnumParser<RevivedCredentials>{
                    {revived_credential_names.begin(), revived_credential_names.end()}});
  RETURN_IF_ERROR(arguments.get_status());
  ASSIGN_OR_RETURN(const BackupFile backup, open_backup_file(path));
  RETURN_IF_ERROR(
      find_key_version(backup.stream.header.cluster(), MasterKey(store.config.master_key)));
  ASSIGN_OR_RETURN(const auto store_generation,
                   prepare_empty_store(store.client, store.config.store_endpoints,
                                       store.config.store_generation));
  ASSIGN_OR_RETURN(const auto member,
                   find_intact_member(store.client, store.config.store_endpoints));
  const RestoreOptions options{.revived = revived.value_or(RevivedCredentials::none),
                               .replaces_store = arguments.has_field("replace"),
                               .store_generation = store_generation,
                               .key_versions = store.config.master_key,
                               .pool = store.config.pool,
                               .peer_address_rules = store.config.peer_address_rules};
  ASSIGN_OR_RETURN(const RestoreResult result,
                   restore_backup(store.client, member, backup.stream, options));
  if (result.has_discarded_sas) {
    fmt::print(stderr, "Restored. Every SA is discarded, so the devices must connect again.\n");
  } else {
    fmt::print(stderr, "Restored with {} changes, which `audit list` shows.\n",
               result.change_count);
  }
  return describe_backup(path, backup.summary);
}

// Only a member in standby can give up the others, so the local ones restart first.
Expected<void> restart_store_members(const LocalCluster& cluster,
                                     const std::vector<std::string>& lost_members) {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, cluster.list_processes());
  std::set<std::string> names;
  for (const LocalProcess& process : processes) {
    if (process.role == ProcessRole::store) names.insert(process.name);
  }
  for (const std::string& name : std::set(lost_members.begin(), lost_members.end())) {
    if (names.erase(name) != 0) continue;
    return make_field_error(ErrorCode::not_found, "lost", "the store has no member '{}'", name);
  }
  for (const std::string& name : names) RETURN_IF_ERROR(cluster.restart_process(name));
  return {};
}

Expected<Output> repair_store(StoreAccess& store, FieldReader& arguments) {
  const std::vector<Endpoint>& endpoints = store.config.store_endpoints;
  const auto lost_members = arguments.read_optional_list("lost", parse_member_name);
  RETURN_IF_ERROR(arguments.get_status());
  if (lost_members.empty()) {
    RETURN_IF_ERROR(reclaim_store_space(store.client, endpoints));
  } else if (store.client.find_quorum_member(endpoints)) {
    return make_field_error(ErrorCode::failed_precondition, "lost",
                            "the store has a quorum, so a member that starts joins by itself");
  } else {
    if (store.local_cluster)
      RETURN_IF_ERROR(restart_store_members(*store.local_cluster, lost_members));
    proto::StandbyRequest request;
    request.mutable_lost_members()->Add(lost_members.begin(), lost_members.end());
    request.set_min_generation(store.config.store_generation);
    ASSIGN_OR_RETURN(const std::uint32_t number, recover_quorum(store.client, endpoints, request));
    fmt::print(stderr,
               "The store has generation {0}. Set `store_generation: {0}` for the controllers, so "
               "that none can use the data of the lost members.\n",
               number);
    store.client.exclude_obsolete_generations(endpoints, number);
  }
  return show_store(store, arguments);
}

Expected<Output> remove_member(StoreAccess& store, FieldReader& arguments) {
  const std::string name = arguments.read_required("member", parse_member_name);
  RETURN_IF_ERROR(arguments.get_status());
  RETURN_IF_ERROR(remove_store_member(store.client, store.config.store_endpoints, name));
  return show_store(store, arguments);
}

Expected<Output> rotate_key(StoreAccess& store, FieldReader& /*arguments*/) {
  ASSIGN_OR_RETURN(const auto member,
                   find_intact_member(store.client, store.config.store_endpoints));
  fmt::print(stderr, "Encrypting every stored secret under the last key of master_key_file\n");
  ASSIGN_OR_RETURN(const std::size_t count,
                   rotate_master_key(store.client, member, store.config.master_key));
  return Output{{{"rewritten_record_count", count}}, fmt::format("Rewrote {} records.\n", count)};
}

Expected<Output> discard_damaged(StoreAccess& store, FieldReader& /*arguments*/) {
  ASSIGN_OR_RETURN(const auto member,
                   find_intact_member(store.client, store.config.store_endpoints));
  ASSIGN_OR_RETURN(const auto keys, discard_damaged_records(store.client, member));
  std::string text = keys.empty() ? "No record is damaged.\n" : "";
  for (const std::string& key : keys) text += fmt::format("Discarded {}.\n", quote_text(key));
  return Output{{{"discarded_keys", keys}}, text};
}

Handler bind_store(Expected<Output> (*handler)(StoreAccess&, FieldReader&)) {
  return [handler](FieldReader& arguments) -> Expected<Output> {
    ASSIGN_OR_RETURN(StoreAccess store, open_store(arguments));
    store.client.exclude_obsolete_generations(store.config.store_endpoints,
                                              store.config.store_generation);
    return handler(store, arguments);
  };
}

}  // namespace

CommandGroup make_store_commands() {
  const Parameter config{"--config", "FILE",
                         "A controller's YAML file, instead of a local cluster"};
  const Parameter file{"FILE", "", "The backup", Arity::required};
  const Parameter revive{"--revive", "none|tunnels|all",
                         "Accept the credentials of deleted tunnels, or all, from the backup"};
  const Parameter replace{"--replace", "", "Discard the store's history and every SA first",
                          Arity::flag};
  const Parameter lost{"--lost", "MEMBER", "Regain a quorum without the data of these members",
                       Arity::optional_list};
  return {"store",
          "Check, back up, restore and repair etcd",
          {{"status", "Show each member's state and size", {config}, bind_store(show_store)},
           {"backup",
            "Save the configuration, with its secrets encrypted",
            {file, config},
            bind_store(back_up_store),
            "monday.backup"},
           {"restore",
            "Return to the configuration of a backup, or fill an empty store with it",
            {file, revive, replace, config},
            bind_store(restore_store),
            "monday.backup"},
           {"rotate-key",
            "Switch to the newest master key, and encrypt every secret under it",
            {config},
            bind_store(rotate_key),
            "--config /etc/ipsecgw/config/controller.yaml"},
           {"discard-damaged",
            "Discard the records that the controllers cannot read",
            {config},
            bind_store(discard_damaged)},
           {"remove-member",
            "Remove a stopped member for good",
            {{"MEMBER", "", "Its name", Arity::required}, config},
            bind_store(remove_member),
            "store-c3"},
           {"repair",
            "Free the space of a full store, or regain a quorum",
            {lost, config},
            bind_store(repair_store),
            "--lost store-3"}}};
}

}  // namespace ipsecgw::cli
