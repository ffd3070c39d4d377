#include "control_plane/scheduler/traffic_collector.h"

#include "control_plane/store/traffic_records.h"
#include "control_plane/store/usage_log.h"
#include "shared/capacity/tunnel_traffic.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration closing_check_interval = 10s;
// A node is not drained until every chunk has its reports, so that pass runs this much faster.
constexpr std::int64_t urgent_write_factor = 8;
constexpr Duration urgency_duration = 2s;
// Of all owners together. With ReportLog::scheduler_response_size, that is 1.6 MB/s.
constexpr Duration backlog_request_interval = 10ms;
// No reports are requested while writes have failed or waited for this long.
constexpr Duration write_timeout = 3s;
constexpr std::uint64_t max_report_number = std::numeric_limits<std::uint64_t>::max();

}  // namespace

TrafficCollector::TrafficCollector(ControllerContext& context, Lease lease,
                                   ReportWatermark& watermark)
    : context_(context),
      lease_(std::move(lease)),
      watermark_(watermark),
      counted_owners_(context, lease_, watermark),
      write_timer_(context.loop),
      closing_timer_(context.loop) {
  closing_timer_.start_periodic(closing_check_interval, [this] {
    if (!is_writing_) write_oldest_chunks();
  });
}

void TrafficCollector::handle_load(const IncarnationId& node, const proto::NodeLoad& load) {
  if (!load.has_unstored_traffic()) return;
  const OwnerId owner = to_owner_id(load.owner());
  if (is_draining(owner) && !context_.state.is_owner_referenced(owner))
    urgency_end_time_ = context_.loop.get_time() + urgency_duration;
  handle_offer(owner, {node, max_report_number, context_.loop.get_time()});
}

bool TrafficCollector::is_draining(const OwnerId& owner) const {
  const proto::NodeRecord* record = context_.state.nodes.find_record(owner);
  return record != nullptr && context_.state.is_node_draining(record->node().name());
}

void TrafficCollector::handle_response(const Member& sender,
                                       const proto::TrafficResponse& response) {
  if (response.has_clocks()) usage_clock_.handle_reading(sender.incarnation, response.clocks());
  if (response.is_copy()) return;
  if (!response.reports().empty()) {
    add_reports(response);
    return queue_backlog(sender.incarnation, response);
  }
  const bool is_controller = sender.role == Role::controller;
  if (is_controller) {
    const WallTime first_time(response.first_unix_milliseconds() * 1ms);
    watermark_.handle_offer(first_time, usage_clock_.compute_time() - first_time);
  }
  handle_offer(to_owner_id(response.owner()),
               {sender.incarnation, is_controller ? response.last_number() : max_report_number,
                context_.loop.get_time()});
}

void TrafficCollector::handle_offer(const OwnerId& owner, const Offer& offer) {
  if (!counted_owners_.is_counted(owner)) {
    // Its reports might count twice, so the sender is to free them.
    proto::ControlMessage message;
    proto::TrafficRequest& request = *message.mutable_traffic_request();
    *request.mutable_owner() = to_proto(owner);
    request.set_stored_number(max_report_number);
    return context_.transport.send_message(offer.sender, std::move(message));
  }
  if (!sources_.contains(owner)) {
    std::erase_if(sources_,
                  [this](const auto& entry) { return !counted_owners_.is_counted(entry.first); });
  }
  Source& source = sources_[owner];
  const bool has_recent_offer = source.best_offer.time > offer.time - offer_timeout;
  if (offer.last_number == max_report_number) {
    if (source.best_offer.last_number != max_report_number) source.next_request_time = offer.time;
  } else if (!has_recent_offer) {
    source.next_request_time = offer.time + offer_timeout;
  }
  if (!has_recent_offer || offer.sender == source.best_offer.sender ||
      offer.last_number > source.best_offer.last_number || offer.last_number == max_report_number) {
    source.best_offer = offer;
  }
  if (offer.sender == source.best_offer.sender) {
    if (offer.time < source.next_request_time) return;
    source.next_request_time = offer.time + request_interval;
  }
  send_request(owner, source, offer.sender);
}

// A node merges only the reports that no scheduler has asked for. Without that, its log would reach
// its limit within minutes of an outage, and the controllers would get no further copies.
void TrafficCollector::send_request(const OwnerId& owner, Source& source,
                                    const IncarnationId& recipient) {
  if (uncommitted_write_time_ &&
      context_.loop.get_time() >= *uncommitted_write_time_ + write_timeout)
    return;
  const Serial first_unstored_serial = find_first_unstored_serial();
  while (!source.unstored_numbers.empty() &&
         source.unstored_numbers.front().first < first_unstored_serial) {
    source.stored_number = source.unstored_numbers.front().second;
    source.unstored_numbers.pop_front();
  }
  proto::ControlMessage message;
  proto::TrafficRequest& request = *message.mutable_traffic_request();
  *request.mutable_owner() = to_proto(owner);
  request.set_received_number(recipient == source.best_offer.sender ? source.get_received_number()
                                                                    : max_report_number);
  request.set_stored_number(source.stored_number);
  context_.transport.send_message(recipient, std::move(message));
}

// The rest of a truncated response is requested without the usual pause. Draining nodes go first.
void TrafficCollector::queue_backlog(const IncarnationId& sender,
                                     const proto::TrafficResponse& response) {
  const OwnerId owner = to_owner_id(response.owner());
  const auto source = sources_.find(owner);
  const std::uint64_t number = response.reports().rbegin()->number();
  if (source == sources_.end() || source->second.best_offer.sender != sender ||
      source->second.get_received_number() != number || number >= response.last_number() ||
      std::ranges::count(backlogged_owners_, owner) != 0) {
    return;
  }
  backlogged_owners_.insert(
      is_draining(owner) ? backlogged_owners_.begin() : backlogged_owners_.end(), owner);
  if (backlog_timer_.is_pending()) return;
  backlog_timer_.start_periodic(backlog_request_interval, [this] { request_next_backlog(); });
}

void TrafficCollector::request_next_backlog() {
  if (backlogged_owners_.empty()) return backlog_timer_.cancel();
  const auto source = sources_.find(backlogged_owners_.front());
  backlogged_owners_.pop_front();
  if (source != sources_.end())
    send_request(source->first, source->second, source->second.best_offer.sender);
}

void TrafficCollector::add_reports(const proto::TrafficResponse& response) {
  const OwnerId owner = to_owner_id(response.owner());
  if (!counted_owners_.is_counted(owner)) return;
  Source& source = sources_[owner];
  // An earlier scheduler has stored these.
  if (response.stored_number() > source.get_received_number()) {
    source.stored_number = response.stored_number();
    source.unstored_numbers.clear();
  }
  if (response.previous_number() > source.get_received_number()) return;
  proto::TrafficReport report;
  for (const proto::NumberedReport& header : response.reports()) {
    if (header.number() <= source.get_received_number()) continue;
    if (!report.ParseFromString(header.report()) ||
        report.tunnels_size() > max_report_tunnel_count) {
      log_error("omitting malformed traffic report {number} of owner {owner}", header.number(),
                owner.to_string());
      report.Clear();
    }
    if (!make_room(report)) break;  // The next request asks for it again.
    source.unstored_numbers.emplace_back(++serial_, header.number());
    add_report(owner, header, report);
  }
  if (!is_writing_) write_oldest_chunks();
}

bool TrafficCollector::make_room(const proto::TrafficReport& report) {
  bool has_room = true;
  for (const proto::TunnelTraffic& increment : report.tunnels()) {
    Chunk& chunk = load_chunk(increment.tunnel_index() / traffic_chunk_size);
    if (chunk.usage.has_room(chunk.totals.size())) continue;
    has_room = false;
    chunk.first_unstored_serial = 0;
  }
  return has_room;
}

// A report is sorted by tunnel index, so each chunk's increments are adjacent.
void TrafficCollector::add_report(const OwnerId& owner, const proto::NumberedReport& header,
                                  const proto::TrafficReport& report) {
  const UnixHour hour = to_unix_hour(get_first_time(header));
  for (auto begin = report.tunnels().begin(); begin != report.tunnels().end();) {
    const std::uint32_t key = begin->tunnel_index() / traffic_chunk_size;
    const auto end = std::find_if(begin, report.tunnels().end(), [key](const auto& increment) {
      return increment.tunnel_index() / traffic_chunk_size != key;
    });
    Chunk& chunk = load_chunk(key);
    std::uint64_t& last_number = chunk.report_numbers[owner];
    // A controller's copy from before a merge may have supplied some of the replaced reports.
    const bool is_partly_counted = last_number != 0 &&
                                   last_number >= header.first_replaced_number() &&
                                   last_number <= header.last_replaced_number();
    if (header.number() > last_number && !is_partly_counted) {
      last_number = header.number();
      std::for_each(begin, end, [&](const auto& entry) { add_increment(chunk, entry, hour); });
      chunk.first_unstored_serial = std::min(chunk.first_unstored_serial, serial_);
      chunk.first_unwritten_serial = std::min(chunk.first_unwritten_serial, serial_);
    }
    begin = end;
  }
}

void TrafficCollector::add_increment(Chunk& chunk, const proto::TunnelTraffic& increment,
                                     UnixHour hour) const {
  const ClusterState& state = context_.state;
  const proto::TunnelRecord* tunnel =
      find_tunnel(state, increment.tunnel_index(), increment.tunnel_uid());
  if (tunnel == nullptr) {
    const auto* names = state.deleted_tunnels.find_record(std::to_string(increment.tunnel_uid()));
    if (names != nullptr) chunk.usage.add_increment(hour, *names, increment);
    return;
  }
  chunk.usage.add_increment(hour, *tunnel, increment);
  proto::TunnelTraffic& totals = chunk.totals[increment.tunnel_index()];
  if (totals.tunnel_index() != 0 && totals.tunnel_uid() == increment.tunnel_uid()) {
    add_traffic(totals, increment);
  } else {
    totals = increment;
  }
  constexpr std::int64_t max_age_seconds = 127;
  const std::int64_t unix_milliseconds = context_.loop.get_wall_time().time_since_epoch() / 1ms;
  const std::int64_t elapsed_seconds =
      std::max<std::int64_t>(unix_milliseconds / 1000 - totals.unix_milliseconds() / 1000, 0);
  totals.set_unix_milliseconds(unix_milliseconds);
  for (proto::DropCount& drop : *totals.mutable_drops()) {
    const bool has_grown =
        std::ranges::count(increment.drops(), drop.reason(), &proto::DropCount::reason) != 0;
    drop.set_age_seconds(static_cast<std::uint32_t>(
        has_grown ? 0 : std::min(drop.age_seconds() + elapsed_seconds, max_age_seconds)));
  }
}

TrafficCollector::Chunk& TrafficCollector::load_chunk(std::uint32_t key) {
  if (const auto entry = chunks_.find(key); entry != chunks_.end()) return entry->second;
  Chunk& chunk = chunks_.emplace(key, Chunk{OpenUsage(context_, key)}).first->second;
  if (const proto::TrafficRecord* record = context_.state.traffic.find_record(key)) {
    for (const proto::TunnelTraffic& totals : record->tunnels()) {
      chunk.totals[totals.tunnel_index()] = totals;
    }
    for (const proto::TrafficCursor& cursor : record->cursors()) {
      chunk.report_numbers[to_owner_id(cursor.owner())] = cursor.report_number();
    }
  }
  return chunk;
}

TrafficCollector::Serial TrafficCollector::find_first_unstored_serial() const {
  Serial serial = no_serial;
  for (const auto& [key, chunk] : chunks_) serial = std::min(serial, chunk.first_unstored_serial);
  return serial;
}

proto::TrafficRecord TrafficCollector::make_record(Chunk& chunk) const {
  proto::TrafficRecord record;
  for (const auto& [index, totals] : chunk.totals) {
    if (find_tunnel(context_.state, index, totals.tunnel_uid()) != nullptr) {
      *record.add_tunnels() = totals;
    }
  }
  std::erase_if(chunk.report_numbers,
                [this](const auto& entry) { return !counted_owners_.needs_cursor(entry.first); });
  for (const auto& [owner, number] : chunk.report_numbers) {
    proto::TrafficCursor& cursor = *record.add_cursors();
    *cursor.mutable_owner() = to_proto(owner);
    cursor.set_report_number(number);
  }
  return record;
}

std::multimap<TrafficCollector::Serial, std::uint32_t> TrafficCollector::list_pending_keys() const {
  std::multimap<Serial, std::uint32_t> keys;
  for (const auto& [key, chunk] : chunks_) {
    if (chunk.first_unstored_serial != no_serial) keys.emplace(chunk.first_unstored_serial, key);
  }
  // A chunk without new reports is written only to close its batches.
  const auto is_closing_due = std::bind_front(OpenUsage::is_closing_due, std::cref(context_));
  for (const auto& [key, entry] : context_.state.traffic.get_entries()) {
    const auto chunk = chunks_.find(key);
    if ((chunk == chunks_.end() || chunk->second.first_unstored_serial == no_serial) &&
        std::ranges::any_of(entry.record.open_usage(), is_closing_due)) {
      keys.emplace(0, key);
    }
  }
  return keys;
}

// A chunk includes every earlier write of it, so one with an unknown outcome is simply replaced.
void TrafficCollector::write_oldest_chunks() {
  constexpr auto max_batch_size =
      static_cast<std::size_t>(base_written_bytes_per_second * min_write_interval / 1s);
  const std::multimap<Serial, std::uint32_t> keys = list_pending_keys();
  is_writing_ = !keys.empty();
  if (!is_writing_) return uncommitted_write_time_.reset();
  const ClusterState& state = context_.state;
  Transaction transaction = lease_.create_transaction();
  proto::UsageRecord closed_usage;
  std::vector<Chunk*> written_chunks;
  for (const auto& [serial, key] : keys) {
    if (transaction.conditions.size() + usage_record_write_count >=
            Transaction::max_operation_count ||
        get_byte_count(transaction) + closed_usage.ByteSizeLong() >= max_batch_size) {
      break;
    }
    Chunk& chunk = *written_chunks.emplace_back(&load_chunk(key));
    chunk.first_unwritten_serial = no_serial;
    proto::TrafficRecord record = make_record(chunk);
    chunk.usage.prepare_write(chunk.totals.size(), record, closed_usage);
    state.traffic.add_put(transaction, key, record);
  }
  if (!closed_usage.batches().empty()) {
    add_usage_record(state, transaction, get_next_usage_number(state),
                     context_.random.generate_integer<std::uint64_t>(), closed_usage);
  }
  const auto byte_count =
      static_cast<std::int64_t>(std::max(get_byte_count(transaction), max_batch_size));
  const std::int64_t bytes_per_second =
      get_written_bytes_per_second(state.tunnels.get_entries().size()) *
      (context_.loop.get_time() < urgency_end_time_ ? urgent_write_factor : 1);
  const Duration pause = Duration(1s) * byte_count / bytes_per_second;
  if (!uncommitted_write_time_) uncommitted_write_time_ = context_.loop.get_time();
  context_.store.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this, written_chunks, pause](CommitOutcome outcome) {
        if (outcome == CommitOutcome::committed) {
          uncommitted_write_time_.reset();
          for (Chunk* chunk : written_chunks) {
            chunk->first_unstored_serial = chunk->first_unwritten_serial;
            chunk->usage.release_stored_batches();
          }
        }
        write_timer_.start_once(pause, [this] { write_oldest_chunks(); });
      }));
}

}  // namespace ipsecgw
