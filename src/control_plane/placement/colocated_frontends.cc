#include "control_plane/placement/colocated_frontends.h"

#include "control_plane/store/colocation.h"

namespace ipsecgw {
namespace {

const PoolNode* find_colocated_node(const NodePool& pool, const proto::FrontendRecord& frontend) {
  const PoolNode* node = pool.find_node_by_name(get_colocated_node_name(frontend.name()));
  return node != nullptr && node->domain == pool.find_domain(frontend.failure_domain()) ? node
                                                                                        : nullptr;
}

}  // namespace

bool grows_with_pool(const NodePool& pool, const FrontendGroup& group) {
  return std::ssize(pool.get_nodes()) ==
         std::ranges::count_if(group.get_frontends(), [&](const auto& entry) {
           return !entry.second.has_virtual_addresses() &&
                  find_colocated_node(pool, entry.second) != nullptr;
         });
}

RemainingFrontends::RemainingFrontends(const NodePool& pool) : groups_(pool.get_frontend_groups()) {
  for (const auto& [name, group] : pool.get_frontend_groups().get_groups()) {
    for (const auto& [incarnation, frontend] : group.get_frontends()) {
      const PoolNode* node = find_colocated_node(pool, frontend);
      if (node == nullptr) continue;
      frontends_[node->owner] = &frontend;
      if (node->is_draining) groups_.get_group(name).remove_frontend(frontend);
    }
  }
}

bool RemainingFrontends::remove_machine(const PoolNode& node) {
  if (!frontends_.contains(node.owner)) return true;
  const proto::FrontendRecord& frontend = *frontends_.at(node.owner);
  FrontendGroup& group = groups_.get_group(frontend.group().name());
  FrontendGroup remaining = group;
  remaining.remove_frontend(frontend);
  const std::size_t active_count = remaining.get_frontend_count() - remaining.get_withdrawn_count();
  if (active_count < 2 || !remaining.holds_commitments()) return false;
  group = std::move(remaining);
  return true;
}

}  // namespace ipsecgw
