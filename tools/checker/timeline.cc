#include "checker/timeline.h"

namespace ipsecgw::checker {

void Timeline::add_packet(const PacketRecord& packet) {
  Bin& bin = get_bin(packet.send_time);
  bin.offered_byte_count += packet.size;
  if (packet.is_delivered) {
    bin.delivered_byte_count += packet.size;
  } else {
    ++bin.lost_packet_count;
  }
}

void Timeline::merge(const Timeline& other) {
  TimePoint time = other.start_time;
  for (const Bin& other_bin : other.bins) {
    Bin& bin = get_bin(time);
    bin.offered_byte_count += other_bin.offered_byte_count;
    bin.delivered_byte_count += other_bin.delivered_byte_count;
    bin.lost_packet_count += other_bin.lost_packet_count;
    time += bin_width;
  }
}

Timeline::Bin& Timeline::get_bin(TimePoint time) {
  if (bins.empty()) start_time = time - time.time_since_epoch() % bin_width;
  for (; time < start_time; start_time -= bin_width) bins.emplace_front();
  const auto index = static_cast<std::size_t>((time - start_time) / bin_width);
  if (index >= bins.size()) bins.resize(index + 1);
  return bins[index];
}

}  // namespace ipsecgw::checker
