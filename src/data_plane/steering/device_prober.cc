#include "data_plane/steering/device_prober.h"

#include "data_plane/steering/ike_header.h"
#include "data_plane/steering/ike_queue.h"
#include "data_plane/steering/probe_sizes.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

// RFC 7296, sections 3.1 and 3.10.
constexpr std::size_t version_offset = 17;
constexpr std::size_t length_offset = 24;
constexpr std::size_t notify_type_offset = ike_header_size + 6;
constexpr std::uint16_t invalid_major_version = 5;
constexpr std::uint8_t probe_version = 0xf0;
// A Vendor ID comes first, the version, IKE_SA_INIT, and the Initiator flag.
constexpr std::array<std::uint8_t, 4> probe_fields{43, probe_version, 34, 0x08};

constexpr Duration min_size_lifetime = 2s;
constexpr std::size_t max_size_count = 4096;

std::uint64_t make_probe_spi(std::uint64_t request_id, std::uint16_t size) {
  return request_id << 16U | size;
}

}  // namespace

void DeviceProber::send_probes(const proto::PathCheckRequest& request, DatagramOutput& output) {
  if (!request.has_device_probe()) return;
  const proto::DeviceProbe& probe = request.device_probe();
  const Endpoint device = to_endpoint(probe.device());
  const ByteSpan marker = probe.is_nat_t_port() ? ByteSpan(non_esp_marker) : ByteSpan();
  for (const std::uint16_t size : list_probe_sizes(static_cast<std::uint16_t>(probe.max_size()))) {
    Bytes message(get_udp_payload_capacity(device.address.get_family(), size) - marker.size());
    write_big_endian(message.data(), make_probe_spi(request.request_id(), size));
    std::ranges::copy(probe_fields, &message[first_payload_type_offset]);
    write_big_endian(&message[length_offset], static_cast<std::uint32_t>(message.size()));
    write_big_endian(&message[ike_header_size + 2],
                     static_cast<std::uint16_t>(message.size() - ike_header_size));
    const OutgoingDatagram datagram{.destination = device, .header = marker, .payload = message};
    output.send_batch({&datagram, 1});
  }
}

bool DeviceProber::record_reply(ByteSpan message, TimePoint current_time) {
  if (message.size() < notify_type_offset + sizeof(invalid_major_version) ||
      message[first_payload_type_offset] != notify_payload_type ||
      read_big_endian<std::uint16_t>(&message[notify_type_offset]) != invalid_major_version) {
    return false;
  }
  record_spi(read_big_endian<std::uint64_t>(message.data()), current_time);
  return true;
}

void DeviceProber::record_quote(ByteSpan udp_payload, TimePoint current_time) {
  if (udp_payload.size() <= non_esp_marker.size() + version_offset) return;
  const bool has_marker = read_big_endian<std::uint32_t>(udp_payload.data()) == 0;
  const ByteSpan message = udp_payload.subspan(has_marker ? non_esp_marker.size() : 0);
  if (std::ranges::equal(message.subspan(first_payload_type_offset, 2),
                         std::span(probe_fields).first(2))) {
    record_spi(read_big_endian<std::uint64_t>(message.data()), current_time);
  }
}

void DeviceProber::record_spi(std::uint64_t spi, TimePoint current_time) {
  if (current_time >= expiry_time_) {
    expiry_time_ = current_time + min_size_lifetime;
    std::erase_if(reply_times_, [&](const auto& entry) {
      return current_time - entry.second > min_size_lifetime;
    });
  }
  if (reply_times_.size() < max_size_count) reply_times_[spi] = current_time;
}

std::uint16_t DeviceProber::get_largest_size(std::uint64_t request_id) const {
  const auto begin = reply_times_.lower_bound(make_probe_spi(request_id, 0));
  const auto end = reply_times_.upper_bound(make_probe_spi(request_id, UINT16_MAX));
  return begin == end ? 0 : static_cast<std::uint16_t>(std::prev(end)->first);
}

}  // namespace ipsecgw
