#pragma once

#include <deque>
#include <map>

#include "control_plane/scheduler/counted_owners.h"
#include "control_plane/scheduler/open_usage.h"
#include "control_plane/scheduler/traffic_copies.h"
#include "control_plane/scheduler/usage_clock.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Adds each of the nodes' traffic reports to the stored totals and usage exactly once. A record
// names the last report of each owner that it includes, and a node keeps a report until every
// record has it, so a successor continues from the store. See journal/traffic-totals.md.
class TrafficCollector {
 public:
  // The least time between requests to a node. Each follows a load summary, so it is about 2 s.
  static constexpr Duration request_interval = 1750ms;
  static constexpr Duration min_write_interval = 250ms;  // At the base rate.
  static constexpr std::int64_t base_written_bytes_per_second = std::int64_t{256} << 10U;
  // Above 87,000 tunnels the rate grows with tunnel_count, so that one pass still takes about 30 s.
  [[nodiscard]] static constexpr std::int64_t get_written_bytes_per_second(
      std::size_t tunnel_count) {
    return std::max(base_written_bytes_per_second, 3 * static_cast<std::int64_t>(tunnel_count));
  }

  // A controller's copy is read only after the node, and any controller with a later copy, has had
  // this long to offer the reports.
  static constexpr Duration offer_timeout =
      TrafficCopies::silence_timeout + 2 * TrafficCopies::offer_interval;

  // watermark must outlive this object.
  TrafficCollector(ControllerContext& context, Lease lease, ReportWatermark& watermark);

  void handle_load(const IncarnationId& node, const proto::NodeLoad& load);
  void handle_response(const Member& sender, const proto::TrafficResponse& response);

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

  struct Offer {
    IncarnationId sender;
    std::uint64_t last_number = 0;  // The maximum if the sender is the owner's node.
    TimePoint time = TimePoint::min();
  };

  struct Source {
    std::uint64_t stored_number = 0;
    std::deque<std::pair<Serial, std::uint64_t>> unstored_numbers;  // Those after stored_number.
    TimePoint next_request_time = TimePoint::min();
    Offer best_offer;

    [[nodiscard]] std::uint64_t get_received_number() const {
      return unstored_numbers.empty() ? stored_number : unstored_numbers.back().second;
    }
  };

  void handle_offer(const OwnerId& owner, const Offer& offer);
  void send_request(const OwnerId& owner, Source& source, const IncarnationId& recipient);
  void queue_backlog(const IncarnationId& sender, const proto::TrafficResponse& response);
  void request_next_backlog();
  [[nodiscard]] bool is_draining(const OwnerId& owner) const;
  void add_reports(const proto::TrafficResponse& response);
  // If false, the chunks that lack room for report are written next.
  [[nodiscard]] bool make_room(const proto::TrafficReport& report);
  void add_report(const OwnerId& owner, const proto::NumberedReport& header,
                  const proto::TrafficReport& report);
  void add_increment(Chunk& chunk, const proto::TunnelTraffic& increment, UnixHour hour) const;
  [[nodiscard]] Chunk& load_chunk(std::uint32_t key);
  [[nodiscard]] Serial find_first_unstored_serial() const;
  [[nodiscard]] proto::TrafficRecord make_record(Chunk& chunk) const;
  // Returns the keys of the chunks to write, in the order of their urgency.
  [[nodiscard]] std::multimap<Serial, std::uint32_t> list_pending_keys() const;
  void write_oldest_chunks();

  ControllerContext& context_;
  Lease lease_;
  ReportWatermark& watermark_;
  UsageClock usage_clock_{context_};
  CountedOwners counted_owners_;
  std::map<std::uint32_t, Chunk> chunks_;
  std::map<OwnerId, Source> sources_;
  Serial serial_ = 0;
  TimePoint urgency_end_time_;  // Until then, an empty draining node waits for the writes.
  bool is_writing_ = false;     // A commit or the pause after it is in progress.
  std::optional<TimePoint> uncommitted_write_time_;  // Of the first since the last committed one.
  std::deque<OwnerId> backlogged_owners_;
  Timer backlog_timer_{context_.loop};
  Timer write_timer_;
  Timer closing_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
