#pragma once

#include "control_plane/store/controller_context.h"
#include "control_plane/store/testing/memory_store.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {

// A ControllerContext on a MemoryStore and a MemoryNetwork, for tests of controller logic.
struct TestController {
  TestController(EventLoop& loop, MemoryStore& shared_store, MemoryNetwork& network,
                 std::uint64_t seed)
      : random(seed),
        transport(network.create_transport(loop, {.incarnation = IncarnationId::generate(random),
                                                  .role = Role::controller,
                                                  .name = fmt::format("controller-{}", seed),
                                                  .failure_domain = fmt::format("c{}", seed)})),
        store(loop, shared_store),
        context{loop, random, *transport, store, state, master_key} {
    store.start_watch([this](const StoreUpdate& update) {
      const auto result = state.apply_update(update);
      IPSECGW_CHECK(result.has_value(), "{}", result.error().message);
    });
  }

  SeededRandom random;
  std::unique_ptr<Transport> transport;
  MemoryStoreClient store;
  ClusterState state;
  MasterKey master_key{SecretBytes(MasterKey::key_size, 0x4d)};
  ControllerContext context;
};

}  // namespace ipsecgw
