#include "control_plane/controller/space_repair_finisher.h"

#include "control_plane/store_admin/space_repair.h"
#include "shared/common/log.h"

namespace ipsecgw {

SpaceRepairFinisher::SpaceRepairFinisher(EventLoop& loop, const Store& store,
                                         const ControllerConfig& config)
    : timer_(loop) {
  timer_.start_periodic(1s, [this, &store, &config] {
    if (!store.get_diagnosis().is_full ||
        (attempt_.valid() && attempt_.wait_for(0s) != std::future_status::ready)) {
      return;
    }
    attempt_ = std::async(std::launch::async, [&config] {
      StoreClient client(config.store_tls);
      client.exclude_obsolete_generations(config.store_endpoints, config.store_generation);
      if (const auto status = finish_space_repair(client, config.store_endpoints); !status) {
        log_warning("cannot finish the repair of the store: {}", status.error().message);
      }
    });
  });
}

}  // namespace ipsecgw
