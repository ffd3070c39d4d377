#include "control_plane/bgp/session.h"

namespace ipsecgw::bgp {
namespace {

constexpr TimePoint never = TimePoint::max();
// No message is added while more output than this is unacknowledged. A record that has more is
// replaced once the device has acknowledged it, so that idle sessions stay small.
constexpr std::size_t max_idle_output_size = 512;

bool is_established(const proto::BgpRecord& record) {
  return record.state() == proto::BGP_STATE_ESTABLISHED;
}

TimePoint to_time_point(const StepContext& context, std::int64_t unix_milliseconds) {
  return context.current_time + (unix_milliseconds * 1ms - context.wall_time.time_since_epoch());
}

}  // namespace

void Session::track_record(const StepContext& context) {
  const proto::BgpRecord& record = context.record;
  if (std::exchange(record_id_, record.id()) == record.id()) return;
  const std::unique_ptr<Proposal> proposal = std::exchange(proposal_, nullptr);
  unknown_connection_.reset();
  silence_report_time_.reset();
  import_version_ = record.import_version();
  if (!proposal || proposal->change.record.id() != record.id()) {
    connection_.reset();
    listener_.drop_handshake();
    export_version_.reset();
    if (record.has_connection()) connection_.emplace(record.connection(), context.current_time);
    return;
  }

  std::ranges::move(proposal->change.events, std::back_inserter(context.effects.events));
  if (record.is_peer_silent()) silence_report_time_ = context.current_time;
  if (proposal->opens_connection) listener_.drop_handshake();
  if (!record.has_connection()) return;
  if (!connection_ || proposal->opens_connection || !is_connection_open(record)) {
    connection_.emplace(record.connection(), context.current_time);
    is_record_distrusted_ = false;
  }
  // A closed connection without output only needs a probe, whose answer gets a RST.
  if (proposal->has_position &&
      (is_connection_open(record) || !record.connection().output().empty())) {
    connection_->handle_own_commit(record.connection(), context.current_time);
    is_record_distrusted_ = false;
  }
}

void Session::handle_packet(const StepContext& context, ByteSpan packet, WallTime min_send_time) {
  track_record(context);
  const Expected<TcpSegment> segment = parse_tcp_packet(packet);
  if (!segment || segment->destination.port != bgp_tcp_port) return;
  const proto::BgpRecord& record = context.record;
  if (segment->is_syn) {
    if (segment->acknowledgement || segment->is_reset) return;
    return context.effects.packets.push_back(listener_.answer_syn(
        *segment, record, context.policy, get_timestamp(context), context.random));
  }
  if (listener_.handle_segment(*segment, record)) return track_timestamps(context, *segment);
  if (!is_segment_of(*segment, record.connection())) {
    // A RST must wait for a commit, which fails if a newer record has this connection.
    if (!is_connection_open(record) && segment->acknowledgement && !segment->is_reset) {
      unknown_connection_ = std::make_unique<proto::BgpConnection>(derive_connection(*segment));
    }
    return;
  }
  track_timestamps(context, *segment);
  if (!is_connection_open(record)) return handle_closed_segment(context, *segment);
  if (connection_->handle_segment(record.connection(), *segment,
                                  /*may_echo=*/!proposal_ && is_established(record),
                                  context.current_time)) {
    position_time_ = min_send_time;
  }
  if (connection_->get_last_receive_time() == context.current_time) silence_report_time_.reset();
}

// The device gets a RST, unless it has yet to read a NOTIFICATION.
void Session::handle_closed_segment(const StepContext& context, const TcpSegment& segment) {
  if (segment.is_reset) return connection_.reset();
  if (!segment.acknowledgement) return;
  const proto::BgpConnection& stored = context.record.connection();
  if (connection_ && !stored.output().empty() && !segment.is_fin) {
    TcpSegment header = segment;
    header.payload = {};
    connection_->handle_segment(stored, header, /*may_echo=*/false, context.current_time);
    const bool is_delivered = connection_->get_unacknowledged_size() == 0;
    if (!connection_->is_record_contradicted() && (!is_delivered || segment.payload.empty()))
      return;
  }
  context.effects.packets.push_back(build_reset(segment));
  connection_.reset();
}

// The device drops a segment whose timestamp is below that of an earlier controller.
void Session::track_timestamps(const StepContext& context, const TcpSegment& segment) {
  if (!segment.timestamps || segment.is_reset) return;
  peer_timestamp_ = segment.timestamps->value;
  timestamp_offset_ += static_cast<std::uint32_t>(
      std::max(get_sequence_distance(segment.timestamps->echo, get_timestamp(context)), 0));
}

std::uint32_t Session::get_timestamp(const StepContext& context) const {
  return static_cast<std::uint32_t>(context.wall_time.time_since_epoch() / 1ms) + timestamp_offset_;
}

TimePoint Session::send_segments(const StepContext& context) {
  track_record(context);
  const proto::BgpRecord& record = context.record;
  if (!is_connection_open(record) &&
      to_time_point(context, record.state_change_unix_milliseconds()) + closing_timeout <
          context.current_time) {
    connection_.reset();
  }
  if (!connection_) return never;
  const proto::BgpConnection& stored = record.connection();
  return connection_->send_segments(stored, context.current_time, [&](TcpSegment segment) {
    segment.source = {to_ip_address(stored.local_address()), bgp_tcp_port};
    segment.destination = to_endpoint(stored.peer());
    segment.window = TcpReceiver::window_size;
    if (stored.uses_timestamps()) segment.timestamps = {get_timestamp(context), peer_timestamp_};
    context.effects.packets.push_back(build_tcp_packet(segment));
  });
}

bool Session::is_record_outdated(const StepContext& context) const {
  return connection_->is_record_contradicted() ||
         (!connection_->is_author() &&
          (is_record_distrusted_ || context.record.lineage() != context.lineage));
}

// Another controller or the node may be answering the device instead of this one. So a report of
// the silence is committed first, which proves that the node is reachable and makes the other
// probe.
TimePoint Session::get_hold_deadline(const StepContext& context) const {
  const TimePoint deadline =
      connection_->get_last_receive_time() + context.record.hold_time_seconds() * 1s;
  if (silence_report_time_) return std::max(deadline, *silence_report_time_ + silence_notice);
  // The device never fills a gap that another controller has committed. The report then fails at
  // the node, which returns that record.
  return connection_->has_leading_gap() ? connection_->get_last_receive_time() + max_position_age
                                        : deadline - silence_notice;
}

// A device sends after a third of the hold time, so echoes usually postpone this for ever. Twice
// this interval, which a takeover can cause, is still below the hold time.
TimePoint Session::get_keepalive_time(const StepContext& context) const {
  if (context.record.state() < proto::BGP_STATE_OPEN_CONFIRM ||
      connection_->get_unacknowledged_size() != 0) {
    return never;
  }
  return connection_->get_last_send_time() + context.record.hold_time_seconds() * 400ms;
}

TimePoint Session::get_export_time(const proto::BgpRecord& record, const Policy& policy) const {
  if (record.needs_end_of_rib()) return TimePoint();
  return export_version_ != policy.export_version || record.resent_families() != 0
             ? next_export_time_
             : never;
}

// Such a commit needs no new output.
bool Session::needs_stream_commit(const StepContext& context) const {
  const proto::BgpRecord& record = context.record;
  return !connection_->get_input().empty() || (record.is_peer_silent() && !silence_report_time_) ||
         record.lineage() != context.lineage ||
         (connection_->get_unacknowledged_size() == 0 &&
          record.connection().output().size() > max_idle_output_size);
}

TimePoint Session::get_stream_proposal_time(const StepContext& context) const {
  const proto::BgpRecord& record = context.record;
  if (needs_stream_commit(context)) return context.current_time;
  if (!is_established(record) || connection_->get_unacknowledged_size() > max_idle_output_size) {
    return get_keepalive_time(context);
  }
  return std::min({get_keepalive_time(context), get_export_time(record, context.policy),
                   record.needs_refresh() ? next_refresh_time_ : never});
}

TimePoint Session::get_proposal_time(const StepContext& context) const {
  if (proposal_ || context.lineage == 0) return never;
  const proto::BgpRecord& record = context.record;
  if (listener_.find_finished_handshake() != nullptr || unknown_connection_ ||
      import_version_ != context.policy.import_version) {
    return context.current_time;
  }
  const std::int64_t stale_deadline = record.stale_deadline_unix_milliseconds();
  const TimePoint time = stale_deadline != 0 ? to_time_point(context, stale_deadline) : never;
  if (!is_connection_open(record)) return time;
  if (connection_->is_closed_by_peer() || is_record_outdated(context) ||
      find_policy_conflict(record, context.policy)) {
    return context.current_time;
  }
  return std::min({time, get_hold_deadline(context),
                   connection_->is_position_known() ? get_stream_proposal_time(context) : never});
}

bool Session::propose_record(const StepContext& context) {
  const proto::BgpRecord& record = context.record;
  Speaker speaker(record, context.policy, context.wall_time);
  speaker.expire_stale_routes();
  speaker.apply_import_policy();
  import_version_ = context.policy.import_version;

  Proposal proposal;
  bool is_required = true;
  bool is_probing = false;
  if (const Listener::Handshake* handshake = listener_.find_finished_handshake()) {
    proposal.has_position = proposal.opens_connection = true;
    if (is_connection_open(record) && is_record_outdated(context)) {
      std::ignore = close_failed_connection(context, speaker, /*has_position=*/false);
    }
    speaker.open_connection(handshake->connection);
    speaker.receive_bytes(handshake->input);
  } else if (is_connection_open(record)) {
    proposal.has_position = connection_->is_position_known() && !is_record_outdated(context);
    is_required = proposal.has_position && advance_streams(context, speaker);
    is_required |= close_failed_connection(context, speaker, proposal.has_position);
    is_probing = proposal.has_position && !is_required && !may_add_output(context);
    if (is_probing) connection_->start_probing();
  } else if (unknown_connection_) {
    speaker.refuse_connection(*unknown_connection_);
  } else {
    is_required = false;
  }

  proposal.change = speaker.take_change();
  proto::BgpRecord& next = proposal.change.record;
  if (!is_required && next.routes_digest() == record.routes_digest() &&
      next.needs_refresh() == record.needs_refresh()) {
    return !is_probing;
  }
  next.set_id(context.random.generate_integer<std::uint64_t>() | 1U);
  next.set_lineage(context.lineage);
  proposal_ = std::make_unique<Proposal>(std::move(proposal));
  return true;
}

bool Session::may_add_output(const StepContext& context) const {
  const ByteSpan input = connection_->get_input();
  return !find_echo_position(context.record) ||
         count_leading_keepalive_bytes(input) < input.size() ||
         std::chrono::abs(context.wall_time - position_time_) <= max_position_age;
}

bool Session::advance_streams(const StepContext& context, Speaker& speaker) {
  const TimePoint current_time = context.current_time;
  proto::BgpRecord& next = speaker.get_record();
  const ByteSpan input = connection_->get_input();
  const bool is_congested = connection_->get_unacknowledged_size() > max_idle_output_size;
  bool is_required = needs_stream_commit(context);

  connection_->advance_record(*next.mutable_connection());
  next.clear_is_peer_silent();
  const bool may_be_echoed = find_echo_position(context.record) && !is_congested;
  const std::size_t echo_size = may_be_echoed ? count_leading_keepalive_bytes(input) : 0;
  speaker.send_bytes(input.first(echo_size));
  if (find_policy_conflict(next, context.policy)) return true;
  speaker.receive_bytes(input);
  if (!is_connection_open(next) || is_congested || !may_add_output(context)) return is_required;

  const std::size_t output_size = next.connection().output().size();
  // An UPDATE postpones the device's KEEPALIVE, so the timer would cost a later commit. And each
  // takeover restarts the timer, so a series of them would send nothing.
  const bool is_early_keepalive_useful =
      !connection_->is_author() ||
      current_time >= connection_->get_last_send_time() + next.hold_time_seconds() * 1000ms / 30;
  const bool needs_keepalive = get_keepalive_time(context) <= current_time ||
                               (is_required && is_established(next) && is_early_keepalive_useful);
  if (needs_keepalive && echo_size == 0) speaker.send_bytes(bgp_keepalive);
  if (next.needs_refresh() && next_refresh_time_ <= current_time) {
    speaker.request_refresh();
    next_refresh_time_ = current_time + min_refresh_interval;
  }
  if (is_established(next) && get_export_time(next, context.policy) <= current_time) {
    is_required |= next.resent_families() != 0;
    export_version_.reset();
    if (speaker.advertise_routes()) {
      export_version_ = context.policy.export_version;
      next_export_time_ = current_time + min_export_interval;
    }
  }
  return is_required || next.connection().output().size() != output_size;
}

bool Session::close_failed_connection(const StepContext& context, Speaker& speaker,
                                      bool has_position) {
  proto::BgpRecord& next = speaker.get_record();
  if (!is_connection_open(next)) return true;
  std::optional<Notification> failure = find_policy_conflict(next, context.policy);
  if (!failure && get_hold_deadline(context) <= context.current_time) {
    if (!silence_report_time_) {
      next.set_is_peer_silent(true);
    } else {
      failure = {Failure::hold_timer_expired,
                 fmt::format("the device sent nothing for the hold time of {} s",
                             next.hold_time_seconds())};
    }
  }
  if (failure && has_position) {
    speaker.send_notification(*failure);
  } else if (failure) {
    speaker.close_connection("the gateway ended the session: " + failure->reason,
                             Speaker::Loss::none);
  } else if (is_record_outdated(context)) {
    speaker.close_connection("the gateway may have lost a change of the session, and resets it",
                             Speaker::Loss::gateway);
  } else if (connection_->is_closed_by_peer()) {
    speaker.close_connection("the device closed the connection", Speaker::Loss::device);
  }
  return !is_connection_open(next) || next.is_peer_silent() != context.record.is_peer_silent() ||
         get_hold_deadline(context) <= context.current_time;
}

}  // namespace ipsecgw::bgp
