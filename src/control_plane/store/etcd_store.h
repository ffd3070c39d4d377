// The Store of a real controller.
#pragma once

#include <memory>

#include "control_plane/store/store.h"
#include "shared/common/event_loop.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

struct EtcdOptions {
  std::vector<Endpoint> endpoints;
  TlsCredentials tls;
  // Names this client's keys in the store. Reusing it after a restart keeps their number bounded.
  std::string client_name;
  // Called if the endpoints answer with a history other than the one that the watch has delivered,
  // as when every disk was replaced. The Store then never synchronizes again.
  Task on_history_lost = [] {};
  // Returns the highest revision that another process of this cluster generation has seen. A store
  // below it has lost writes, and the Store then ends the generation.
  std::function<Revision()> get_reported_revision = [] { return 0; };
  std::uint32_t min_generation = 0;  // See store_generation.h.
};

// Connects in the background. The etcd cluster must hold nothing but this gateway's keys.
// loop and random must outlive the result.
[[nodiscard]] std::unique_ptr<Store> create_etcd_store(EventLoop& loop, RandomSource& random,
                                                       const EtcdOptions& options);

}  // namespace ipsecgw
