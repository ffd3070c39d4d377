#include "control_plane/shard/shard_telemetry.h"

#include "control_plane/store/revocation_lists.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

bool is_failure(ike::EventKind kind) {
  return kind == ike::EventKind::authentication_failed ||
         kind == ike::EventKind::authentication_expired ||
         kind == ike::EventKind::negotiation_failed || kind == ike::EventKind::peer_unresponsive;
}

bool is_deletion(ike::EventKind kind) {
  return kind == ike::EventKind::ike_sa_deleted || kind == ike::EventKind::child_deleted;
}

bool is_creation(ike::EventKind kind) {
  return kind == ike::EventKind::ike_sa_established || kind == ike::EventKind::child_created;
}

Metric make_counter(std::string name, std::string help, const std::string& label,
                    const std::map<std::string_view, std::uint64_t>& counts) {
  Metric metric{.name = std::move(name), .help = std::move(help)};
  for (const auto& [value, count] : counts) {
    metric.samples.push_back({{{label, std::string(value)}}, static_cast<double>(count)});
  }
  return metric;
}

}  // namespace

void ShardTelemetry::count_commit(CommitOutcome outcome) {
  switch (outcome) {
    case CommitOutcome::committed:
      ++commit_counts_["committed"];
      break;
    case CommitOutcome::conflict:
      ++commit_counts_["conflict"];
      break;
    case CommitOutcome::unknown:
      ++commit_counts_["unknown"];
      break;
  }
}

void ShardTelemetry::report_refused_handshake(std::string_view reason, const Endpoint& peer,
                                              std::string_view description) {
  count_refused_message(reason);
  log_failure(fmt::format("refused the IKE handshake of {}: {}", peer.to_string(), description));
}

void ShardTelemetry::report_ike_event(const proto::TunnelRecord& tunnel, const ike::Event& event) {
  ++ike_event_counts_[ike::to_string(event.kind)];
  if (is_failure(event.kind)) {
    log_failure(fmt::format("tunnel {}/{}: {}: {}", tunnel.tenant(), tunnel.name(),
                            ike::to_string(event.kind), event.reason));
  }
  if (event.kind == ike::EventKind::ike_sa_established ||
      event.kind == ike::EventKind::ike_sa_rekeyed) {
    report_stale_revocation_list(tunnel);
  }
  if (event.kind == ike::EventKind::ike_sa_deleted ||
      event.kind == ike::EventKind::peer_unresponsive ||
      event.kind == ike::EventKind::authentication_expired) {
    connection_recorder_.set_end_reason(tunnel.index(), event.reason);
  }
  if (tunnel.has_remote_session()) return record_session_event(tunnel, event);
  // A creation shows that earlier failures have ended. A tunnel without any costs the store
  // nothing.
  if (is_failure(event.kind) || is_deletion(event.kind) ||
      (is_creation(event.kind) && event_log_.has_events(tunnel.index()))) {
    event_log_.record_event(tunnel, event.cause.empty() ? ike::to_string(event.kind) : event.cause,
                            event.reason,
                            /*is_authenticated=*/true);
  }
}

// A remote user's tunnel is deleted when it goes down, so its events belong to the endpoint.
void ShardTelemetry::record_session_event(const proto::TunnelRecord& tunnel,
                                          const ike::Event& event) {
  const proto::RemoteEndpointRecord* endpoint = state_.endpoints.find_record(tunnel.vni());
  const bool is_recorded = is_failure(event.kind) ||
                           event.kind == ike::EventKind::ike_sa_established ||
                           event.kind == ike::EventKind::ike_sa_deleted;
  if (endpoint == nullptr || !is_recorded) return;
  endpoint_event_log_.record_event(
      endpoint->vni(), endpoint->uid(), ike::to_string(event.kind),
      fmt::format("{} (user {})", event.reason, tunnel.remote_session().user()),
      /*is_authenticated=*/true);
}

void ShardTelemetry::report_stale_revocation_list(const proto::TunnelRecord& tunnel) {
  constexpr std::string_view kind = "revocation_list_stale";
  constexpr std::string_view message =
      "a certificate was accepted while one of the tenant's revocation_lists is past its "
      "nextUpdate";
  const proto::TenantRecord* tenant = state_.tenants.find_record(tunnel.tenant());
  if (tenant == nullptr || !has_stale_revocation_list(*tenant, loop_.get_wall_time())) return;
  if (!tunnel.has_remote_session()) {
    if (tunnel.uses_certificates()) {
      event_log_.record_event(tunnel, kind, message, /*is_authenticated=*/true);
    }
  } else if (const auto* endpoint = state_.endpoints.find_record(tunnel.vni());
             endpoint != nullptr && !tunnel.remote_session().uses_password()) {
    endpoint_event_log_.record_event(endpoint->vni(), endpoint->uid(), kind, message,
                                     /*is_authenticated=*/true);
  }
}

void ShardTelemetry::log_failure(std::string_view message) {
  if (const TimePoint current_time = loop_.get_time(); current_time >= log_window_end_time_) {
    log_window_end_time_ = current_time + 1s;
    window_line_count_ = 0;
  }
  if (++window_line_count_ > max_log_lines_per_second) {
    ++suppressed_line_count_;
    return;
  }
  if (suppressed_line_count_ > 0) {
    log_warning("{} IKE failures were not logged", std::exchange(suppressed_line_count_, 0));
  }
  log_warning("{}", message);
}

std::vector<Metric> ShardTelemetry::collect_metrics() const {
  return {make_counter("ipsecgw_acquire_attempts_total", "Acquire transactions started.", "kind",
                       acquire_counts_),
          make_counter("ipsecgw_shard_transactions_total", "Store transactions of the shards.",
                       "outcome", commit_counts_),
          make_counter("ipsecgw_ike_refused_messages_total",
                       "IKE messages refused or dropped before a tunnel's session handled them.",
                       "reason", refused_message_counts_),
          make_counter("ipsecgw_ike_events_total", "Events in the IKE sessions of tunnels.", "kind",
                       ike_event_counts_),
          {.name = "ipsecgw_connection_log_dropped_entries_total",
           .help = "Entries of tenants' connection logs that were lost, because too many waited.",
           .samples = {{{}, static_cast<double>(connection_recorder_.get_dropped_entry_count())}}}};
}

}  // namespace ipsecgw
