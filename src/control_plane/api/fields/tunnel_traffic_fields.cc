#include "control_plane/api/fields/tunnel_traffic_fields.h"

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/store/traffic_records.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Traffic = proto::TunnelTraffic;

Json list_drops(const Traffic& totals) {
  Json drops = Json::array();
  for (const proto::DropCount& drop : totals.drops()) {
    drops.push_back({{"reason", drop.reason()}, {"packets", drop.packet_count()}});
  }
  return drops;
}

Json get_update_time(const Traffic& totals) {
  return totals.unix_milliseconds() == 0
             ? Json()
             : Json(format_precise_timestamp(totals.unix_milliseconds()));
}

}  // namespace

void add_tunnel_traffic_fields(FieldTable<proto::TunnelRecord>& fields) {
  using enum FieldType;
  const auto add_field = [&](const FieldSpec& spec, std::function<Json(const Traffic&)> get_value) {
    fields.add_status(spec, [get_value = std::move(get_value)](const proto::TunnelRecord& tunnel,
                                                               const ControllerContext& context) {
      return get_value(get_traffic_totals(context.state, tunnel));
    });
  };
  add_field({"inbound_packets", integer, "Total from the device"}, &Traffic::inbound_packets);
  add_field({"inbound_bytes", integer, "Total of inner IP packets from the device"},
            &Traffic::inbound_bytes);
  add_field({"outbound_packets", integer, "Total to the device"}, &Traffic::outbound_packets);
  add_field({"outbound_bytes", integer, "Total of inner IP packets to the device"},
            &Traffic::outbound_bytes);
  add_field(
      make_object_spec("drops", "Packets that the gateway dropped, by reason", FieldFlag::list,
                       {{"reason", text, "Such as replayed or above_peak_rate"},
                        {"packets", integer, "Total of both directions"}}),
      list_drops);
  add_field(
      {"traffic_time", text, "When the totals last grew, in RFC 3339 form", FieldFlag::nullable},
      get_update_time);
}

}  // namespace ipsecgw
