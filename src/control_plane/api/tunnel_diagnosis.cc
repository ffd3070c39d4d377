#include "control_plane/api/tunnel_diagnosis.h"

#include <fmt/ranges.h>

#include "control_plane/api/api_call.h"
#include "control_plane/api/bgp_diagnosis.h"
#include "control_plane/api/fields/tunnel_status_fields.h"
#include "control_plane/api/mtu_diagnosis.h"
#include "control_plane/api/symptom_diagnosis.h"
#include "control_plane/api/tunnel_events.h"
#include "control_plane/store/bgp_settings.h"
#include "control_plane/store/traffic_records.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_probed_vtep_count = 64;
constexpr std::uint64_t max_drop_age_milliseconds = 60'000;

// Has one route of each VTEP.
proto::PathCheckRequest make_check_request(const proto::TunnelRecord& tunnel,
                                           const proto::NetworkRecord& network) {
  proto::PathCheckRequest request;
  request.set_tunnel_index(tunnel.index());
  request.set_vni(tunnel.vni());
  std::set<std::string> addresses;
  for (const proto::VxlanRoute& route : network.routes()) {
    if (addresses.insert(route.vtep().address()).second) *request.add_probe_routes() = route;
    if (addresses.size() == max_probed_vtep_count) break;
  }
  return request;
}

// A tenant may read it, so it names no node or front end.
class Diagnosis {
 public:
  Diagnosis(const ApiCall& call, const proto::TunnelRecord& tunnel,
            const proto::PathCheckRequest& request, const PathChecker::Responses& responses)
      : context_(call.backend.context),
        state_(context_.state),
        tunnel_(tunnel),
        network_(*state_.networks.find_record(tunnel.vni())),
        totals_(get_traffic_totals(state_, tunnel)),
        is_operator_(call.principal.is_operator()),
        frontend_count_(responses.size()),
        device_mtu_(check_device_mtu(context_, tunnel, request, responses)),
        vtep_mtu_(check_vtep_mtu(request, responses)) {
    for (const auto& route : request.probe_routes()) macs_by_vtep_[route.vtep().address()];
    for (const auto& [frontend, response] : responses) {
      if (response) add_response(*response);
    }
  }

  [[nodiscard]] Json describe_path() const {
    Json result{{"failed_leg", nullptr}, {"checks", Json::array()}, {"drops", Json::array()}};
    const auto add_check = [&](std::string_view leg, const Finding& finding) {
      result["checks"].push_back(
          {{"leg", leg}, {"status", finding.status}, {"detail", finding.detail}});
      if (finding.status == "failed" && result["failed_leg"].is_null()) result["failed_leg"] = leg;
    };
    add_check("node", check_node());
    add_check("frontends", check_frontends());
    add_check("device", check_device());
    add_check("vtep", check_vteps());
    add_check("router_mac", check_router_macs());
    add_check("device_mtu", device_mtu_);
    add_check("vtep_mtu", vtep_mtu_);
    add_check("selectors", check_selectors(state_, tunnel_.index()));
    if (has_bgp(tunnel_)) add_check("bgp", check_bgp_session(state_, tunnel_));
    const WallTime wall_time = context_.loop.get_wall_time();
    add_check("events", check_recent_events(
                            list_tunnel_events(context_, tunnel_.index()).at("events"), wall_time));
    add_check("drops", check_recent_drops(totals_, state_.tunnels.get_entries().size(),
                                          has_unrouted_packets_, wall_time));
    const auto add_drops = [&](const char* scope, const std::string& reason, std::uint64_t count) {
      result["drops"].push_back({{"scope", scope}, {"reason", reason}, {"packets", count}});
    };
    for (const auto& drop : totals_.drops())
      add_drops("tunnel", drop.reason(), drop.packet_count());
    for (const auto& [reason, count] : network_drop_counts_) add_drops("network", reason, count);
    return result;
  }

 private:
  void add_response(const proto::PathCheckResponse& response) {
    ++response_count_;
    if (!response.reaches_worker()) ++disconnected_count_;
    has_device_answer_ |= response.device_probe_size() > 0;
    for (const proto::VtepProbeReply& reply : response.probe_replies()) {
      const auto entry = macs_by_vtep_.find(reply.vtep_address());
      if (entry != macs_by_vtep_.end()) entry->second.insert(to_mac_address(reply.source_mac()));
    }
    for (const proto::NetworkDrops& drops : response.network_drops()) {
      network_drop_counts_[drops.reason()] += drops.packet_count();
      has_vtep_packets_ |= macs_by_vtep_.contains(drops.source_address());
      if (drops.reason() == "no_route" && drops.age_milliseconds() < max_drop_age_milliseconds)
        has_unrouted_packets_ = true;
      const auto has_source = [&](const proto::VxlanRoute& route) {
        return route.vtep().address() == drops.source_address();
      };
      if (drops.reason() == "unknown_vtep" &&
          drops.age_milliseconds() < max_drop_age_milliseconds &&
          std::none_of(network_.routes().begin(), network_.routes().end(), has_source)) {
        unknown_vtep_ = to_ip_address(drops.source_address());
      }
    }
  }

  [[nodiscard]] Finding check_node() const {
    const std::string_view state = get_tunnel_state(context_, tunnel_.index());
    if (state == "pending") return {"failed", "No node holds the tunnel yet."};
    if (state == "recovering") return {"failed", "Its node has failed, and none has taken over."};
    return {"ok", "An active node holds the tunnel."};
  }

  [[nodiscard]] Finding check_frontends() const {
    if (frontend_count_ == 0) {
      return {"failed", fmt::format("Group '{}' has no front end.", network_.frontend_group())};
    }
    if (disconnected_count_ > 0) return {"failed", "A front end does not reach the tunnel's node."};
    if (response_count_ < frontend_count_) return {"unknown", "A front end did not answer."};
    return {"ok", "Every front end reaches the tunnel's node."};
  }

  [[nodiscard]] Finding check_device() const {
    const Json log = list_tunnel_events(context_, tunnel_.index());
    if (log.at("state") == "up") {
      // Some working devices answer no probe, so silence is no proof of a failure.
      const bool is_sending = totals_.inbound_packets() > 0 &&
                              has_current_traffic(totals_, state_.tunnels.get_entries().size(),
                                                  context_.loop.get_wall_time());
      if (!has_device_answer_ && !is_sending) {
        return {"unknown",
                "It has a child SA, but the device answers no probe and sends no packet. Check "
                "that it runs and reaches gateway_address."};
      }
      return {"ok", fmt::format("It has a child SA, has sent {} packets and was sent {}.",
                                totals_.inbound_packets(), totals_.outbound_packets())};
    }
    if (log.at("state") != "down") return {"unknown", "The tunnel needs a node first."};
    const Json& cause = log.at("events").empty() ? log : select_failure_cause(log.at("events"));
    std::string detail = "The tunnel is down.";
    if (cause.contains("message")) detail += fmt::format(" Event: {}.", cause.value("message", ""));
    if (cause.at("advice").is_string()) detail += " " + cause.value("advice", "");
    return {"failed", detail};
  }

  [[nodiscard]] Finding check_vteps() const {
    if (network_.is_suspended()) {
      return {"failed", "The network is suspended. An operator must check whose VNI it has."};
    }
    if (unknown_vtep_) {
      return {"failed",
              fmt::format("Packets with VNI {} come from {}, which is the vtep of no route.",
                          tunnel_.vni(), is_operator_ ? unknown_vtep_->to_string() : "an address")};
    }
    std::vector<std::string> silent_vteps;
    for (const auto& [address, macs] : macs_by_vtep_) {
      if (macs.empty()) silent_vteps.push_back(to_ip_address(address).to_string());
    }
    if (silent_vteps.empty()) {
      return {"ok", fmt::format("{0} of {0} probed VTEPs answered.", macs_by_vtep_.size())};
    }
    // Some VTEPs answer neither probe, so silence is a failure only with further evidence.
    const bool is_one_way = totals_.inbound_packets() > 0 &&
                            silent_vteps.size() == macs_by_vtep_.size() && !has_network_sent();
    return {
        is_one_way ? "failed" : "unknown",
        fmt::format("No answer from {}{}. Check the route's vtep, and that the VTEP has VNI {} "
                    "and sends to the network's vxlan_address.",
                    fmt::join(silent_vteps, ", "),
                    is_one_way ? ", and no packet has returned to the device" : "", tunnel_.vni())};
  }

  // Whether any packet has ever arrived from a VTEP of the network.
  [[nodiscard]] bool has_network_sent() const {
    const auto& indexes = state_.get_tunnels_by_name();
    return has_vtep_packets_ ||
           std::any_of(indexes.lower_bound({tunnel_.tenant(), ""}),
                       indexes.lower_bound({tunnel_.tenant() + '\0', ""}), [&](const auto& entry) {
                         const proto::TunnelRecord& tunnel =
                             *state_.tunnels.find_record(entry.second);
                         return tunnel.vni() == tunnel_.vni() &&
                                get_traffic_totals(state_, tunnel).outbound_packets() > 0;
                       });
  }

  [[nodiscard]] Finding check_router_macs() const {
    Finding finding{"unknown", "No VTEP answered."};
    for (const proto::VxlanRoute& route : network_.routes()) {
      const auto entry = macs_by_vtep_.find(route.vtep().address());
      if (entry == macs_by_vtep_.end() || entry->second.empty()) continue;
      const MacAddress router_mac = to_mac_address(route.router_mac());
      if (!entry->second.contains(router_mac)) {
        return {"failed",
                fmt::format("Route {} has router_mac {}, but VTEP {} answers from {}.",
                            to_ip_prefix(route.prefix()).to_string(), router_mac.to_string(),
                            to_ip_address(entry->first).to_string(),
                            entry->second.begin()->to_string())};
      }
      finding = {"ok", "Each VTEP that answered has the router_mac of its routes."};
    }
    return finding;
  }

  const ControllerContext& context_;
  const ClusterState& state_;
  const proto::TunnelRecord& tunnel_;
  const proto::NetworkRecord& network_;
  const proto::TunnelTraffic& totals_;
  bool is_operator_;
  std::size_t frontend_count_;
  Finding device_mtu_;
  Finding vtep_mtu_;
  std::size_t response_count_ = 0;
  std::size_t disconnected_count_ = 0;
  std::map<std::string, std::set<MacAddress>> macs_by_vtep_;  // By the address of each probed one.
  std::map<std::string, std::uint64_t> network_drop_counts_;
  bool has_unrouted_packets_ = false;
  bool has_device_answer_ = false;
  bool has_vtep_packets_ = false;  // Among the network's drops.
  std::optional<IpAddress> unknown_vtep_;
};

Expected<void> diagnose_tunnel(ApiCall& call) {
  RETURN_IF_ERROR(call.finish_reading());
  ASSIGN_OR_RETURN(const auto* tunnel, call.find_record<proto::TunnelRecord>());
  const auto& network = *call.backend.context.state.networks.find_record(tunnel->vni());
  proto::PathCheckRequest request = make_check_request(*tunnel, network);
  add_mtu_probes(call.backend.context, *tunnel, request);
  const auto send_result = [request, uid = tunnel->uid()](const PathChecker::Responses& responses,
                                                          ApiCall& check) -> Expected<void> {
    ASSIGN_OR_RETURN(const auto* current, check.find_record<proto::TunnelRecord>());
    if (current->uid() != uid) {
      return make_error(ErrorCode::not_found, "the tunnel was deleted during the check");
    }
    return check.send_json(Diagnosis(check, *current, request, responses).describe_path());
  };
  call.backend.admin_client.get_path_checker().check_path(
      network.frontend_group(), request,
      [send_result, check = call.shared_from_this()](const PathChecker::Responses& responses) {
        const Expected<void> result = send_result(responses, *check);
        if (!result) check->send_error(result.error());
      });
  return {};
}

}  // namespace

ResourceAction make_diagnose_action(const std::string& example_name) {
  using enum FieldType;
  return {.name = "diagnose",
          .method = "GET",
          .summary = "Check each leg of its path, and name the one that fails",
          .access = OperationAccess::tenant,
          .handler = diagnose_tunnel,
          .result = {{"failed_leg", text, "The first leg that has failed", FieldFlag::nullable},
                     make_object_spec("checks", "One for each leg", FieldFlag::list,
                                      {{"leg", text, "Such as node, device, vtep or selectors"},
                                       {"status", text, "ok, failed or unknown"},
                                       {"detail", text, "What was found, and what to change"}}),
                     make_object_spec("drops", "Packets that the gateway dropped", FieldFlag::list,
                                      {{"scope", text, "tunnel or network"},
                                       {"reason", text, "Such as no_route or unknown_vtep"},
                                       {"packets", integer, "Total of both directions"}})},
          .example = example_name};
}

}  // namespace ipsecgw
