#pragma once

#include <memory>

#include "data_plane/frontend/frontend_config.h"
#include "data_plane/packet_io/packet_thread.h"
#include "data_plane/steering/packet_router.h"

namespace ipsecgw {

// The back end that exchanges batches of datagrams with peers and tenant networks. Call its methods
// on thread, which must stop or remove the inputs before this object is destroyed.
class Edge {
 public:
  virtual ~Edge() = default;

  [[nodiscard]] virtual EdgeOutputs get_outputs() = 0;

  // Makes thread feed router. Call it once, from a task.
  virtual void add_inputs(PacketThread& thread, PacketRouter& router) = 0;

  // Takes over the inputs that only one front end of a machine can have, once they are free, and
  // updates counters. Call it from a task after add_inputs(), and then several times a second.
  virtual void run_maintenance(PacketThread& thread, PacketRouter& router) = 0;

  // Returns the share of the fullest receive queue that its latest read left occupied.
  [[nodiscard]] virtual double get_queue_occupancy() const = 0;
  // Has the kernel apply rules before every receive queue, in place of the previous ones.
  [[nodiscard]] virtual Expected<void> set_ingress_rules(const IngressRules& rules) = 0;

  // Sends what a busy interface has refused so far, and returns whether any remains. Call it at the
  // end of each iteration.
  [[nodiscard]] virtual bool retry_output() { return false; }
};

}  // namespace ipsecgw
