#include "control_plane/radius/unclaimed_replies.h"

namespace ipsecgw::radius {

void UnclaimedReplies::add_reply(const ServiceChannel::Input& input) {
  std::deque<Entry>& entries = entries_[input.endpoint.tenant()];
  if (entries.size() == max_tenant_reply_count) entries.pop_front();
  entries.push_back({loop_.get_time() + reply_lifetime, input.endpoint.uid(), input.datagram});
  if (!timer_.is_pending()) timer_.start_periodic(10s, [this] { remove_expired_replies(); });
}

std::vector<UdpDatagram> UnclaimedReplies::list_replies(const proto::RemoteEndpointRecord& endpoint,
                                                        std::uint16_t port) const {
  std::vector<UdpDatagram> replies;
  const auto tenant = entries_.find(endpoint.tenant());
  if (tenant == entries_.end()) return replies;
  for (const Entry& entry : tenant->second) {
    if (entry.endpoint_uid == endpoint.uid() && entry.datagram.destination.port == port) {
      replies.push_back(entry.datagram);
    }
  }
  return replies;
}

void UnclaimedReplies::remove_expired_replies() {
  for (auto& [tenant, entries] : entries_) {
    while (!entries.empty() && entries.front().expiry_time <= loop_.get_time()) entries.pop_front();
  }
  std::erase_if(entries_, [](const auto& tenant) { return tenant.second.empty(); });
  if (entries_.empty()) timer_.cancel();
}

}  // namespace ipsecgw::radius
