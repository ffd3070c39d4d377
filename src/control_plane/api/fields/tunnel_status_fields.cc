#include "control_plane/api/fields/tunnel_status_fields.h"

#include "control_plane/api/fields/post_quantum_fields.h"
#include "control_plane/api/fields/tunnel_coverage_fields.h"
#include "control_plane/api/fields/tunnel_traffic_fields.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/store/activated_worker.h"
#include "control_plane/store/target_worker.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Tunnel = proto::TunnelRecord;
using enum FieldFlag;

std::optional<WorkerId> find_worker(const ClusterState& state, TunnelIndex index) {
  return find_activated_worker(state.placements.find_record(index));
}

Json find_node_name(const ClusterState& state, const std::optional<WorkerId>& worker) {
  const proto::NodeRecord* record = worker ? state.nodes.find_record(worker->owner) : nullptr;
  return record == nullptr ? Json() : Json(record->node().name());
}

Json get_tunnel_node(const ClusterState& state, TunnelIndex index) {
  return find_node_name(state, find_worker(state, index));
}

Json get_worker_index(const ClusterState& state, TunnelIndex index) {
  const std::optional<WorkerId> worker = find_worker(state, index);
  return worker ? Json(worker->index) : Json();
}

Json get_target_node(const ClusterState& state, TunnelIndex index) {
  const proto::PlacementRecord* placement = state.placements.find_record(index);
  const auto target = select_target_worker(state, *state.assignments.find_record(index), placement);
  return target == find_activated_worker(placement) ? Json() : find_node_name(state, target);
}

Json get_fallback_node(const ClusterState& state, TunnelIndex index) {
  return find_node_name(state, to_worker_id(state.assignments.find_record(index)->fallback()));
}

int get_child_sa_count(const ClusterState& state, TunnelIndex index) {
  const proto::SessionRecord* session = state.sessions.find_record(index);
  return session == nullptr ? 0 : session->child_sas_size();
}

Json get_peer_endpoint(const ClusterState& state, TunnelIndex index) {
  const proto::SessionRecord* session = state.sessions.find_record(index);
  if (session == nullptr || !session->has_peer()) return nullptr;
  return to_endpoint(session->peer()).to_string();
}

void add_gateway_fields(FieldTable<Tunnel>& fields) {
  using Group = proto::FrontendGroupRecord;
  const auto add_field = [&](const FieldSpec& spec, auto get_value) {
    fields.add_status(spec, [get_value](const Tunnel& tunnel, const ControllerContext& context) {
      const Group* group = context.state.frontend_groups.find_record(
          context.state.networks.find_record(tunnel.vni())->frontend_group());
      return group == nullptr ? Json() : Json(get_value(*group));
    });
  };
  add_field(
      {"gateway_address", FieldType::text, "Where the device connects", nullable},
      [](const Group& group) { return to_endpoint(group.ike_endpoint()).address.to_string(); });
  add_field({"ike_port", FieldType::integer, "The gateway's UDP port for IKE", nullable},
            [](const Group& group) { return group.ike_endpoint().port(); });
  add_field(
      {"nat_t_port", FieldType::integer, "The gateway's UDP port for NAT traversal", nullable},
      [](const Group& group) { return group.nat_t_endpoint().port(); });
}

}  // namespace

void add_tunnel_status_fields(FieldTable<Tunnel>& fields) {
  const auto add_field = [&](const FieldSpec& spec, auto get_value) {
    fields.add_status(spec, [get_value](const Tunnel& tunnel, const ControllerContext& context) {
      return get_value(context.state, tunnel.index());
    });
  };
  constexpr FieldFlag placement = nullable | operator_read;
  fields.add_status({"state", FieldType::text, "pending, down, up or recovering", filter,
                     "pending|down|up|recovering"},
                    [](const Tunnel& tunnel, const ControllerContext& context) {
                      return get_tunnel_state(context, tunnel.index());
                    });
  add_tunnel_coverage_fields(fields);
  add_field({"node", FieldType::text, "The node that holds it", placement | filter, "NODE"},
            get_tunnel_node);
  add_field({"worker", FieldType::integer, "The worker's index in that node", placement},
            get_worker_index);
  add_field({"target_node", FieldType::text, "Where a placement or move takes it", placement},
            get_target_node);
  add_field({"fallback_node", FieldType::text, "Where it goes if its node fails", placement},
            get_fallback_node);
  add_field({"child_sa_count", FieldType::integer, "Number of child SAs"}, get_child_sa_count);
  add_field({"peer_endpoint", FieldType::text, "The device's last ADDRESS:PORT", nullable},
            get_peer_endpoint);
  add_key_exchange_status_fields(fields);
  fields.add_status({"vni", FieldType::integer, "The VNI of its network"}, &Tunnel::vni);
  add_gateway_fields(fields);
  add_tunnel_traffic_fields(fields);
}

const char* get_tunnel_state(const ControllerContext& context, TunnelIndex index) {
  const ClusterState& state = context.state;
  const std::optional<WorkerId> worker = find_worker(state, index);
  if (!worker) return "pending";
  // A dead node stays active while no other member is left to report it.
  if (!state.is_owner_active(worker->owner) ||
      context.is_member_silent(get_incarnation(*state.nodes.find_record(worker->owner)))) {
    return "recovering";
  }
  return get_tunnel_coverage(state, index) == "none" ? "down" : "up";
}

}  // namespace ipsecgw
