#include "control_plane/store/lost_members.h"

namespace ipsecgw {
namespace {

LostMembers list_members(const Table<std::string, proto::ExpectedMemberRecord>& table) {
  LostMembers members;
  for (const auto& [name, entry] : table.get_entries()) members.emplace(name, &entry.record);
  return members;
}

}  // namespace

LostMembers list_lost_nodes(const ClusterState& state) {
  LostMembers members = list_members(state.expected_nodes);
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    members.erase(entry.record.node().name());
  }
  return members;
}

LostMembers list_lost_frontends(const ClusterState& state) {
  LostMembers members = list_members(state.expected_frontends);
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    members.erase(entry.record.name());
  }
  return members;
}

}  // namespace ipsecgw
