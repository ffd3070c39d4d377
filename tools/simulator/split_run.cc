#include "simulator/split_run.h"

#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

// Far below the 143 s after which a peer gives up its IKE SA.
constexpr Duration max_split_recovery_time = 40s;

// A side that does not know an IKE SA answers with an unprotected notification.
bool is_encrypted(ByteSpan message) {
  constexpr std::size_t first_payload_offset = 16;  // RFC 7296, section 3.1.
  return message[first_payload_offset] == static_cast<std::uint8_t>(ike::PayloadType::encrypted);
}

// A retransmission has the same bytes, except that each controller encrypts an INFORMATIONAL
// message of a liveness check again. Lost messages count too.
void watch_message_ids(Cluster& cluster) {
  using Key = std::tuple<ike::IkeSpi, ike::IkeSpi, ike::MessageId, bool>;
  cluster.network.add_message_observer(
      [&trace = cluster.trace, contents = std::map<Key, std::string>()](
          const Member& sender, const Member& /*recipient*/,
          const proto::ControlMessage& message) mutable {
        if (sender.role != Role::controller || !message.has_ike_datagram()) return;
        const std::string& payload = message.ike_datagram().payload();
        const ike::Header header = ike::parse_header(as_byte_span(payload)).value();
        if (header.is_in_handshake() || !is_encrypted(as_byte_span(payload))) return;
        const std::string content = header.exchange_type == ike::ExchangeType::informational
                                        ? std::to_string(payload.size())
                                        : payload;
        const Key key{header.initiator_spi, header.responder_spi, header.message_id,
                      header.is_response};
        if (contents.try_emplace(key, content).first->second == content) return;
        trace.report_violation("IKE history", "IKE SA {:#x} has two {} with message ID {}",
                               header.responder_spi, header.is_response ? "responses" : "requests",
                               header.message_id);
      });
}

TunnelOptions sample_rekeying_tunnel(Sampler& sampler) {
  using peer::RekeyInitiator;
  TunnelOptions options{.packets_per_second = {2, 2}};
  options.profile.uses_pfs = false;
  options.profile.rekey_initiator =
      sampler.sample_value({RekeyInitiator::peer, RekeyInitiator::gateway, RekeyInitiator::both});
  options.profile.lifetimes = {.child = sampler.sample_value<Duration>({2s, 2s, 4s, 1h}),
                               .ike = sampler.sample_value<Duration>({7s, 8h, 8h})};
  options.profile.rekey_margin = 1h;
  options.profile.liveness_interval = sampler.sample_log_uniform(500ms, 5s);
  return options;
}

// Both sides have a controller and a node, and usually a front end.
Processes sample_side_without_store(Cluster& cluster) {
  Processes side;
  std::vector<Processes> roles{list_processes(cluster.controllers), list_processes(cluster.nodes)};
  if (cluster.sampler.sample_bool(0.8)) roles.push_back(list_processes(cluster.frontends));
  for (Processes& role : roles) {
    std::erase(role, Processes::value_type(cluster.sampler.sample_element(role)));
    std::ranges::copy(cluster.sampler.sample_subset(role), std::back_inserter(side));
  }
  return side;
}

}  // namespace

RunResult run_with_split(ClusterOptions options) {
  options.node_count = options.domain_count = Sampler(options.seed).sample_integer(5, 7);
  Simulation simulation(options);
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  for (std::size_t count = 0; count < 2 * options.node_count; ++count) {
    simulation.fleet.create_tunnel(sample_rekeying_tunnel(sampler));
  }
  simulation.wait_for_convergence();
  watch_message_ids(cluster);
  simulation.run_for(1s + sampler.sample_duration(2s));

  const Processes side = sample_side_without_store(cluster);
  cluster.trace.print_event("fault: {} are split from the store", format_names(side));
  cluster.trace.count_event("faults: split");
  LinkFault cut{.sources = collect_addresses(side),
                .destinations = collect_other_addresses(cluster, side),
                .loss_ratio = 1};
  cut.destinations.erase(external_address);
  std::vector<Task> repairs{cluster.store.add_fault(
      {.clients = cut.sources, .unknown_ratio = 1, .is_watch_stalled = true})};
  for (const Channel channel : {Channel::control, Channel::datagram}) {
    cut.channel = channel;
    repairs.push_back(add_two_way_fault(cluster.network, cut));
  }
  // A worker gives up a claim after 9 s, and an acquire is repeated after 12 s.
  simulation.run_for(sampler.sample_log_uniform(1s, 16s));
  // Datagrams pass at once. Each TCP connection returns at its next retransmission.
  repairs.back()();
  repairs.pop_back();
  for (const Task& repair : repairs) {
    cluster.loop.post_delayed_task(sampler.sample_duration(2s), repair);
  }
  simulation.run_for(2s);
  cluster.trace.print_event("fault: ends");

  const TimePoint repair_time = cluster.loop.get_time();
  simulation.wait_for_convergence();
  if (const Duration time = cluster.loop.get_time() - repair_time; time > max_split_recovery_time) {
    cluster.trace.report_violation("liveness", "the tunnels resumed {:g} s after the repair",
                                   to_seconds(time));
  }
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
