#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// The part of a ControllerContext that decides requests. `store restore` has it too.
struct ModelContext {
  ModelContext(EventLoop& loop, RandomSource& random, const ClusterState& state,
               const MasterKey& master_key, const PeerAddressRules& peer_address_rules)
      : loop(loop),
        random(random),
        state(state),
        master_key(master_key),
        peer_address_rules(peer_address_rules) {}
  // NOLINTNEXTLINE(google-explicit-constructor)
  ModelContext(const ControllerContext& context)
      : ModelContext(context.loop, context.random, context.state, context.master_key,
                     context.peer_address_rules) {}

  EventLoop& loop;
  RandomSource& random;
  const ClusterState& state;
  const MasterKey& master_key;
  const PeerAddressRules& peer_address_rules;
};

}  // namespace ipsecgw
