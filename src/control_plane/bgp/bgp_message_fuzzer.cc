// What a device writes to its BGP connection, in pieces of any size.
#include "control_plane/bgp/testing/session_rig.h"
#include "fuzz/fuzz_target.h"
#include "shared/common/nested_prefixes.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  for (const bool has_four_byte_as : {false, true}) {
    Bytes updates;
    for (const char* text : {"10.1.0.0/16", "172.16.0.0/24", "2001:db8::/32"}) {
      const std::array prefixes{bgp::make_prefix(text)};
      bgp::append_announcements(updates, prefixes, {{65'010, 70'000}, 5}, prefixes[0].address,
                                has_four_byte_as);
      if (has_four_byte_as) bgp::append_withdrawals(updates, prefixes);
    }
    const ByteSpan keepalive = bgp_keepalive;
    seeds.push_back(encode_steps(
        {{0, bgp::encode_open({65'010, 90, 1, 3, has_four_byte_as, true, {{120, 3, 1}}})},
         {0, {keepalive.begin(), keepalive.end()}},
         {0, updates},
         {0, bgp::encode_end_of_rib(AddressFamily::ipv6)},
         {0, bgp::encode_route_refresh(AddressFamily::ipv4)},
         {0, bgp::encode_notification({bgp::Failure::configuration_change})}}));
  }
  return seeds;
}

// An odd selector first opens a new connection, as a restarted device does.
void run_input(ByteSpan input) {
  constexpr std::uint32_t quota = 4;
  const IpPrefix allowed_prefix = bgp::make_prefix("0.0.0.0/1");
  bgp::SessionRig rig;
  rig.set_import_policy(quota, allowed_prefix);
  proto::BgpRecord record;
  for (const Step& step : decode_steps(input)) {
    bgp::Speaker speaker(record, rig.policy, WallTime(1h));
    if (!bgp::is_connection_open(record) || step.selector % 2 == 1) speaker.open_connection({});
    speaker.receive_bytes(step.payload);
    if (speaker.get_record().state() == proto::BGP_STATE_ESTABLISHED) {
      std::ignore = speaker.advertise_routes();
    }
    record = speaker.take_change().record;

    const bgp::LearnedRoutes routes = bgp::read_learned_routes(record);
    IPSECGW_CHECK(routes.size() == record.learned_prefix_count() && routes.size() <= quota,
                  "{} routes", routes.size());
    for (const auto& [prefix, route] : routes) {
      IPSECGW_CHECK(is_prefix_within(prefix, allowed_prefix) &&
                        route.path.as_path.at(0) == rig.policy.peer_as &&
                        route.path.as_path.size() <= bgp::max_as_path_length,
                    "{} was accepted", prefix.to_string());
    }
    IPSECGW_CHECK(record.connection().partial_message().size() < bgp::max_message_size,
                  "a partial message of {} bytes", record.connection().partial_message().size());
    for (ByteSpan output = as_byte_span(record.connection().output()); !output.empty();) {
      const auto message = bgp::take_message(output);
      IPSECGW_CHECK(message && *message, "the output has an invalid message");
    }
  }
}

}  // namespace ipsecgw::fuzz
