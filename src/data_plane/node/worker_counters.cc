#include "data_plane/node/worker_counters.h"

namespace ipsecgw {
namespace {

double to_sample_value(const Counter& counter) { return static_cast<double>(counter.get_value()); }

Metric make_counter(std::string name, std::string help, const Counter& counter, double scale = 1) {
  return {std::move(name),
          std::move(help),
          MetricType::counter,
          {{.value = to_sample_value(counter) * scale}}};
}

Metric make_directional_counter(std::string name, std::string help, const Counter& inbound,
                                const Counter& outbound) {
  return {std::move(name),
          std::move(help),
          MetricType::counter,
          {{{{"direction", "inbound"}}, to_sample_value(inbound)},
           {{{"direction", "outbound"}}, to_sample_value(outbound)}}};
}

std::vector<Metric> make_metrics(const WorkerCounters& worker) {
  return {
      make_directional_counter("ipsecgw_node_packets_total", "Packets decrypted or encrypted.",
                               worker.inbound.packets, worker.outbound.packets),
      make_directional_counter("ipsecgw_node_bytes_total", "Inner bytes decrypted or encrypted.",
                               worker.inbound.bytes, worker.outbound.bytes),
      make_counter("ipsecgw_node_buffered_packets_total",
                   "Packets that waited for an activation, a key or sequence numbers.",
                   worker.buffered_packets),
      make_counter("ipsecgw_node_forwarded_packets_total",
                   "Packets of released tunnels that were returned to a front end.",
                   worker.forwarded_packets),
      make_counter("ipsecgw_node_activations_total", "Tunnels activated.", worker.activations),
      make_counter("ipsecgw_node_releases_total", "Tunnels released.", worker.releases),
      make_counter("ipsecgw_node_drain_timeouts_total",
                   "Releases that lacked an end marker or an echo response.",
                   worker.drain_timeouts),
      make_counter("ipsecgw_node_pauses_total", "Activations for which packets waited.",
                   worker.pauses),
      make_counter("ipsecgw_node_pause_seconds_total",
                   "Time from the first waiting packet to the activation.",
                   worker.pause_nanoseconds, /*scale=*/1e-9),
      make_gauge("ipsecgw_node_tunnels", "Tunnels held, in any phase.", worker.tunnel_count),
      make_gauge("ipsecgw_ledger_entries", "Entries of this node's own ledger.",
                 worker.ledger_entry_count),
      make_counter("ipsecgw_ledger_rounds_total", "Group commits started.", worker.ledger.rounds),
      make_counter("ipsecgw_ledger_sent_datagrams_total", "Datagrams sent to witnesses.",
                   worker.ledger.sent_datagrams),
      make_counter("ipsecgw_ledger_resent_datagrams_total", "Datagrams resent to witnesses.",
                   worker.ledger.resent_datagrams),
  };
}

}  // namespace

std::vector<Metric> collect_worker_metrics(std::span<const WorkerCounters* const> workers) {
  std::vector<Metric> totals = make_metrics({});
  std::vector<const DropCounters*> drops;
  for (const WorkerCounters* worker : workers) {
    drops.push_back(&worker->drops);
    const std::vector<Metric> metrics = make_metrics(*worker);
    for (std::size_t metric_index = 0; metric_index < totals.size(); ++metric_index) {
      std::vector<MetricSample>& samples = totals[metric_index].samples;
      for (std::size_t sample_index = 0; sample_index < samples.size(); ++sample_index) {
        samples[sample_index].value += metrics[metric_index].samples[sample_index].value;
      }
    }
  }
  totals.push_back(make_drop_metric(drops));
  return totals;
}

}  // namespace ipsecgw
