#include "control_plane/store_admin/store_rebuild.h"

#include <fcntl.h>

#include <thread>

#include "control_plane/store_admin/backup.h"
#include "control_plane/store_admin/etcd_command.h"
#include "shared/common/file.h"
#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/random.h"

namespace ipsecgw {
namespace {

constexpr Duration poll_interval = 20ms;

// Returns the result of operation, during which etcd serves clients on the peer endpoint. No
// controller finds it there, and the other members see that this one is running.
template <typename Operation>
std::invoke_result_t<Operation> run_with_private_etcd(const StoreConfig& config,
                                                      StoreClient& client,
                                                      std::vector<std::string> overrides,
                                                      Operation operation) {
  const Endpoint& endpoint = config.local_member.peer_endpoint;
  overrides.emplace_back("--listen-peer-urls=https://127.0.0.1:0");
  overrides.push_back("--listen-client-urls=" + format_store_url(endpoint));
  for (ChildProcess etcd(make_etcd_command(config, overrides)); etcd.is_running();) {
    if (client.check_quorum(endpoint)) return operation();
    std::this_thread::sleep_for(poll_interval);
  }
  return make_error(ErrorCode::internal, "etcd exited during a repair");
}

}  // namespace

// After --force-new-cluster, the database can hold writes that the log no longer does, and members
// that replay the log would diverge. So that cluster is only read (journal/store-member-start.md).
Expected<void> rebuild_store(const StoreConfig& config, StoreClient& client) {
  log_warning("continuing from this member's data alone, without any SA");
  const Endpoint& endpoint = config.local_member.peer_endpoint;
  ASSIGN_OR_RETURN(const proto::Backup backup,
                   run_with_private_etcd(config, client, {"--force-new-cluster"},
                                         [&] { return create_backup(client, endpoint); }));
  const std::filesystem::path staging_directory = config.data_directory / "rebuild";
  std::error_code error;
  std::filesystem::remove_all(staging_directory, error);
  if (error) return make_system_error("cannot delete " + staging_directory.string());
  RETURN_IF_ERROR(run_with_private_etcd(
      config, client,
      {"--data-dir=" + staging_directory.string(),
       fmt::format("--initial-cluster={}={}", config.local_member.name, format_store_url(endpoint)),
       fmt::format("--initial-cluster-token={}", SecureRandom().generate_integer<std::uint64_t>())},
      [&] {
        return restore_backup(
            client, endpoint, backup,
            [](const auto& whole_backup, const auto& /*stored*/) { return whole_backup; });
      }));
  const std::filesystem::path member_directory = config.data_directory / "member";
  if (renameat2(AT_FDCWD, (staging_directory / "member").c_str(), AT_FDCWD,
                member_directory.c_str(), RENAME_EXCHANGE) != 0) {
    return make_system_error("cannot replace " + member_directory.string());
  }
  return rename_durably(member_directory, member_directory);  // Syncs the directory entry.
}

}  // namespace ipsecgw
