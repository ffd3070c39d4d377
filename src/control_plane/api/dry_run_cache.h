#pragma once

#include <list>
#include <memory>

#include "shared/common/error.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

class DryRun;

// Keeps dry runs between the requests of a file that is too large for one.
class DryRunCache {
 public:
  static constexpr Duration retention = 1min;
  static constexpr std::ptrdiff_t max_count_per_tenant = 4;

  explicit DryRunCache(EventLoop& loop) : loop_(loop) {}

  // tenant is empty for operators. Above the limit, it replaces that tenant's oldest dry run.
  void add_dry_run(const std::string& tenant, const std::string& token,
                   std::shared_ptr<DryRun> dry_run);
  // Removes the dry run, so that a repeated request cannot take effect in it twice.
  [[nodiscard]] Expected<std::shared_ptr<DryRun>> take_dry_run(const std::string& tenant,
                                                               const std::string& token);

 private:
  struct Entry {
    std::string tenant;
    std::string token;
    std::shared_ptr<DryRun> dry_run;
  };

  EventLoop& loop_;
  std::list<Entry> entries_;  // Oldest first.
  CallbackScope scope_;
};

}  // namespace ipsecgw
