// Scenario files: what the reader accepts can be planned and described.
#include "fuzz/fuzz_target.h"
#include "scenario/description.h"
#include "shared/common/field_reader.h"

namespace ipsecgw::fuzz {
namespace {

// A plan takes time in proportion to its tunnels.
constexpr std::size_t max_planned_tunnel_count = 1000;

Expected<scenario::Scenario> parse_scenario(std::string_view text) {
  constexpr std::array<std::string_view, 2> figure_names{"rekey_count", "move_count"};
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::parse_yaml(text));
  return scenario::read_scenario(reader, figure_names);
}

}  // namespace

std::vector<Bytes> make_seeds() {
  const std::initializer_list<std::string_view> texts{R"(description: Traffic
duration: 4s
peers: [{name: p, esn: true, replay_window: 64, cipher: aes128gcm16, child_lifetime: 2s}]
groups:
  - name: a
    peer: p
    count: 4
    tenants: 2
    committed_rate: 5M
    wan: {delay: 20ms, jitter: 5ms, loss: 1%}
    traffic:
      rate: 1M
      one_way_share: 0.5
      sizes: [{min: 40, max: 90, weight: 3}]
      burst: {duration: 100ms, period: 400ms}
)",
                                                      R"(description: Events
duration: 4s
measurement: {from: 1s}
cluster: {nodes: 4, controllers: 1, node_rate: 100M, mtu: 1500}
groups: [{name: a, count: 9, committed_rate: 1M, traffic: {shape: mixed, packet_rate: 50}}]
events:
  - {at: 1s, every: 1s, action: replay}
  - {at: 200ms, action: set_load, group: a, factor: 3}
  - {when: {rekey_count: 10}, action: move, with_rekey: true}
  - {after: move, delay: 1s, action: restart, role: store}
minimums: {move_count: 1}
)"};
  for (const std::string_view text : texts) {
    const auto parsed = parse_scenario(text);
    IPSECGW_CHECK(parsed, "invalid seed: {}", parsed.error().to_string());
  }
  return make_text_seeds(texts);
}

void run_input(ByteSpan input) {
  const auto parsed = parse_scenario(as_string_view(input));
  if (!parsed) return;
  std::size_t tunnel_count = 0;
  for (const scenario::TunnelGroup& group : parsed->groups) tunnel_count += group.tunnel_count;
  if (tunnel_count <= max_planned_tunnel_count) std::ignore = describe_scenario(*parsed);
}

}  // namespace ipsecgw::fuzz
