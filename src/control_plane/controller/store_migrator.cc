#include "control_plane/controller/store_migrator.h"

#include <memory>

#include "control_plane/store_admin/etcd_migration.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

constexpr Duration migration_retry_delay = 300ms;

}  // namespace

StoreMigrator::StoreMigrator(EventLoop& loop, const ControllerConfig& config, Callback callback)
    : loop_(loop), config_(config), callback_(std::move(callback)), retry_timer_(loop) {
  start_attempt();
}

std::string StoreMigrator::get_status_text() const {
  return "the store is not migrated yet" + (last_failure_.empty() ? "" : ": " + last_failure_);
}

void StoreMigrator::start_attempt() {
  const auto result = std::make_shared<Expected<void>>();
  loop_.post_background_task(
      [result, &config = config_] {
        StoreClient client(config.store_tls);
        client.exclude_obsolete_generations(config.store_endpoints, config.store_generation);
        *result = migrate_etcd_store(client, config.store_endpoints, config.member.controllers,
                                     MasterKey(config.master_key));
      },
      scope_.bind_callback([this, result] { finish_attempt(*result); }));
}

void StoreMigrator::finish_attempt(const Expected<void>& result) {
  if (result || result.error().code != ErrorCode::unavailable) return callback_(result);
  if (last_failure_ != result.error().message) {
    last_failure_ = result.error().message;
    log_warning("{status}", get_status_text());
  }
  retry_timer_.start_once(migration_retry_delay, [this] { start_attempt(); });
}

}  // namespace ipsecgw
