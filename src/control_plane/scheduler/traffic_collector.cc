#include "control_plane/scheduler/traffic_collector.h"

#include "control_plane/store/traffic_records.h"
#include "shared/capacity/tunnel_traffic.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration hour_check_interval = 10s;
static_assert(hour_check_interval < UsageBacklog::max_call_interval);

}  // namespace

TrafficCollector::TrafficCollector(ControllerContext& context, Lease lease,
                                   const DeletedTunnels& deleted_tunnels)
    : context_(context),
      lease_(std::move(lease)),
      deleted_tunnels_(deleted_tunnels),
      write_timer_(context.loop),
      hour_timer_(context.loop) {
  hour_timer_.start_periodic(hour_check_interval, [this] { close_usage_hours(); });
}

void TrafficCollector::handle_load(const IncarnationId& node, const proto::NodeLoad& load) {
  const OwnerId owner = to_owner_id(load.owner());
  if (load.unix_milliseconds() != 0) {
    usage_clock_.record_node_time(owner, WallTime(load.unix_milliseconds() * 1ms));
  }
  if (load.has_unstored_traffic()) {
    request_reports(node, owner);
  } else {
    usage_backlog_.finish_owner(owner);
  }
}

void TrafficCollector::request_reports(const IncarnationId& node, const OwnerId& owner) {
  proto::ControlMessage message;
  proto::TrafficRequest& request = *message.mutable_traffic_request();
  *request.mutable_owner() = to_proto(owner);
  if (!counted_owners_.is_counted(owner)) {
    // Its reports might count twice, so the node is to free them.
    request.set_stored_number(std::numeric_limits<std::uint64_t>::max());
    return context_.transport.send_message(node, std::move(message));
  }
  if (!sources_.contains(owner)) {
    std::erase_if(sources_,
                  [this](const auto& entry) { return !counted_owners_.is_counted(entry.first); });
  }
  Source& source = sources_[owner];
  if (context_.loop.get_time() < source.next_request_time) return;
  source.next_request_time = context_.loop.get_time() + request_interval;

  const Serial first_unstored_serial = find_first_unstored_serial();
  source.stored_number += std::erase_if(
      source.unstored_serials, [&](Serial serial) { return serial < first_unstored_serial; });
  request.set_received_number(source.get_received_number());
  request.set_stored_number(source.stored_number);
  context_.transport.send_message(node, std::move(message));
}

void TrafficCollector::handle_response(const proto::TrafficResponse& response) {
  const OwnerId owner = to_owner_id(response.owner());
  if (!counted_owners_.is_counted(owner)) return;
  Source& source = sources_[owner];
  // An earlier scheduler has stored these.
  if (response.stored_number() > source.get_received_number()) {
    source.stored_number = response.stored_number();
    source.unstored_serials.clear();
  }
  std::uint64_t number = response.first_number();
  proto::TrafficReport report;
  for (const std::string& serialized_report : response.reports()) {
    if (number == source.get_received_number() + 1) {
      if (!report.ParseFromString(serialized_report)) report.Clear();
      if (!prepare_usage_accounts(owner, report)) break;  // The next request asks for it again.
      source.unstored_serials.push_back(++serial_);
      add_report(owner, number, report);
    }
    ++number;
  }
  if (!is_writing_) write_oldest_chunks();
}

bool TrafficCollector::prepare_usage_accounts(const OwnerId& owner,
                                              const proto::TrafficReport& report) {
  std::optional<UnixHour> pending_hour = usage_backlog_.find_pending_hour();
  if (pending_hour && (report.unix_hour() == 0 || report.unix_hour() > *pending_hour)) {
    usage_backlog_.finish_owner(owner);
    pending_hour = usage_backlog_.find_pending_hour();
    if (pending_hour) return false;
  }
  const UnixHour hour =
      pending_hour ? usage_clock_.resume_hour(*pending_hour) : usage_clock_.select_hour();
  for (const proto::TunnelTraffic& increment : report.tunnels()) {
    Chunk& chunk = load_chunk(increment.tunnel_index() / traffic_chunk_size);
    if (chunk.usage.set_hour(hour)) {
      mark_changed(chunk);
      chunk.first_unstored_serial = 0;  // It is written next.
    }
    if (chunk.usage.is_nearly_full()) return false;
  }
  return true;
}

// A report is sorted by tunnel index, so each chunk's increments are adjacent.
void TrafficCollector::add_report(const OwnerId& owner, std::uint64_t number,
                                  const proto::TrafficReport& report) {
  const WallTime time = context_.loop.get_wall_time();
  for (auto begin = report.tunnels().begin(); begin != report.tunnels().end();) {
    const std::uint32_t key = begin->tunnel_index() / traffic_chunk_size;
    const auto end = std::find_if(begin, report.tunnels().end(), [key](const auto& increment) {
      return increment.tunnel_index() / traffic_chunk_size != key;
    });
    Chunk& chunk = load_chunk(key);
    if (std::uint64_t& last_number = chunk.report_numbers[owner]; number > last_number) {
      last_number = number;
      std::for_each(begin, end, [&](const auto& entry) { add_increment(chunk, entry, time); });
      mark_changed(chunk);
    }
    begin = end;
  }
}

void TrafficCollector::add_increment(Chunk& chunk, const proto::TunnelTraffic& increment,
                                     WallTime time) const {
  proto::TunnelTraffic& totals = chunk.totals[increment.tunnel_index()];
  const bool has_totals =
      totals.tunnel_index() != 0 && totals.tunnel_uid() == increment.tunnel_uid();
  const proto::TunnelRecord* deleted_tunnel = deleted_tunnels_.find_names(increment.tunnel_uid());
  chunk.usage.add_increment(
      increment,
      deleted_tunnel != nullptr
          ? deleted_tunnel
          : find_tunnel(context_.state, increment.tunnel_index(), increment.tunnel_uid()),
      has_totals ? totals : proto::TunnelTraffic::default_instance());
  if (has_totals) {
    add_traffic(totals, increment);
  } else if (is_present(increment)) {
    totals = increment;
  } else {
    return;
  }
  totals.set_unix_milliseconds(time.time_since_epoch() / 1ms);
}

bool TrafficCollector::is_present(const proto::TunnelTraffic& traffic) const {
  return find_tunnel(context_.state, traffic.tunnel_index(), traffic.tunnel_uid()) != nullptr;
}

TrafficCollector::Chunk& TrafficCollector::load_chunk(std::uint32_t key) {
  if (const auto entry = chunks_.find(key); entry != chunks_.end()) return entry->second;
  Chunk& chunk = chunks_.emplace(key, Chunk{UsageAccounts(context_.state, key)}).first->second;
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
    if (is_present(totals)) *record.add_tunnels() = totals;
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

// A chunk includes every earlier write of it, so one with an unknown outcome is simply replaced.
void TrafficCollector::write_oldest_chunks() {
  constexpr auto max_batch_size =
      static_cast<std::size_t>(max_written_bytes_per_second * min_write_interval / 1s);
  std::multimap<Serial, std::uint32_t> keys_by_serial;
  for (const auto& [key, chunk] : chunks_) {
    if (chunk.first_unstored_serial != no_serial)
      keys_by_serial.emplace(chunk.first_unstored_serial, key);
  }
  is_writing_ = !keys_by_serial.empty();
  if (!is_writing_) return;
  Transaction transaction = lease_.create_transaction();
  std::vector<Chunk*> written_chunks;
  std::int64_t usage_byte_count = 0;
  for (const auto& [serial, key] : keys_by_serial) {
    if (transaction.conditions.size() + UsageAccounts::max_write_count >=
            Transaction::max_operation_count ||
        get_byte_count(transaction) >= max_batch_size) {
      break;
    }
    Chunk& chunk = *written_chunks.emplace_back(&chunks_.at(key));
    chunk.first_unwritten_serial = no_serial;
    context_.state.traffic.add_put(transaction, key, make_record(chunk));
    const std::size_t previous_size = get_byte_count(transaction);
    chunk.usage.add_writes(transaction);
    usage_byte_count += static_cast<std::int64_t>(get_byte_count(transaction) - previous_size);
  }
  const auto byte_count = static_cast<std::int64_t>(get_byte_count(transaction)) - usage_byte_count;
  const Duration pause =
      std::max({min_write_interval, Duration(1s) * byte_count / max_written_bytes_per_second,
                Duration(1s) * usage_byte_count / max_usage_bytes_per_second});
  context_.store.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this, written_chunks, pause](CommitOutcome outcome) {
        if (outcome == CommitOutcome::committed) {
          for (Chunk* chunk : written_chunks)
            chunk->first_unstored_serial = chunk->first_unwritten_serial;
        }
        write_timer_.start_once(pause, [this] { write_oldest_chunks(); });
      }));
}

void TrafficCollector::mark_changed(Chunk& chunk) const {
  chunk.first_unstored_serial = std::min(chunk.first_unstored_serial, serial_);
  chunk.first_unwritten_serial = std::min(chunk.first_unwritten_serial, serial_);
}

// For chunks without a report in the new hour. Each takes a task, so that no failover waits for
// all.
void TrafficCollector::close_usage_hours() {
  if (usage_backlog_.find_pending_hour()) return;
  const UnixHour hour = usage_clock_.select_hour();
  for (const auto& [key, entry] : context_.state.usage_baselines.get_entries()) {
    if (entry.record.unix_hour() == hour || entry.record.accounts().empty()) continue;
    Chunk& chunk = load_chunk(key);
    if (!chunk.usage.set_hour(hour)) continue;
    ++serial_;
    mark_changed(chunk);
    if (!is_writing_) write_oldest_chunks();
    return context_.loop.post_task(scope_.bind_callback([this] { close_usage_hours(); }));
  }
  Transaction transaction = lease_.create_transaction();
  usage_clock_.add_ended_hour(transaction);
  if (transaction.writes.empty()) return;
  context_.store.commit_transaction(std::move(transaction), [](CommitOutcome /*outcome*/) {});
}

}  // namespace ipsecgw
