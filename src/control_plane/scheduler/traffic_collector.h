#pragma once

#include <deque>
#include <map>

#include "control_plane/scheduler/counted_owners.h"
#include "control_plane/scheduler/open_usage.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Adds each of the nodes' traffic reports to the stored totals and usage exactly once. A record
// names the last report of each owner that it includes, and a node keeps a report until every
// record has it, so a successor continues from the store. See journal/traffic-totals.md.
class TrafficCollector {
 public:
  // The least time between requests to a node. Each follows a load summary, so it is about 2 s.
  static constexpr Duration request_interval = 1750ms;
  static constexpr Duration min_write_interval = 250ms;
  static constexpr std::int64_t max_written_bytes_per_second = std::int64_t{256} << 10U;

  // watermark must outlive this object.
  TrafficCollector(ControllerContext& context, Lease lease, const ReportWatermark& watermark);

  void handle_load(const IncarnationId& node, const proto::NodeLoad& load);
  void handle_response(const proto::TrafficResponse& response);
  // A node names each of its former owners that has unstored reports in a response without any.
  void request_reports(const IncarnationId& node, const OwnerId& owner);

 private:
  // Counts the reports of all owners, in their order of arrival.
  using Serial = std::uint64_t;
  static constexpr Serial no_serial = std::numeric_limits<Serial>::max();

  struct Chunk {
    OpenUsage usage;
    std::map<TunnelIndex, proto::TunnelTraffic> totals;
    std::map<OwnerId, std::uint64_t> report_numbers;
    Serial first_unstored_serial = no_serial;
    Serial first_unwritten_serial = no_serial;  // Since the latest write began.
  };

  struct Source {
    std::uint64_t stored_number = 0;
    std::deque<Serial> unstored_serials;  // Of the reports after stored_number.
    TimePoint next_request_time = TimePoint::min();

    [[nodiscard]] std::uint64_t get_received_number() const {
      return stored_number + unstored_serials.size();
    }
  };

  // If false, the chunks that lack room for report are written next.
  [[nodiscard]] bool make_room(const proto::TrafficReport& report);
  void add_report(const OwnerId& owner, std::uint64_t number, const proto::TrafficReport& report);
  void add_increment(Chunk& chunk, const proto::TunnelTraffic& increment, UnixHour hour) const;
  [[nodiscard]] Chunk& load_chunk(std::uint32_t key);
  [[nodiscard]] Serial find_first_unstored_serial() const;
  [[nodiscard]] proto::TrafficRecord make_record(Chunk& chunk) const;
  // Returns the keys of the chunks to write, in the order of their urgency.
  [[nodiscard]] std::multimap<Serial, std::uint32_t> list_pending_keys() const;
  void write_oldest_chunks();

  ControllerContext& context_;
  Lease lease_;
  CountedOwners counted_owners_;
  std::map<std::uint32_t, Chunk> chunks_;
  std::map<OwnerId, Source> sources_;
  Serial serial_ = 0;
  bool is_writing_ = false;  // A commit or the pause after it is in progress.
  Timer write_timer_;
  Timer closing_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
