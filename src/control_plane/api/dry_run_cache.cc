#include "control_plane/api/dry_run_cache.h"

#include <algorithm>

namespace ipsecgw {

void DryRunCache::add_dry_run(const std::string& tenant, const std::string& token,
                              std::shared_ptr<DryRun> dry_run) {
  if (std::ranges::count(entries_, tenant, &Entry::tenant) == max_count_per_tenant) {
    entries_.erase(std::ranges::find(entries_, tenant, &Entry::tenant));
  }
  entries_.push_back({tenant, token, std::move(dry_run)});
  loop_.post_delayed_task(retention, scope_.bind_callback([this, token] {
    entries_.remove_if([&](const Entry& entry) { return entry.token == token; });
  }));
}

Expected<std::shared_ptr<DryRun>> DryRunCache::take_dry_run(const std::string& tenant,
                                                            const std::string& token) {
  const auto entry = std::ranges::find(entries_, token, &Entry::token);
  if (entry == entries_.end() || entry->tenant != tenant) {
    return make_field_error(ErrorCode::failed_precondition, "dry_run_token",
                            "it is used, expired or another controller's; start the dry run again");
  }
  std::shared_ptr<DryRun> dry_run = std::move(entry->dry_run);
  entries_.erase(entry);
  return dry_run;
}

}  // namespace ipsecgw
