#include "control_plane/ike/nat_detection.h"

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

Bytes hash_endpoint(const Header& header, const Endpoint& endpoint) {
  WireWriter writer;
  writer.write_integer<IkeSpi>(header.initiator_spi);
  writer.write_integer<IkeSpi>(header.responder_spi);
  writer.write_bytes(endpoint.address.get_bytes());
  writer.write_integer<std::uint16_t>(endpoint.port);
  return crypto::compute_digest(crypto::HashAlgorithm::sha1, {writer.take_output()});
}

bool has_hash(const Payloads& payloads, NotifyType type, const Bytes& hash) {
  return std::ranges::any_of(payloads.notifies, [&](const Notify& notify) {
    return notify.type == type && notify.data == hash;
  });
}

}  // namespace

std::vector<Notify> make_nat_notifies(const Header& header, const Path& path,
                                      bool forces_encapsulation) {
  // No datagram comes from 0.0.0.0:0, so the peer concludes that there is a NAT.
  const Endpoint source = forces_encapsulation ? Endpoint{} : path.local;
  return {{NotifyType::nat_detection_source_ip, hash_endpoint(header, source)},
          {NotifyType::nat_detection_destination_ip, hash_endpoint(header, path.remote)}};
}

bool has_nat_notifies(const Payloads& payloads) {
  return payloads.find_notify(NotifyType::nat_detection_source_ip) != nullptr &&
         payloads.find_notify(NotifyType::nat_detection_destination_ip) != nullptr;
}

bool has_prohibited_nat(const Payloads& request, const Path& path) {
  const Notify* prohibition = request.find_notify(NotifyType::no_nats_allowed);
  if (prohibition == nullptr) return false;
  WireWriter writer;
  writer.write_bytes(path.remote.address.get_bytes());
  writer.write_bytes(path.local.address.get_bytes());
  writer.write_integer<std::uint16_t>(path.remote.port);
  writer.write_integer<std::uint16_t>(path.local.port);
  return prohibition->data != writer.take_output();
}

Negotiated<bool> negotiate_encapsulation(const Header& header, const Path& path,
                                         const Payloads& payloads, bool forces_encapsulation) {
  if (!has_nat_notifies(payloads)) {
    if (!forces_encapsulation) return false;
    return make_failure(
        NotifyType::no_proposal_chosen,
        "the peer does not offer NAT traversal, but ESP must use UDP encapsulation");
  }
  return forces_encapsulation ||
         !has_hash(payloads, NotifyType::nat_detection_source_ip,
                   hash_endpoint(header, path.remote)) ||
         !has_hash(payloads, NotifyType::nat_detection_destination_ip,
                   hash_endpoint(header, path.local));
}

}  // namespace ipsecgw::ike
