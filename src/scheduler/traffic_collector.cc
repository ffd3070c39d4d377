#include "scheduler/traffic_collector.h"

#include "capacity/tunnel_traffic.h"
#include "common/proto_conversion.h"
#include "store/traffic_records.h"

namespace ipsecgw {
namespace {

// A deleted owner never has a record again, and its reports are ignored.
template <typename Value>
void erase_deleted_owners(std::map<OwnerId, Value>& values, const ClusterState& state) {
  std::erase_if(values,
                [&](const auto& entry) { return state.nodes.find_entry(entry.first) == nullptr; });
}

}  // namespace

void TrafficCollector::handle_load(const IncarnationId& node, const proto::NodeLoad& load) {
  if (!load.has_unstored_traffic()) return;
  const OwnerId owner = to_owner_id(load.owner());
  if (!sources_.contains(owner)) erase_deleted_owners(sources_, context_.state);
  Source& source = sources_[owner];
  if (context_.loop.get_time() < source.next_request_time) return;
  source.next_request_time = context_.loop.get_time() + request_interval;

  const Serial first_unstored_serial = find_oldest_change().first;
  source.stored_number += std::erase_if(
      source.unstored_serials, [&](Serial serial) { return serial < first_unstored_serial; });
  proto::ControlMessage message;
  proto::TrafficRequest& request = *message.mutable_traffic_request();
  *request.mutable_owner() = load.owner();
  request.set_received_number(source.get_received_number());
  request.set_stored_number(source.stored_number);
  context_.transport.send_message(node, std::move(message));
}

void TrafficCollector::handle_response(const proto::TrafficResponse& response) {
  const OwnerId owner = to_owner_id(response.owner());
  if (context_.state.nodes.find_entry(owner) == nullptr) return;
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
      source.unstored_serials.push_back(++serial_);
      if (report.ParseFromString(serialized_report)) add_report(owner, number, report);
    }
    ++number;
  }
  if (!is_writing_) write_oldest_chunk();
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
      chunk.first_unstored_serial = std::min(chunk.first_unstored_serial, serial_);
      chunk.first_unwritten_serial = std::min(chunk.first_unwritten_serial, serial_);
    }
    begin = end;
  }
}

void TrafficCollector::add_increment(Chunk& chunk, const proto::TunnelTraffic& increment,
                                     WallTime time) const {
  proto::TunnelTraffic& totals = chunk.totals[increment.tunnel_index() % traffic_chunk_size];
  if (totals.tunnel_index() != 0 && totals.tunnel_uid() == increment.tunnel_uid()) {
    add_traffic(totals, increment);
  } else if (is_present(increment)) {
    totals = increment;
  } else {
    return;
  }
  totals.set_unix_milliseconds(time.time_since_epoch() / 1ms);
}

bool TrafficCollector::is_present(const proto::TunnelTraffic& traffic) const {
  const proto::TunnelRecord* tunnel = context_.state.tunnels.find_record(traffic.tunnel_index());
  return tunnel != nullptr && tunnel->uid() == traffic.tunnel_uid();
}

TrafficCollector::Chunk& TrafficCollector::load_chunk(std::uint32_t key) {
  Chunk& chunk = chunks_[key];
  if (!chunk.totals.empty()) return chunk;
  chunk.totals.resize(traffic_chunk_size);
  if (const proto::TrafficRecord* record = context_.state.traffic.find_record(key)) {
    for (const proto::TunnelTraffic& totals : record->tunnels()) {
      chunk.totals[totals.tunnel_index() % traffic_chunk_size] = totals;
    }
    for (const proto::TrafficCursor& cursor : record->cursors()) {
      chunk.report_numbers[to_owner_id(cursor.owner())] = cursor.report_number();
    }
  }
  return chunk;
}

std::pair<TrafficCollector::Serial, std::uint32_t> TrafficCollector::find_oldest_change() const {
  std::pair<Serial, std::uint32_t> oldest{no_serial, 0};
  for (const auto& [key, chunk] : chunks_) {
    oldest = std::min(oldest, {chunk.first_unstored_serial, key});
  }
  return oldest;
}

proto::TrafficRecord TrafficCollector::make_record(Chunk& chunk) const {
  proto::TrafficRecord record;
  for (const proto::TunnelTraffic& totals : chunk.totals) {
    if (is_present(totals)) *record.add_tunnels() = totals;
  }
  erase_deleted_owners(chunk.report_numbers, context_.state);
  for (const auto& [owner, number] : chunk.report_numbers) {
    proto::TrafficCursor& cursor = *record.add_cursors();
    *cursor.mutable_owner() = to_proto(owner);
    cursor.set_report_number(number);
  }
  return record;
}

// A chunk includes every earlier write of it, so one with an unknown outcome is simply replaced.
void TrafficCollector::write_oldest_chunk() {
  const auto [serial, key] = find_oldest_change();
  is_writing_ = serial != no_serial;
  if (!is_writing_) return;
  Chunk& chunk = chunks_.at(key);
  chunk.first_unwritten_serial = no_serial;
  Transaction transaction = lease_.create_transaction();
  context_.state.traffic.add_put(transaction, key, make_record(chunk));
  const auto byte_count = static_cast<std::int64_t>(get_byte_count(transaction));
  const Duration pause =
      std::max(min_write_interval, Duration(1s) * byte_count / max_written_bytes_per_second);
  context_.store.commit_transaction(
      std::move(transaction), scope_.bind_callback([this, &chunk, pause](CommitOutcome outcome) {
        if (outcome == CommitOutcome::committed) {
          chunk.first_unstored_serial = chunk.first_unwritten_serial;
        }
        write_timer_.start_once(pause, [this] { write_oldest_chunk(); });
      }));
}

}  // namespace ipsecgw
