#include "simulator/outside_link_faults.h"

namespace ipsecgw::simulator {

Task cut_outside_links(Cluster& cluster, const Process& frontend, std::size_t direction_mask) {
  cluster.trace.print_event("fault: outside links of {}, direction_mask={:04b}",
                            frontend.get_name(), direction_mask);
  cluster.trace.count_event("faults: outside link");
  PerEdgeSide<Task> end_tasks;
  for (std::size_t index = 0; index < edge_side_count; ++index, direction_mask >>= 2U) {
    end_tasks.at(index) = cluster.edge.add_fault({.host = frontend.get_address(),
                                                  .side_index = index,
                                                  .cuts_input = (direction_mask & 1U) != 0,
                                                  .cuts_output = (direction_mask & 2U) != 0});
  }
  return [end_tasks] {
    for (const Task& task : end_tasks) task();
  };
}

}  // namespace ipsecgw::simulator
