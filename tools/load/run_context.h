#pragma once

#include "load/gateway_api.h"
#include "load/generator.h"
#include "load/part_barrier.h"
#include "load/placement_cache.h"
#include "load/tested_cluster.h"

namespace ipsecgw::load {

// What the phases and events of one run share. Every member is thread-safe.
struct RunContext {
  const scenario::Scenario& scenario;
  const scenario::Plan& plan;
  const TunnelIds& all_tunnel_ids;
  TestedCluster cluster;
  GatewayApi& api;
  Generator& generator;
  Synchronized<RunRecord>& record;
  std::stop_token stop_token;
  PartBarrier barrier;
  mutable PlacementCache placements;
};

}  // namespace ipsecgw::load
