#include "checker/timeline.h"

namespace ipsecgw::checker {

void Timeline::add_packet(const PacketRecord& packet) {
  Bin& bin = get_time_bin(*this, packet.send_time);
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
    Bin& bin = get_time_bin(*this, time);
    bin.offered_byte_count += other_bin.offered_byte_count;
    bin.delivered_byte_count += other_bin.delivered_byte_count;
    bin.lost_packet_count += other_bin.lost_packet_count;
    time += bin_width;
  }
}

}  // namespace ipsecgw::checker
