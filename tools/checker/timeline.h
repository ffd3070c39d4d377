#pragma once

#include <deque>

#include "checker/packet_record.h"

namespace ipsecgw::checker {

// Returns the element of series.bins that contains time, and extends them to it if necessary.
auto& get_time_bin(auto& series, TimePoint time) {
  if (series.bins.empty()) series.start_time = time - time.time_since_epoch() % series.bin_width;
  for (; time < series.start_time; series.start_time -= series.bin_width)
    series.bins.emplace_front();
  const auto index = static_cast<std::size_t>((time - series.start_time) / series.bin_width);
  if (index >= series.bins.size()) series.bins.resize(index + 1);
  return series.bins[index];
}

// The outcomes of packets, by the time at which they were sent.
struct Timeline {
  static constexpr Duration bin_width = 50ms;

  struct Bin {
    std::uint64_t offered_byte_count = 0;
    std::uint64_t delivered_byte_count = 0;
    std::uint64_t lost_packet_count = 0;
  };

  TimePoint start_time;  // Of the first bin.
  std::deque<Bin> bins;

  void add_packet(const PacketRecord& packet);
  void merge(const Timeline& other);
};

}  // namespace ipsecgw::checker
