#include "data_plane/steering/device_prober.h"

#include "data_plane/edge_probes/mtu_probe_format.h"
#include "data_plane/edge_probes/probe_sizes.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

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
  for (const std::uint16_t size : list_probe_sizes(static_cast<std::uint16_t>(probe.max_size()))) {
    output.send_datagram(device,
                         make_mtu_probe(make_probe_spi(request.request_id(), size), size,
                                        device.address.get_family(), probe.is_nat_t_port()));
  }
}

void DeviceProber::record_reply(std::uint64_t spi, TimePoint current_time) {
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
