// Conversions between common types and their Protocol Buffers forms. Messages come from the store
// or from authenticated members, so an address of invalid size is a violated invariant.
#pragma once

#include "proto/types.pb.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

template <typename Tag>
[[nodiscard]] proto::Id128 to_proto(const Id128<Tag>& id) {
  proto::Id128 message;
  message.set_high(id.high);
  message.set_low(id.low);
  return message;
}
[[nodiscard]] std::string to_proto(const IpAddress& address);
[[nodiscard]] std::string to_proto(const MacAddress& address);
[[nodiscard]] proto::Endpoint to_proto(const Endpoint& endpoint);
[[nodiscard]] proto::IpPrefix to_proto(const IpPrefix& prefix);
[[nodiscard]] proto::WorkerId to_proto(const WorkerId& worker);

[[nodiscard]] inline IncarnationId to_incarnation_id(const proto::Id128& id) {
  return {id.high(), id.low()};
}
[[nodiscard]] inline OwnerId to_owner_id(const proto::Id128& id) { return {id.high(), id.low()}; }
[[nodiscard]] inline WorkerId to_worker_id(const proto::WorkerId& worker) {
  return {to_owner_id(worker.owner()), worker.index()};
}

// An unset field converts to the default value.
[[nodiscard]] IpAddress to_ip_address(const std::string& bytes);
[[nodiscard]] MacAddress to_mac_address(const std::string& bytes);
[[nodiscard]] Endpoint to_endpoint(const proto::Endpoint& endpoint);
[[nodiscard]] IpPrefix to_ip_prefix(const proto::IpPrefix& prefix);

}  // namespace ipsecgw
