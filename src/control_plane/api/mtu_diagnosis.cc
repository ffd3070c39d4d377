#include "control_plane/api/mtu_diagnosis.h"

#include "control_plane/shard/session_record.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/datagram.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw {
namespace {

// How a child SA turns an inner packet into an outer IP packet (RFC 4303, section 2).
class EspEncapsulation {
 public:
  explicit EspEncapsulation(const proto::ChildSa& child) {
    constexpr std::size_t esp_header_size = 8;
    const std::optional<std::size_t> hmac_size = find_hmac_size(child.parameters().cipher());
    const Endpoint peer = to_endpoint(child.peer());
    const std::size_t iv_size = hmac_size ? 16 : 8;
    block_size_ = hmac_size ? 16 : 4;
    fixed_size_ = get_ip_header_size(peer.address.get_family()) +
                  (peer.port == raw_esp_port ? 0 : udp_header_size) + esp_header_size + iv_size +
                  hmac_size.value_or(16);
  }

  [[nodiscard]] std::size_t get_outer_size(std::size_t inner_size) const {
    return fixed_size_ + (inner_size + trailer_size + block_size_ - 1) / block_size_ * block_size_;
  }
  [[nodiscard]] std::size_t get_max_inner_size(std::size_t outer_size) const {
    return (outer_size - fixed_size_) / block_size_ * block_size_ - trailer_size;
  }

 private:
  static constexpr std::size_t trailer_size = 2;

  // Returns nullopt for an AEAD cipher.
  static std::optional<std::size_t> find_hmac_size(proto::EspCipher cipher) {
    switch (cipher) {
      case proto::ESP_CIPHER_AES_CBC_SHA1:
        return 12;
      case proto::ESP_CIPHER_AES_CBC_SHA256:
        return 16;
      case proto::ESP_CIPHER_AES_CBC_SHA384:
        return 24;
      case proto::ESP_CIPHER_AES_CBC_SHA512:
        return 32;
      default:
        return std::nullopt;
    }
  }

  std::size_t fixed_size_;
  std::size_t block_size_;
};

struct DevicePath {
  EspEncapsulation encapsulation;
  proto::DeviceProbe probe;
};

// Returns that of the newest child SA, or nullopt if there is none.
std::optional<DevicePath> find_device_path(const ControllerContext& context,
                                           const proto::TunnelRecord& tunnel) {
  const std::optional<TunnelRecords> records = TunnelRecords::find(context.state, tunnel.index());
  if (!records) return std::nullopt;
  const Expected<proto::SaSet> sa_set = decrypt_sa_set(context.master_key, *records);
  if (!sa_set || sa_set->child_sas().empty()) return std::nullopt;
  const proto::ChildSa& child = *sa_set->child_sas().rbegin();
  DevicePath path{EspEncapsulation(child)};
  const bool is_raw = child.peer().port() == raw_esp_port;
  if (!child.has_peer() || (is_raw && !sa_set->has_separate_ike_peer())) return std::nullopt;
  *path.probe.mutable_device() = is_raw ? sa_set->separate_ike_peer() : child.peer();
  path.probe.set_is_nat_t_port(!is_raw || sa_set->is_ike_on_nat_t_port());
  // A larger probe would leave in fragments, which have no DF.
  const std::size_t max_size =
      std::min(path.encapsulation.get_outer_size(TunnelMtus::from_setting(tunnel.mtu()).outbound),
               ethernet_mtu);
  path.probe.set_max_size(static_cast<std::uint32_t>(max_size));
  return path;
}

}  // namespace

void add_mtu_probes(const ControllerContext& context, const proto::TunnelRecord& tunnel,
                    proto::PathCheckRequest& request) {
  request.set_tunnel_mtu(tunnel.mtu());
  if (const auto path = find_device_path(context, tunnel)) {
    *request.mutable_device_probe() = path->probe;
  }
}

Finding check_device_mtu(const ControllerContext& context, const proto::TunnelRecord& tunnel,
                         const proto::PathCheckRequest& request,
                         const PathChecker::Responses& responses) {
  const std::optional<DevicePath> path = find_device_path(context, tunnel);
  if (!path || !request.has_device_probe())
    return {"unknown", "The tunnel needs a child SA first."};
  std::size_t passed_size = 0;
  for (const auto& [frontend, response] : responses) {
    if (response) passed_size = std::max<std::size_t>(passed_size, response->device_probe_size());
  }
  if (passed_size < min_ipv4_mtu) return {"unknown", "The device answers no probe of any size."};
  const std::size_t max_size = request.device_probe().max_size();
  if (passed_size >= max_size) {
    return {"ok", fmt::format("The path to the device carries or reports packets of {} bytes.",
                              max_size)};
  }
  return {"failed",
          fmt::format("The path to the device drops packets of {} bytes without an ICMP error, and "
                      "carries {}. Set the tunnel's mtu to {}.",
                      max_size, passed_size,
                      std::max(path->encapsulation.get_max_inner_size(passed_size), min_ipv4_mtu))};
}

Finding check_vtep_mtu(const proto::PathCheckRequest& request,
                       const PathChecker::Responses& responses) {
  std::size_t underlay_mtu = UINT16_MAX;
  std::map<std::string, std::size_t> passed_sizes;  // By the VTEP's address.
  for (const auto& [frontend, response] : responses) {
    if (!response) continue;
    underlay_mtu = std::min<std::size_t>(underlay_mtu, response->underlay_mtu());
    for (const proto::VtepProbeReply& reply : response->probe_replies()) {
      std::size_t& size = passed_sizes[reply.vtep_address()];
      size = std::max<std::size_t>(size, reply.probe_size());
    }
  }
  Finding finding{"unknown", "No VTEP answers a padded probe of any size."};
  for (const proto::VxlanRoute& route : request.probe_routes()) {
    const std::size_t passed_size = passed_sizes[route.vtep().address()];
    if (passed_size == 0) continue;
    const IpAddress vtep = to_ip_address(route.vtep().address());
    const std::size_t max_size =
        get_max_vxlan_size(underlay_mtu, request.tunnel_mtu(), vtep.get_family());
    if (passed_size < max_size) {
      return {
          "failed",
          fmt::format("The path to VTEP {} drops VXLAN packets of {} bytes, and carries {}. "
                      "Raise its MTU, or lower the gateway's underlay_mtu, or set the tunnel's "
                      "mtu to {}.",
                      vtep.to_string(), max_size, passed_size,
                      std::clamp<std::size_t>(passed_size - get_vxlan_overhead(vtep.get_family()),
                                              min_ipv4_mtu, default_tunnel_mtu - 1))};
    }
    finding = {"ok",
               fmt::format("VXLAN packets of {} bytes reach each VTEP that answered.", max_size)};
  }
  return finding;
}

}  // namespace ipsecgw
