// The controller role: its configuration file, and the wiring of its logic to etcd and gRPC.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "control_plane/controller/command_provisioner.h"
#include "control_plane/placement/pool_options.h"
#include "control_plane/store/peer_address_rules.h"
#include "shared/common/secret.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

class AdminClient;
class AsioEventLoop;
struct ControllerContext;

struct ControllerConfig {
  MemberConfig member;
  Endpoint control_endpoint;
  std::vector<Endpoint> store_endpoints;
  TlsCredentials store_tls;
  std::uint32_t store_generation = 0;
  SecretBytes master_key;  // The versions of a MasterKey.
  PoolOptions pool;
  std::optional<std::filesystem::path> frontend_journal_directory;  // See FrontendJournal.
  ProvisionerCommands provisioner;
  PeerAddressRules peer_address_rules;
  std::filesystem::path role_file;  // See RemovalWatcher. read_controller_config() leaves it empty.
};

// Leaves other fields unread.
[[nodiscard]] Expected<ControllerConfig> read_controller_config(FieldReader& reader);

// Starts a service on the controller's event loop, and returns the object that keeps it running.
using ServiceFactory = std::function<Expected<std::shared_ptr<void>>(
    AsioEventLoop&, ControllerContext&, AdminClient&)>;

// Runs until SIGINT or SIGTERM. Calls start_service once the controller has loaded the store.
[[nodiscard]] Expected<void> run_controller(const ControllerConfig& config,
                                            const ServiceFactory& start_service);

}  // namespace ipsecgw
