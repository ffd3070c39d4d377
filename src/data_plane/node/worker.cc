#include "data_plane/node/worker.h"

#include "data_plane/edge_probes/mtu_probe_format.h"
#include "data_plane/node/adapters/direct_adapter.h"
#include "data_plane/packet_io/direct/aggregate.h"
#include "data_plane/packet_io/link/drop_report.h"
#include "data_plane/rate_control/overload_feedback.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {
namespace {

// A transmit ring of 256 full-sized packets lasts 120 microseconds at 25 Gbit/s.
constexpr Duration flush_retry_interval = 50us;

std::unique_ptr<PacketOutput> create_output(EdgeOutput* edge_output, LinkPort& link) {
  if (edge_output == nullptr) return std::make_unique<RelayAdapter>(link);
  return std::make_unique<DirectAdapter>(*edge_output, link);
}

// After a cut between two sites, all of a worker's witnesses may be on its own side. Controllers
// span three failure domains, so one of them reaches both sides if any process does.
proto::WitnessSet list_relays(const proto::WitnessPlan& plan) {
  proto::WitnessSet relays = plan.target();
  for (const proto::Witness& tie_breaker : plan.tie_breakers()) {
    if (contains_witness(relays, to_incarnation_id(tie_breaker.incarnation()))) continue;
    *relays.add_witnesses() = tie_breaker;
  }
  return relays;
}

}  // namespace

Worker::Worker(const WorkerContext& context, const proto::NodeDirective& directive,
               TimePoint current_time)
    : id_{to_owner_id(directive.owner()), context.index},
      counters_(context.counters),
      link_(make_link_member_id(id_), context.options.mtu, context.link_output, counters_.drops),
      steered_input_(link_, counters_.drops),
      output_(create_output(context.edge_output, link_)),
      channel_(context.options.incarnation, as_byte_span(directive.ledger_key()),
               context.options.get_max_datagram_size(), context.random, context.ledger_output),
      ledger_(id_, context.options.ledger, channel_, counters_.ledger, current_time),
      frontends_(link_, context.options.ledger.failure_timeout,
                 context.edge_output != nullptr ? ProbeResponseKind::reads_ring
                                                : ProbeResponseKind::reads_socket),
      tunnels_(ledger_, frontends_, context.options.measured_capacity),
      rate_limits_(tunnels_, link_),
      load_meter_(tunnels_, CapacityModel::from_node(directive.record().node()), current_time),
      packets_(tunnels_, ledger_, *output_, enforcer_, counters_, context.options),
      reporter_(id_, tunnels_, {ledger_, *output_}, PathMtuProber(*output_)),
      transfers_(id_, tunnels_, packets_, ledger_, channel_, reporter_, counters_,
                 LivenessTimings(context.options.ledger.failure_timeout).seal_timeout) {
  handle_directive(directive, current_time);
}

void Worker::handle_directive(const proto::NodeDirective& directive, TimePoint current_time) {
  channel_.set_keys(directive);
  load_meter_.set_capacity(CapacityModel::from_node(directive.record().node()));
  frontends_.set_frontends(directive, current_time);
  transfers_.set_address(directive.record().node());
  transfers_.set_relays(list_relays(directive.witness_plan()));
  ledger_.set_witness_plan(directive.witness_plan());
  handle_commit(current_time);
}

void Worker::handle_link_datagrams(std::span<const ReceivedDatagram> datagrams,
                                   TimePoint current_time) {
  while (!datagrams.empty()) {
    const std::span remaining = datagrams;
    if (has_steered_header(datagrams.front().payload)) {
      const std::span packets = steered_input_.read_datagrams(datagrams);
      process_packets(packets, remaining.first(remaining.size() - datagrams.size()), current_time);
      continue;
    }
    for (const ReceivedDatagram& datagram :
         datagrams.first(std::min<std::size_t>(datagrams.size(), 32))) {
      __builtin_prefetch(datagram.payload.data());
    }
    const auto end =
        std::ranges::find_if(datagrams, has_steered_header, &ReceivedDatagram::payload);
    datagrams = {end, remaining.end()};
    handle_segments({remaining.begin(), end}, current_time);
  }
}

void Worker::handle_segments(std::span<const ReceivedDatagram> datagrams, TimePoint current_time) {
  const std::span<const ReceivedRecord> records = link_.read_segments(datagrams);
  relayed_packets_.clear();
  for (const ReceivedRecord& record : records) {
    if (is_packet_record(record)) append_packet(record, relayed_packets_);
  }
  // Packets go first, so an end marker takes effect after every packet that preceded it.
  process_packets(relayed_packets_, datagrams, current_time);
  for (const ReceivedRecord& record : records) {
    if (!is_packet_record(record)) handle_control_record(record, current_time);
  }
}

void Worker::process_packets(std::span<Packet> packets, std::span<const ReceivedDatagram> datagrams,
                             TimePoint current_time) {
  enforcer_.start_batch(packets.size(), datagrams.front().queue_delay, datagrams.back().queue_delay,
                        current_time);
  ledger_.set_input_delay(datagrams.back().queue_delay);
  transfers_.set_link_read_time(current_time - datagrams.back().queue_delay);
  packets_.process_packets(packets, current_time);
  for (const auto& [index, traffic_class] : enforcer_.take_newly_shed_classes()) {
    rate_limits_.start_limit(index, traffic_class);
  }
  for (const TunnelIndex index : packets_.take_paused_tunnels()) {
    transfers_.handle_pause(index, current_time);
  }
}

void Worker::handle_barrier(const OutputBarrier& barrier, TimePoint current_time) {
  if (barrier.epoch == egress_switch_epoch) {
    packets_.finish_egress_switch(barrier.tunnel_index);
  } else {
    transfers_.handle_barrier(barrier, current_time);
  }
}

void Worker::handle_control_record(const ReceivedRecord& record, TimePoint current_time) {
  switch (record.type) {
    case LinkRecordType::echo_response:
      return handle_barrier({record.tunnel_index, record.epoch}, current_time);
    case LinkRecordType::end_marker:
      return transfers_.handle_end_marker(record.tunnel_index, record.epoch, record.sender,
                                          current_time);
    case LinkRecordType::probe_request:
      return handle_probe_request(record);
    case LinkRecordType::failover_message:
      return handle_failure_poll(record);
    case LinkRecordType::drop_report:
      return handle_drop_report(record);
    case LinkRecordType::mtu_probe_reply:
      return handle_mtu_probe_reply(record.payload);
    case LinkRecordType::loss_probe:
      return link_.write_record(record.sender, {.type = record.type}, record.payload);
    case LinkRecordType::probe_response:
      packets_.add_path_mtu_reports(record.payload);
      return frontends_.handle_probe_response(record.sender);
    default:
      counters_.drops.count_drop(DropReason::unexpected_record);
  }
}

void Worker::handle_failure_poll(const ReceivedRecord& record) {
  auto poll = parse_failover_message<proto::FailurePoll>(record);
  if (!poll) return counters_.drops.count_drop(poll.error());
  polls_.push_back({record.sender, std::move(*poll)});
}

// The front end's metrics have these drops, so the worker's do not.
void Worker::handle_drop_report(const ReceivedRecord& record) {
  const std::optional<DropReport> report = parse_drop_report(record.payload);
  HostedTunnel* tunnel = tunnels_.find_tunnel(record.tunnel_index);
  if (!report || tunnel == nullptr || tunnel->settings.network_uid != record.network_uid) return;
  tunnel->traffic.drops.count_drop(report->reason, report->packet_count);
}

void Worker::handle_mtu_probe_reply(ByteSpan spi) {
  if (spi.size() != sizeof(std::uint64_t)) return;
  const auto id = WorkerProbeId::from_spi(read_big_endian<std::uint64_t>(spi.data()));
  HostedTunnel* tunnel = id ? tunnels_.find_tunnel(id->tunnel_index) : nullptr;
  if (tunnel != nullptr) PathMtuProber::handle_reply(*tunnel, *id);
}

void Worker::handle_probe_request(const ReceivedRecord& record) {
  const auto feedback = parse_feedback(record);
  if (!feedback) return counters_.drops.count_drop(feedback.error());
  if (feedback->is_congested()) enforcer_.handle_frontend_congestion(record.sender);
  if (can_deliver()) frontends_.write_probe_response(record.sender);
}

void Worker::handle_ledger_datagrams(std::span<const ReceivedDatagram> datagrams,
                                     TimePoint current_time) {
  for (const ReceivedDatagram& datagram : datagrams) {
    const Expected<void, DropReason> result = handle_ledger_datagram(datagram, current_time);
    if (!result) counters_.drops.count_drop(result.error());
  }
  handle_commit(current_time);
}

Expected<void, DropReason> Worker::handle_ledger_datagram(const ReceivedDatagram& datagram,
                                                          TimePoint current_time) {
  ASSIGN_OR_RETURN(const NodeMessage message, channel_.open_datagram(datagram));
  switch (message.kind) {
    case NodeMessageKind::ledger_acknowledgement:
      return ledger_.handle_acknowledgement(message, current_time);
    case NodeMessageKind::transfer:
      return transfers_.handle_message(message, current_time);
    case NodeMessageKind::transfer_from_relay:
      return transfers_.handle_relayed_message(message, current_time);
    default:
      return make_unexpected(DropReason::malformed_node_message);
  }
}

void Worker::handle_commit(TimePoint current_time) {
  transfers_.handle_commit(current_time);
  packets_.handle_commit();
  tunnels_.delete_ledger_entries();
}

TimePoint Worker::run_iteration(TimePoint current_time) {
  packets_.run_timers(current_time);
  transfers_.run_timers(current_time);
  ledger_.send_updates(current_time);
  handle_commit(current_time);
  frontends_.send_probes(
      current_time, can_deliver(),
      counters_.inbound.packets.get_value() + counters_.outbound.packets.get_value());
  enforcer_.finish_iteration(current_time);
  rate_limits_.send_limits(current_time);
  reporter_.scan_tunnels(current_time);
  const PacketOutput::FlushResult output = packets_.flush_output();
  const std::span barriers = output.completed_barriers;
  for (const OutputBarrier& barrier : barriers) handle_barrier(barrier, current_time);
  load_meter_.scan_tunnels(current_time);
  demand_meter_.scan_tunnels(current_time);
  counters_.tunnel_count.store(tunnels_.get_tunnel_count(), std::memory_order_relaxed);
  counters_.ledger_entry_count.store(ledger_.get_entry_count(), std::memory_order_relaxed);
  if (!barriers.empty()) return current_time;  // What waited for them has yet to be sent.
  return std::min(
      {output.has_unsent_output ? current_time + flush_retry_interval : TimePoint::max(),
       packets_.get_deadline(), transfers_.get_deadline(), ledger_.get_deadline(),
       frontends_.get_deadline(), reporter_.get_deadline(), load_meter_.get_deadline(),
       demand_meter_.get_deadline()});
}

LedgerHealth Worker::get_ledger_health() const {
  return {ledger_.get_settled_generation(), ledger_.get_silent_witnesses(), ledger_.is_sealed(),
          frontends_.get_responsive_groups()};
}

}  // namespace ipsecgw
