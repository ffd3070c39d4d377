#pragma once

#include <deque>

#include "checker/packet_record.h"

namespace ipsecgw::checker {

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
  // Extends the timeline to time if necessary.
  [[nodiscard]] Bin& get_bin(TimePoint time);
};

}  // namespace ipsecgw::checker
