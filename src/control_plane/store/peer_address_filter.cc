#include "control_plane/store/peer_address_filter.h"

#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using EndpointList = std::vector<const proto::Endpoint*>;

std::vector<IpPrefix> parse_prefix_constants(std::initializer_list<std::string_view> texts) {
  std::vector<IpPrefix> prefixes;
  for (const std::string_view text : texts) prefixes.push_back(IpPrefix::parse(text).value());
  return prefixes;
}

// From IANA's special-purpose address registries (RFC 6890). Documentation ranges are routed
// nowhere, and so are left to test networks.
bool is_global_unicast(const IpAddress& address) {
  static const auto unicast_prefixes = parse_prefix_constants({"0.0.0.0/0", "2000::/3"});
  static const auto special_prefixes = parse_prefix_constants(
      {"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12",
       "192.0.0.0/24", "192.88.99.0/24", "192.168.0.0/16", "198.18.0.0/15", "224.0.0.0/3",
       "2001::/23", "2002::/16"});
  return contains_address(unicast_prefixes, address) &&
         !contains_address(special_prefixes, address);
}

EndpointList list_endpoints(const proto::NodeRecord& record) {
  EndpointList endpoints{&record.node().witness_endpoint()};
  for (const proto::WorkerEndpoints& worker : record.node().workers()) {
    endpoints.insert(endpoints.end(), {&worker.link(), &worker.ledger()});
  }
  return endpoints;
}

EndpointList list_endpoints(const proto::FrontendRecord& record) {
  return {&record.link_endpoint()};
}

EndpointList list_endpoints(const proto::FrontendGroupRecord& record) {
  return {&record.ike_endpoint(), &record.nat_t_endpoint(), &record.vxlan_endpoint()};
}

EndpointList list_endpoints(const proto::NetworkRecord& record) {
  EndpointList endpoints;
  for (const proto::VxlanRoute& route : record.routes()) endpoints.push_back(&route.vtep());
  return endpoints;
}

}  // namespace

Expected<void> PeerAddressFilter::check_address(const IpAddress& address) {
  if (subscriptions_.empty()) {
    watch_table(state_.nodes);
    watch_table(state_.frontends);
    watch_table(state_.frontend_groups);
    watch_table(state_.networks);
  }
  if ((is_global_unicast(address) || contains_address(rules_.allowed_prefixes, address)) &&
      !contains_address(rules_.denied_prefixes, address) && !use_counts_.contains(address)) {
    return {};
  }
  return make_field_error(ErrorCode::invalid_argument, "peer_address",
                          "{} is not a public unicast address outside the provider's network",
                          address.to_string());
}

Expected<void> PeerAddressFilter::check_tunnel(const proto::TunnelRecord& tunnel) {
  if (tunnel.peer_address().empty()) return {};
  return check_address(to_ip_address(tunnel.peer_address()));
}

template <typename Key, typename Record>
void PeerAddressFilter::watch_table(const Table<Key, Record>& table) {
  subscriptions_.push_back(table.watch_entries(
      [this](const Key& /*key*/, const Stored<Record>* previous, const Stored<Record>* current) {
        if (current != nullptr) {
          for (const proto::Endpoint* endpoint : list_endpoints(current->record)) {
            ++use_counts_[to_endpoint(*endpoint).address];
          }
        }
        if (previous == nullptr) return;
        for (const proto::Endpoint* endpoint : list_endpoints(previous->record)) {
          const IpAddress address = to_endpoint(*endpoint).address;
          if (--use_counts_[address] == 0) use_counts_.erase(address);
        }
      }));
}

}  // namespace ipsecgw
